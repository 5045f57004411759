package source

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

const (
	// maxPendingReports bounds the ReportBadNeedle calls in progress. A dropped report is made again by scrubbing.
	maxPendingReports = 16
	reportTimeout     = 5 * time.Second
)

// Opener creates the sets through which one store reads shards, and serves that store's own.
type Opener struct {
	// Timeout is how long a source may take to answer one read.
	Timeout time.Duration
	// HasLowMemory is that of Options.
	HasLowMemory bool
	*sharedReads

	store       *store.Store
	client      *rpc.Client
	linkBudget  *sitelink.Budget
	readBytes   *prometheus.CounterVec
	reportSlots *semaphore.Weighted
}

// NewOpener returns the opener of a store. linkBudget may be nil.
func NewOpener(local *store.Store, client *rpc.Client, linkBudget *sitelink.Budget, timeout time.Duration, registerer prometheus.Registerer) *Opener {
	return &Opener{
		Timeout: timeout, store: local, client: client, linkBudget: linkBudget, reportSlots: semaphore.NewWeighted(maxPendingReports),
		sharedReads: newSharedReads(),
		readBytes: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "haystore_job_source_bytes_total", Help: "Bytes that jobs and needle repairs read, by the location of the source.",
		}, []string{"source"}),
	}
}

// RegisterHandlers makes server serve the store's shards to other stores.
func (o *Opener) RegisterHandlers(server *rpc.Server) {
	shards := shardServer{o.store, o.Timeout, o.sharedReads}
	rpc.HandlePayload(server, ListShards, shards.ListShards)
	rpc.HandlePayload(server, RescanShards, shards.RescanShards)
	rpc.HandlePayload(server, ReadIndex, shards.ReadIndex)
	rpc.HandlePayload(server, ReadShard, shards.ReadShard)
	rpc.HandlePayload(server, ReadShardHeaders, shards.ReadShardHeaders)
	rpc.HandlePayload(server, decodeRange, o.serveDecode)
}

// OpenSet completes options with the opener's dependencies.
func (o *Opener) OpenSet(options Options) *Set {
	options.Timeout, options.Client, options.LinkBudget = o.Timeout, o.client, o.linkBudget
	options.Local, options.LocalEndpoint = shardServer{o.store, o.Timeout, o.sharedReads}, o.store.GetNode().Endpoint
	options.HasLowMemory = o.HasLowMemory
	options.CountBytes = func(distance Distance, byteCount int) {
		o.readBytes.WithLabelValues(distance.String()).Add(float64(byteCount))
	}
	return NewSet(options)
}

// ReportBadNeedle asks holder to check a needle. It does not block.
func (o *Opener) ReportBadNeedle(holder cluster.Endpoint, key cluster.NeedleKey) {
	if holder == o.store.GetNode().Endpoint {
		o.store.ReportBadNeedle(key)
	} else if o.reportSlots.TryAcquire(1) {
		go func() {
			defer o.reportSlots.Release(1)
			ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
			defer cancel()
			_, _ = rpc.Call(ctx, o.client, holder, protocol.ReportBadNeedle, key)
		}()
	}
}
