// Package reader returns verified bytes of a needle from wherever they can be had soonest.
//
// A read is answered inline if the local store has the bytes in memory. Otherwise it uses the cache of popular
// needles, or races its sources: the local disk and the other holders, the degraded paths (the other site, and
// decoding at a parity holder), and finally the directories, which may have a tombstone. Only rpc.ErrDeleted says
// that the needle does not exist. Every other error is retryable.
package reader

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/clock"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/peerstats"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/wakeup"
)

const (
	// idleTimeout is how long unused cache entries and source statistics are kept, at least.
	idleTimeout = 20 * time.Second
	// Reports of bad needles beyond this rate are dropped. Later reads and scrubbing find them again.
	reportsPerSecond = 10
	reportBurst      = 100
)

// Options are the reader's settings and dependencies.
type Options struct {
	Config Config
	Node   cluster.Node
	// Store is nil if the process has no store.
	Store  rpc.LocalStore
	Client *rpc.Client
	Routes *routes.Map
	Link   *remotesite.Monitor
	Peers  *peerstats.Recorder
	// IsOverloaded reports whether requests are queueing for the CPU, the disks or the link.
	IsOverloaded func() bool
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Reader is safe for concurrent use.
type Reader struct {
	options       Options
	deleted       *deletedSet
	cache         *cache
	steering      *steering
	metrics       *metrics
	reportLimiter *rate.Limiter
}

// New returns a reader.
func New(options Options) *Reader {
	r := &Reader{
		options: options, deleted: &deletedSet{}, steering: newSteering(options.Config),
		reportLimiter: rate.NewLimiter(reportsPerSecond, reportBurst),
	}
	r.cache = &cache{
		capacity: int64(options.Config.CacheSize), getTime: clock.Now, entries: map[cluster.NeedleKey]*cacheEntry{},
		fetch: func(query Query) (buffer.Ref, error) {
			var result Result
			err := r.noteDeletion(query.Needle, r.raceSources(context.Background(), query, scope{withRemote: true}, &result))
			return result.record, err
		},
	}
	r.metrics = newMetrics(options.Registerer, r.cache.getSize)
	return r
}

// Run frees idle state until ctx ends.
func (r *Reader) Run(ctx context.Context) {
	for ctx.Err() == nil {
		wakeup.Sleep(ctx, idleTimeout)
		r.cache.removeIdle(idleTimeout)
		r.steering.removeIdle(time.Now().Add(-idleTimeout))
	}
}

// ReadNeedle fills result, which must be empty, and which the caller must release. Whatever the query asks for,
// success means that a holder with a lease had no tombstone.
func (r *Reader) ReadNeedle(ctx context.Context, query Query, result *Result) error {
	return r.readInScope(ctx, query, scope{withRemote: true}, result)
}

// ReadForPeer serves rpc.ReadFromSite. It bypasses the cache, whose validity would add to that of the caller's.
func (r *Reader) ReadForPeer(ctx context.Context, query Query) (buffer.Ref, error) {
	var result Result
	err := r.readInScope(ctx, query, scope{}, &result)
	return result.record, err
}

// MarkDeleted makes reads of a needle fail at once. Its tombstone must be committed.
func (r *Reader) MarkDeleted(needle cluster.NeedleKey) { r.deleted.addNeedle(needle) }

func (r *Reader) readInScope(ctx context.Context, query Query, allowed scope, result *Result) error {
	if r.deleted.hasNeedle(query.Needle) {
		return rpc.ErrDeleted
	}
	if r.options.Store != nil {
		record, err := r.options.Store.TryReadNeedle(query.newReadRequest())
		switch {
		case err == nil:
			if err = query.verifyRecord(record, result); err == nil {
				return nil
			}
			r.reportBadNeedle(source{kind: kindLocal, node: &r.options.Node}, query.Needle, err)
		case errors.Is(err, rpc.ErrWouldBlock):
			allowed.withLocal = true
		case errors.Is(err, rpc.ErrDeleted):
			return rpc.ErrDeleted
		}
	}
	// The page cache already does the cache's job for a needle on a local disk that works.
	if allowed.withRemote && r.cache.capacity > 0 && (!allowed.withLocal || r.steering.rateSource("", time.Now()).isImpaired) {
		switch isHandled, err := r.cache.readNeedle(ctx, query, result); {
		case isHandled && err == nil:
			r.metrics.cacheReads.Inc()
			return nil
		case isHandled && !allowed.withLocal: // the cache's sources exclude the local disk
			return err
		}
	}
	return r.noteDeletion(query.Needle, r.raceSources(ctx, query, allowed, result))
}

func (r *Reader) noteDeletion(needle cluster.NeedleKey, err error) error {
	if errors.Is(err, rpc.ErrDeleted) {
		r.MarkDeleted(needle)
	}
	return err
}

// takeHedge charges the budget for each disk read that a call to kind causes.
func (r *Reader) takeHedge(kind sourceKind) bool {
	isAllowed := r.steering.takeHedge()
	if isAllowed && kind == kindDecoder {
		for range cluster.DataFragments - 1 {
			r.steering.takeHedge() // the last token of the budget buys a whole decode
		}
	}
	if isAllowed {
		r.metrics.hedges.Inc()
	} else {
		r.metrics.deniedHedges.Inc()
	}
	return isAllowed
}

// reportBadNeedle asks the store that returned bad bytes to repair its copy.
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
			ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
			defer cancel()
			_, _ = rpc.ReportBadNeedle.Call(ctx, r.options.Client, from.node.Endpoint, needle) // best effort
		}()
	}
}
