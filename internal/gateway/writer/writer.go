package writer

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/snapshotguard"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/latency/requesttrace"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/peerstats"
	"github.com/mipic/haystore/internal/transport/replication"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

const (
	// MaxImageBytes separates the volume pools, so that a clip never queues ahead of an image.
	MaxImageBytes = needle.MaxImageLength
	// shutdownSealTimeout bounds the delay of a shutdown. The directory seals what the writer could not.
	shutdownSealTimeout = 2 * time.Second
)

// Config holds the writer's settings.
type Config struct {
	// VolumeIdleTimeout is how long a volume pool may be unused before its volumes are sealed.
	VolumeIdleTimeout units.Duration `toml:"volume_idle_timeout"`
}

// DefaultConfig returns the production defaults.
func DefaultConfig() Config { return Config{VolumeIdleTimeout: units.Duration(30 * time.Minute)} }

// Validate reports every setting that is out of range.
func (c Config) Validate() error {
	return validation.CheckMinimum("volume_idle_timeout", c.VolumeIdleTimeout.Get(), time.Second)
}

// Options are the writer's settings and dependencies.
type Options struct {
	Config    Config
	Node      cluster.Node
	Directory Directory
	Link      LinkMonitor
	Transport Transport
	// LoserMemory, unless nil, bounds the records that wait for a late store after a hedge or the other stores have ended their upload.
	LoserMemory *memory.Pool
	// OpenReplicas is replication.Connector.OpenReplicas.
	OpenReplicas func(*replication.Log, replication.Route) replication.Replicas
	// SaveKey, unless nil, precedes the use of each allocated volume.
	SaveKey    func(cluster.Key)
	Deletion   Deleter
	Resumption *snapshotguard.Guard
	Peers      *peerstats.Recorder
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Writer is the only writer of the volumes that it allocates.
type Writer struct {
	History LogHistory

	options           Options
	metrics           *metrics
	images, clips     *volumePool
	expiring          expiringPools
	durableCounts     durableCounts
	losers            loserList
	discards          *discardingDirectory
	failedVolumeCount atomic.Uint64
	usesOwnStore      atomic.Bool

	// seals counts the calls in progress, which end with sealCtx.
	seals       sync.WaitGroup
	sealCtx     context.Context
	cancelSeals context.CancelFunc
}

// Receipt proves that a needle is durable on two machines of each site.
type Receipt struct {
	Needle cluster.NeedleKey
	// Signer authenticates the needle's ID.
	Signer *objectid.Signer
	// Stores hold the write replicas, by site. One of three may lack the needle.
	Stores [2][]cluster.Endpoint
}

// New returns a writer, which opens volumes on first use while Run runs.
func New(options Options) *Writer {
	w := &Writer{options: options, metrics: newMetrics(options.Registerer)}
	w.discards = &discardingDirectory{Directory: options.Directory, entries: map[cluster.NeedleKey]*replication.Entry{}, discardedAt: map[cluster.NeedleKey]time.Time{}}
	w.discards.resumption, w.options.Directory = options.Resumption, w.discards
	w.losers.memory = options.LoserMemory
	w.images, w.clips = newVolumePool(w, sitelink.Interactive), newVolumePool(w, sitelink.Bulk)
	w.sealCtx, w.cancelSeals = context.WithCancel(context.Background())
	return w
}

// Run opens and closes volumes until ctx ends, and then seals the open ones.
func (w *Writer) Run(ctx context.Context) {
	var loops sync.WaitGroup
	for _, l := range []*volumePool{w.images, w.clips} {
		loops.Go(func() { (&maintainer{volumePool: l}).runMaintenance(ctx) })
	}
	loops.Go(func() { w.durableCounts.runReports(ctx, w.options.Directory) })
	loops.Go(func() { w.discards.runDiscards(ctx) })
	loops.Wait()
	w.expiring.stopPools()
	defer time.AfterFunc(shutdownSealTimeout, w.cancelSeals).Stop()
	w.seals.Wait()
}

func (w *Writer) getPool(contentLength int) *volumePool {
	if contentLength > MaxImageBytes {
		return w.clips
	}
	return w.images
}

// CountFailedVolumes returns how many volumes a failed or stalled store has ended.
func (w *Writer) CountFailedVolumes() uint64 { return w.failedVolumeCount.Load() }

// UsesOwnStore reports whether the pool of the last failed volume had a replica on this node. A drained or full one gets none.
func (w *Writer) UsesOwnStore() bool { return w.usesOwnStore.Load() }

// GetQueueDelay estimates how long a needle of contentLength bytes would wait behind others, for the link and the stores.
func (w *Writer) GetQueueDelay(contentLength int) time.Duration {
	return w.getPool(contentLength).getQueueDelay(time.Now())
}

// Append returns once the needle is durable on two replicas in each site. It waits for as long as the uploads
// before it make progress. Every error is retryable, and means that no ID may be issued. The caller still owns record builder.
func (w *Writer) Append(ctx context.Context, builder *needle.RecordBuilder) (Receipt, error) {
	if err := w.options.Link.CheckLink(); err != nil {
		return Receipt{}, err
	}
	now := time.Now()
	target := w.getPool(builder.Header.Layout.ContentLength)
	if builder.Header.ExpiresUnix != 0 {
		pool := w.expiring.choosePool(target, builder.Header.ExpiresUnix, now)
		if pool == nil {
			return Receipt{}, errStopped
		}
		defer w.expiring.releasePool(pool)
		target = pool.volumePool
	}
	u := &upload{volumePool: target, builder: builder, changed: wakeup.NewSignal(), startedAt: now, progressAt: now, offer: w.selectOffer(ctx, target, now)}
	winner, err := u.waitForWinner(ctx)
	requesttrace.RecordStage(ctx, now, u.describeAttempts)
	receipt, orphans := u.recordOutcome(winner)
	if err == nil && isCommitted(winner.status) {
		w.durableCounts.recordWinner(winner)
	}
	if winner != nil && (len(orphans) > 0 || !isCommitted(winner.status)) && w.losers.memory != nil {
		w.losers.addLosers(u)
	}
	if err == nil && builder.Header.Kind == needle.KindManifest {
		err = w.commitManifest(ctx, winner)
	}
	if err != nil {
		u.discardAttempts()
		return Receipt{}, err
	}
	if target != w.images { // without a directory, a tus completion of any class appends its marker there
		w.images.markUsed(time.Now())
		w.images.needsMaintenance.Notify()
	}
	return receipt, nil
}

func (w *Writer) startSeal(request protocol.SealVolumeRequest, aborted []*replication.Entry) {
	w.seals.Go(func() {
		ctx, cancel := context.WithTimeout(w.sealCtx, progressTimeout)
		defer cancel()
		if err := w.discards.discardAndSeal(ctx, request, aborted); err != nil {
			w.options.Logger.Warn("seal failed; the directory will recover the length", "volume", request.Volume, "error", err)
		}
	})
}
