package reader

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/latency/hedge"
	"github.com/mipic/haystore/internal/latency/requesttrace"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/peerstats"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

const (
	// idleTimeout is how long unused cache entries are kept, at least.
	idleTimeout = 20 * time.Second
	// Reports of bad needles beyond this rate are dropped. Later reads and scrubbing find them again.
	reportsPerSecond = 10
	reportBurst      = 100
	// hedgeBurst covers the reads of a busy gateway from the pause of a store until it counts as faulty.
	hedgeBurst = 256
	// handshakeHedgeBurst is for the hedges that need a new connection, which costs as much CPU time as ten reads. In a large
	// site that has just started, they would otherwise make the reads slow enough to be hedged.
	handshakeHedgeBurst = 4
	// failoverBurst covers the calls that replace stalled ones at one time.
	failoverBurst = 64
	// initialBurst is that of both budgets at the start, when all reads of a site may be slow at once.
	initialBurst = 8
)

// Routes is the part of routes.Map that reads use.
type Routes interface {
	LocateNeedle(cluster.NeedleKey) routes.Location
	LookupNeedle(cluster.NeedleKey) (routes.Location, error)
	CheckPeerTombstone(cluster.NeedleKey) error
	ListNodes() []*metadata.NodeRecord
}

// Link is the part of remotesite.Monitor that reads use.
type Link interface {
	IsLinkDown() bool
	ListPeers() []cluster.Node
	ReportPeerFailure(name string)
	WatchLink() <-chan struct{}
}

