// Package writer makes needles durable on two machines in each site.
//
// Images and clips have separate lanes. An active lane keeps two open volumes with no store in common: a primary,
// which prefers this process's own store, and a spare. An append that is overdue on one volume is hedged to
// the other, and the first to reach all four replicas wins. The loser's needle gets a tombstone.
package writer

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/deletion"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/objectid"
	"github.com/mipic/haystore/internal/peerstats"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/units"
	"github.com/mipic/haystore/internal/validation"
	"github.com/mipic/haystore/internal/wakeup"
)

// MaxImageBytes separates the lanes, so that a clip never queues ahead of an image.
const MaxImageBytes = 1 << 20

const (
	// volumeWaitTimeout outlasts the election of a directory leader.
	volumeWaitTimeout = 5 * time.Second
	appendTimeout     = 30 * time.Second
	// maxAttempts bounds the hedges and retries of one needle.
	maxAttempts = 4
)

// Config holds the writer's settings.
type Config struct {
	// VolumeIdleTimeout is how long a lane may be unused before its volumes are sealed.
	VolumeIdleTimeout units.Duration `toml:"volume_idle_timeout"`
	// BatchInterval is the least time between two batches of images to one volume. It bounds the syncs that a
	// volume causes, and delays an upload by up to as much while the volume is busy.
	BatchInterval units.Duration `toml:"batch_interval"`
}

// DefaultConfig returns the production defaults.
func DefaultConfig() Config {
	return Config{VolumeIdleTimeout: units.Duration(30 * time.Minute), BatchInterval: units.Duration(15 * time.Millisecond)}
}

// Validate reports every setting that is out of range.
func (c Config) Validate() error {
	return errors.Join(
		validation.CheckMinimum("volume_idle_timeout", c.VolumeIdleTimeout.Get(), time.Second),
		validation.CheckRange("batch_interval", c.BatchInterval.Get(), 0, time.Second),
	)
}

// Options are the writer's settings and dependencies.
type Options struct {
	Config Config
	Node   cluster.Node
	// Store is nil if the process has no store.
	Store     rpc.LocalStore
	Directory *rpc.DirectoryClient
	Link      *remotesite.Monitor
	Deletion  *deletion.Batcher
	Peers     *peerstats.Recorder
	// IsOverloaded reports whether requests are queueing for the CPU, the disks or the link. Delays then say little
	// about single stores, and hedges and new volumes would add to the queue.
	IsOverloaded func() bool
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Writer is the only writer of the volumes that it allocates.
type Writer struct {
	options       Options
	metrics       *metrics
	images, clips *lane
	seals         chan rpc.SealVolumeRequest
}

// Receipt proves that a needle is durable on four machines.
type Receipt struct {
	Needle cluster.NeedleKey
	// Signer authenticates the needle's ID.
	Signer *objectid.Signer
	// Stores hold the four write replicas, by site.
	Stores [2][cluster.ReplicasPerSite]cluster.Endpoint
	// Latency is the time that the replicas took, without any wait for a volume.
	Latency time.Duration
}

// New returns a writer, which opens volumes on first use while Run runs.
func New(options Options) *Writer {
	w := &Writer{options: options, metrics: newMetrics(options.Registerer), seals: make(chan rpc.SealVolumeRequest, maxQueuedSeals)}
	w.images, w.clips = newLane(w, options.Config.BatchInterval.Get()), newLane(w, 0)
	return w
}

// Run opens and closes volumes until ctx ends, and then seals the open ones.
func (w *Writer) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { w.images.runMaintenance(ctx) })
	loops.Go(func() { w.clips.runMaintenance(ctx) })
	loops.Go(func() { w.runSealer(ctx) })
	loops.Wait()
	w.flushSeals()
}

var (
	errNoVolume      = &rpc.Error{Code: rpc.CodeUnavailable, Message: "no volume can take the upload"}
	errAppendTimeout = &rpc.Error{Code: rpc.CodeUnavailable, Message: "replicas did not confirm the upload in time"}
)

// Append returns once the needle is durable on all four replicas of one volume. Every error is retryable, and
// means that no ID may be issued. The caller still owns draft.
func (w *Writer) Append(ctx context.Context, draft *needle.Draft) (Receipt, error) {
	if err := w.options.Link.CheckLink(); err != nil {
		return Receipt{}, err
	}
	l := w.images
	if draft.Header.Layout.ContentLength > MaxImageBytes {
		l = w.clips
	}
	u := &upload{draft: draft, started: time.Now(), changed: wakeup.NewSignal()}
	err := w.waitForWinner(ctx, l, u)
	receipt, orphans := l.finishUpload(u)
	if len(orphans) > 0 && receipt.Signer != nil && draft.Header.Kind == needle.KindManifest {
		// A losing manifest names the winner's parts. If its tombstone were lost with this process, the admin listing
		// would show it as an unacknowledged upload, and deleting that would delete the parts of a live object.
		if err = w.options.Deletion.DeleteNeedles(ctx, orphans...); err == nil {
			return receipt, nil
		}
		receipt, orphans = Receipt{}, append(orphans, receipt.Needle)
	}
	if len(orphans) > 0 {
		w.options.Deletion.DiscardNeedles(orphans...)
	}
	if receipt.Signer != nil {
		return receipt, nil
	}
	return Receipt{}, err
}

// waitForWinner returns nil once an attempt has won.
func (w *Writer) waitForWinner(ctx context.Context, l *lane, u *upload) error {
	linkDown := w.options.Link.WatchLink()
	timer := time.NewTimer(appendTimeout)
	defer timer.Stop()
	for {
		next, err := l.advanceUpload(u, time.Now())
		if err != nil || next.isWon {
			return err
		}
		timer.Reset(next.delay)
		select {
		case <-u.changed:
		case <-next.volumesChanged:
		case <-timer.C:
		case <-linkDown:
			return remotesite.ErrLinkDown
		case <-ctx.Done():
			return errors.Join(errAppendTimeout, context.Cause(ctx))
		}
	}
}
