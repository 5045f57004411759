// Package objects stores, reads and deletes objects, whatever protocol the client speaks. It maps objects to needles,
// and bounds the memory and the appends that requests use.
package objects

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/gateway/deletion"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/gateway/spool"
	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// Uploads are limited once their appends would queue for longer than these delays.
	imageTargetDelay = 500 * time.Millisecond
	clipTargetDelay  = 2 * time.Second
	// manifestTimeout bounds the read of the manifest of an object that is being deleted.
	manifestTimeout = time.Second
)

// NeedleWriter is the part of writer.Writer that the service uses.
type NeedleWriter interface {
	Append(ctx context.Context, builder *needle.RecordBuilder) (writer.Receipt, error)
	GetQueueDelay(contentLength int) time.Duration
}

// Options are the service's settings and dependencies.
type Options struct {
	// UploadMemory and ReadMemory bound the object bytes that requests hold in memory.
	UploadMemory, ReadMemory int64

	Clock    clock.Clock
	Reader   *reader.Reader
	Writer   NeedleWriter
	Deletion *deletion.Batcher
	Link     *remotesite.Monitor
	Client   *rpc.Client
	// Endpoint is the gateway's own.
	Endpoint cluster.Endpoint
	// ListNodes returns the nodes of the gateway's site, which are complete if HasAllNodes.
	ListNodes   func() []*metadata.NodeRecord
	HasAllNodes func() bool
	// GetRebuiltUnix is routes.Map.GetRebuiltUnix.
	GetRebuiltUnix func() int64
	// LookupInSite asks a site's directory for the holders of a needle.
	LookupInSite func(cluster.Site, cluster.NeedleKey) (routes.Location, error)
	// Registers is the node's own table, which has the site's layout.
	Registers  *register.Table
	FindKey    func(cluster.VolumeID) (*routes.Key, error)
	Spool      *spool.Spool
	Registerer prometheus.Registerer
	// DataDirectory holds the Settler's file.
	FS            vfs.FS
	DataDirectory string
	Logger        *slog.Logger
}

// Service is safe for concurrent use. Every ID that it is given must have a verified MAC.
type Service struct {
	Options
	readMemory, uploadMemory, appends classLimiters
	claims                            partClaims
	// ExpiryClock decides whether an object has expired. The callers of the reading methods must ask it first.
	ExpiryClock ExpiryClock
	Settler     *Settler
	Attempts    *AttemptWatcher
	startedAt   time.Time
	// layoutSeenAt is a time by which epoch 0 of the registers had ended, or nil.
	layoutSeenAt atomic.Pointer[time.Time]
	// prepareFailedAt is when the holders of a slot last failed a PrepareProposal, or nil.
	prepareFailedAt atomic.Pointer[time.Time]
}

// classLimiters keeps images from waiting behind clips and parts.
type classLimiters struct{ images, clips *limiter.Limiter }

func (c classLimiters) getLimiter(contentLength int) *limiter.Limiter {
	if contentLength > writer.MaxImageBytes {
		return c.clips
	}
	return c.images
}

// permit is an amount that a request has acquired. The zero value holds nothing.
type permit struct {
	limiter *limiter.Limiter
	amount  int
}

// release may be repeated.
func (p *permit) release() {
	if p.limiter != nil {
		p.limiter.Release(p.amount)
	}
	*p = permit{}
}

// New returns a service.
func New(options Options) *Service {
	s := &Service{
		Options:      options,
		ExpiryClock:  ExpiryClock{local: options.Clock},
		startedAt:    time.Now(),
		readMemory:   newMemoryLimiters("read", options.ReadMemory, options.Registerer),
		uploadMemory: newMemoryLimiters("upload", options.UploadMemory, options.Registerer),
	}
	newAppendLimiter := func(name string, targetDelay time.Duration, contentLength int) *limiter.Limiter {
		return limiter.NewWithMetrics(limiter.Options{
			Name: name, Capacity: limiter.Unbounded, TargetDelay: targetDelay, MinLimit: writer.MaxImageBytes,
			MeasureDelay: func() time.Duration { return s.measureAppendDelay(contentLength) },
		}, options.Registerer)
	}
	s.appends.images = newAppendLimiter("image_appends", imageTargetDelay, writer.MaxImageBytes)
	s.appends.clips = newAppendLimiter("clip_appends", clipTargetDelay, writer.MaxImageBytes+1)
	s.Settler = newSettler(s, options.FS, options.DataDirectory, options.Logger)
	s.Attempts = newAttemptWatcher(s)
	return s
}

func (s *Service) measureAppendDelay(contentLength int) time.Duration {
	return s.Writer.GetQueueDelay(contentLength) + s.uploadMemory.getLimiter(contentLength).GetStatus().LongestWait
}

// newMemoryLimiters gives images a quarter of capacity.
func newMemoryLimiters(budget string, capacity int64, registerer prometheus.Registerer) classLimiters {
	memory := classLimiters{
		images: limiter.NewWithMetrics(limiter.Options{Name: "image_" + budget + "_memory", Capacity: capacity / 4}, registerer),
		clips:  limiter.NewWithMetrics(limiter.Options{Name: "clip_" + budget + "_memory", Capacity: capacity - capacity/4}, registerer),
	}
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "haystore_gateway_reserved_bytes", Help: "Object bytes that requests in progress hold.", ConstLabels: prometheus.Labels{"budget": budget},
	}, func() float64 { return float64(memory.images.GetStatus().Used + memory.clips.GetStatus().Used) })
	return memory
}