// Options are the reader's settings and dependencies.
type Options struct {
	Config Config
	Clock  clock.Clock
	Node   cluster.Node
	// Store is nil if the process has no store.
	Store      protocol.LocalStore
	Client     *rpc.Client
	Routes     Routes
	Link       Link
	LinkBudget *sitelink.Budget
	Peers      *peerstats.Recorder
	// IsShedding, if set, reports whether the node refuses requests for lack of CPU. Every call is then slow, and is not hedged.
	IsShedding func() bool
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Reader is safe for concurrent use.
type Reader struct {
	options Options
	deleted *deletedSet
	cache   *cache
	// handshakeHedges and failovers are used only as budgets.
	hedges, handshakeHedges, failovers hedge.Policy
	// minDecodeDelay is the least time.Duration after which a decode hedges a holder. A concurrent update may be lost.
	minDecodeDelay atomic.Int64
	// stalledNodes maps a cluster.Endpoint to a stalledNode.
	stalledNodes sync.Map
	// Except in tests, callSource is sendCall, and beginRead, isConnected and pingPeer use the client.
	beginRead     func(Query, *attempt, time.Time) inlineRead
	pingPeer      func(context.Context, cluster.Endpoint) error
	isConnected   func(cluster.Endpoint) bool
	callSource    func(context.Context, Query, *attempt) error
	metrics       *metrics
	reportLimiter *rate.Limiter
	peerErrors    peerErrorHistory
	peerPings     singleflight.Group
}

// New returns a reader.
func New(options Options) *Reader {
	r := &Reader{
		options: options, deleted: &deletedSet{},
		hedges:          hedge.Policy{Quantile: hedge.ReadQuantile, MinDelay: options.Config.MinHedgeDelay.Get(), Percent: options.Config.HedgePercent, Burst: hedgeBurst, WarmupCount: hedgeBurst - initialBurst},
		handshakeHedges: hedge.Policy{Percent: options.Config.HedgePercent, Burst: handshakeHedgeBurst},
		failovers:       hedge.Policy{Percent: options.Config.HedgePercent, Burst: failoverBurst, WarmupCount: failoverBurst - initialBurst},
		reportLimiter:   rate.NewLimiter(reportsPerSecond, reportBurst),
	}
	r.callSource, r.isConnected, r.pingPeer = r.sendCall, options.Client.IsConnected, sitelink.RPCNetwork{Client: options.Client}.PingNode
	r.beginRead = r.beginHolderRead
	r.cache = &cache{
		capacity: int64(options.Config.CacheSize), getTime: options.Clock.Now, entries: map[cluster.NeedleKey]*cacheEntry{},
		fetch: r.fetchForCache,
	}
	r.metrics = newMetrics(options.Registerer, r.cache.getSize)
	return r
}

// Run frees idle state until ctx ends.
func (r *Reader) Run(ctx context.Context) {
	for ctx.Err() == nil {
		wakeup.Sleep(ctx, idleTimeout)
		r.cache.removeIdle(idleTimeout)
	}
}

// ReadNeedle fills result, which must be empty, and which the caller must release. Whatever the query asks for,
// success means that a holder with a lease had no tombstone.
func (r *Reader) ReadNeedle(ctx context.Context, query Query, result *Result) error {
	if requesttrace.IsBatch(ctx) {
		return r.readForBatch(ctx, query, result)
	}
	return r.readInScope(ctx, query, scope{withRemote: true}, result)
}

// ReadForPeer serves protocol.ReadFromSite. It bypasses the cache, whose validity would add to that of the caller's.
func (r *Reader) ReadForPeer(ctx context.Context, query Query) (record buffer.Ref, isHot bool, err error) {
	var result Result
	err = r.readInScope(ctx, query, scope{}, &result)
	return result.record, result.IsHot, err
}

// ProbeEachSite returns nil if a holder in each site has the needle of query, which must read no field.
func (r *Reader) ProbeEachSite(ctx context.Context, query Query) error {
	var local, remote Result
	defer local.Release()
	defer remote.Release()
	if err := r.readInScope(ctx, query, scope{}, &local); err != nil {
		return err
	}
	return r.readFromSources(ctx, query, scope{withRemote: true, isRemoteOnly: true}, &remote)
}

// MarkDeleted makes reads of a needle fail at once. Its tombstone must be committed.
func (r *Reader) MarkDeleted(needle cluster.NeedleKey) { r.deleted.addNeedle(needle) }

func (r *Reader) readInScope(ctx context.Context, query Query, allowed scope, result *Result) error {
	if r.deleted.hasNeedle(query.Needle) {
		return errcode.ErrDeleted
	}
	if r.options.Store != nil {
		record, err := r.options.Store.TryReadNeedle(query.newReadRequest())
		switch {
		case err == nil:
			if err = query.verifyRecord(record, result); err == nil {
				return nil
			}
			r.reportBadNeedle(source{kind: kindLocal, node: &r.options.Node}, query.Needle, err)
		case errors.Is(err, errcode.ErrWouldBlock):
			allowed.withLocal = true
		case errors.Is(err, errcode.ErrDeleted):
			return errcode.ErrDeleted
		}
	}
	// The page cache already does the cache's job for a needle on a local disk.
	if !allowed.withRemote || r.cache.capacity == 0 || allowed.withLocal {
		return r.noteDeletion(query.Needle, r.readFromSources(ctx, query, allowed, result))
	}
	allowed.refusesHot = query.isDistributable()
	return r.readThroughCache(ctx, query, allowed, result)
}

func (r *Reader) readThroughCache(ctx context.Context, query Query, allowed scope, result *Result) error {
	if isHandled, err := r.cache.readNeedle(ctx, query, result); isHandled {
		if err == nil {
			r.metrics.cacheReads.Inc()
		}
		return err
	}
	sentAt := r.cache.getTime()
	err := r.noteDeletion(query.Needle, r.readFromSources(ctx, query, allowed, result))
	switch {
	case result.IsHot:
		r.cache.addHotNeedle(query, result.record, sentAt)
	case allowed.refusesHot && errors.Is(err, errcode.ErrHot):
		r.cache.addHotNeedle(query, buffer.Ref{}, sentAt)
		allowed.refusesHot = false // in case the cache has no room
		return r.readThroughCache(ctx, query, allowed, result)
	}
	return err
}

func (r *Reader) noteDeletion(needle cluster.NeedleKey, err error) error {
	if errors.Is(err, errcode.ErrDeleted) {
		r.MarkDeleted(needle)
	}
	return err
}

// reportBadNeedle asks the store that returned bad bytes to repair its shard.
func (r *Reader) reportBadNeedle(from source, needle cluster.NeedleKey, cause error) {
	r.metrics.badNeedles.Inc()
	if !r.reportLimiter.Allow() {
		return
	}
	r.options.Logger.Warn("needle failed verification", "source", kindNames[from.kind], "node", from.node.Name, "error", cause)
	switch from.kind {
	case kindLocal:
		r.options.Store.ReportBadNeedle(needle)
	case kindHolder:
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
			defer cancel()
			_, _ = rpc.Call(ctx, r.options.Client, from.node.Endpoint, protocol.ReportBadNeedle, needle) // best effort
		}()
	}
}
