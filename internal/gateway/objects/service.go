package objects

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/gateway/deletion"
	"github.com/mipic/haystore/internal/gateway/firstattempts"
	"github.com/mipic/haystore/internal/gateway/ledger"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/gateway/spool"
	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/sitetime"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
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
	Memory                   *memory.Budget

	Clock    clock.Clock
	Reader   *reader.Reader
	Writer   NeedleWriter
	Deletion *deletion.Batcher
	Link     *remotesite.Monitor
	Client   *rpc.Client
	// Directory and PeerDirectory are asked about the registers of a lost site.
	Directory, PeerDirectory *rpc.DirectoryClient
	// NodeName, Endpoint and Process are the gateway's own.
	NodeName string
	Endpoint cluster.Endpoint
	Process  cluster.ProcessID
	// FindNode returns a node of this site, or nil.
	FindNode func(name string) *metadata.NodeRecord
	// DetectPause precedes an answer from memory that a resumption from a snapshot would falsify.
	DetectPause func()
	// LookupInSite asks a site's directory for the holders of a needle.
	LookupInSite func(cluster.Site, cluster.NeedleKey) (routes.Location, error)
	// Registers is the node's own table, which has the site's layout.
	Registers  *register.Table
	FindKey    func(cluster.VolumeID) (*routes.Key, error)
	Spool      *spool.Spool
	Registerer prometheus.Registerer
	Ledger     *ledger.Ledger
	Logger     *slog.Logger
}

// Service is safe for concurrent use. Every ID that it is given must have a verified MAC.
type Service struct {
	Options
	readMemory, uploadMemory  memory.SizeClasses
	segments                  segmentTable
	imageAppends, clipAppends appendLimiters
	claims                    partClaims
	// ExpiryClock decides whether an object has expired. The callers of the reading methods must ask it first.
	ExpiryClock      ExpiryClock
	UploadReconciler *UploadReconciler
	FirstAttempts    *firstattempts.Table
	tokenCounters    tokenCounters
	holderCalls      *register.HolderBatcher
	relayCalls       *register.RelayBatcher
	clusterVersion   atomic.Uint32
	startedAt        time.Time
	// prepareFailedAt is when the holders of an idempotency record last failed a PrepareProposal, or nil.
	prepareFailedAt atomic.Pointer[time.Time]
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
		ExpiryClock:  ExpiryClock{Clock: sitetime.Clock{Local: options.Clock}},
		startedAt:    time.Now(),
		readMemory:   options.addMemory("read", options.ReadMemory, memory.MaxSegmentBytes),
		uploadMemory: options.addMemory("upload", options.UploadMemory, uploadReserve),
	}
	s.imageAppends = s.newAppendLimiters("image_appends", imageTargetDelay, writer.MaxImageBytes)
	s.clipAppends = s.newAppendLimiters("clip_appends", clipTargetDelay, writer.MaxImageBytes+1)
	s.createRegisterBatchers()
	s.UploadReconciler = newUploadReconciler(s)
	s.FirstAttempts, s.tokenCounters = firstattempts.New(options.Process, options.Clock, s.ExpiryClock.GetUploadTime), newTokenCounters(options.Registerer)
	return s
}

func (s *Service) measureAppendDelay(contentLength int) time.Duration {
	return s.Writer.GetQueueDelay(contentLength) + s.uploadMemory.SelectForContent(contentLength).GetStatus().LongestWait
}
