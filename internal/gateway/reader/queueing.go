package reader

import (
	"cmp"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// Every call names the longest wait for a disk that is worth its while, and a store with a longer queue answers
// rpc.ErrBusy without reading. So a read goes to the replica with the shorter queue, and hedges and degraded reads
// use only spare disk time unless the holders are dead. See journal/hard-disk-reads.md.
const (
	// Two replicas are asked in turn, first with firstReplicaWait, which is less than one seek, and then with
	// replicaWaitFactor times the wait that each has refused.
	firstReplicaWait  = 5 * time.Millisecond
	replicaWaitFactor = 4
	// A sole holder with a queue beyond soleHolderWait shares its reads with the other site, which adds no seek.
	soleHolderWait = 100 * time.Millisecond
	// preferredDecodeWait is the queue at which decoding yields to the other site, which needs a quarter of the seeks.
	preferredDecodeWait = 40 * time.Millisecond
)

// getMaxWait returns the limit for a call to next, which has just left the plan.
func (c *race) getMaxWait(next source, now time.Time) time.Duration {
	limit := c.maxWait
	if latency, exists := c.getAlternativeLatency(next, now); exists {
		share := latency / 2
		if next.kind == kindDecoder {
			share /= cluster.DataFragments
		}
		limit = min(limit, max(share, time.Microsecond))
	}
	switch {
	case len(c.plan) == 0 || c.plan[0].isImpaired:
	case next.kind.isDirect() && c.plan[0].kind.isDirect() && c.running == 0:
		limit = min(limit, max(firstReplicaWait, replicaWaitFactor*next.refusedWait))
	case next.kind.isDirect() && c.plan[0].kind == kindRemote && c.running == 0:
		limit = min(limit, max(soleHolderWait, replicaWaitFactor*next.refusedWait))
	case next.kind == kindDecoder && c.plan[0].kind == kindRemote && next.refusedWait == 0:
		limit = min(limit, preferredDecodeWait)
	}
	return limit
}

// getAlternativeLatency returns the least latency of the running calls that a call to next would repeat, and of the
// live holders whose work it would take over.
func (c *race) getAlternativeLatency(next source, now time.Time) (latency time.Duration, exists bool) {
	include := func(candidate time.Duration) {
		if !exists || candidate < latency {
			latency, exists = candidate, true
		}
	}
	for _, a := range c.attempts {
		if !a.kind.isDirectory() && !a.isFinished {
			include(max(now.Sub(a.startedAt), c.reader.steering.rateSource(a.getAddress(), now).latency))
		}
	}
	if next.kind.isDirect() {
		return latency, exists
	}
	for _, planned := range c.plan {
		if planned.kind.isDirect() && !planned.hasFailed {
			include(cmp.Or(planned.refusedWait, planned.latency))
		}
	}
	if c.overloadLatency > 0 {
		include(c.overloadLatency)
	}
	return latency, exists
}

// handleRefusal puts a source that answered rpc.ErrBusy back into the plan, if it may yet be asked with a higher limit.
func (c *race) handleRefusal(a *attempt) {
	refused := a.source
	refused.refusedWait = a.maxWait
	isFinal := a.maxWait >= c.maxWait || c.running == 0 && a.maxWait < 2*a.refusedWait
	switch {
	case a.kind.isDirect() && isFinal:
		// The holder has the needle and no tombstone, so a directory has nothing to add.
		c.overloadLatency = a.maxWait
		c.plan = slices.DeleteFunc(c.plan, func(s source) bool { return s.kind.isDirectory() })
	case a.kind.isDirect():
		index := 0
		if len(c.plan) > 0 && !c.plan[0].kind.isDirectory() {
			index = 1
		}
		c.plan = slices.Insert(c.plan, index, refused)
	case isFinal:
		c.plan = slices.DeleteFunc(c.plan, func(s source) bool { return s.kind == a.kind })
	default:
		// The other sources of this path read the same disks.
		c.plan = append(c.plan, refused)
		for index := range c.plan {
			if s := &c.plan[index]; s.kind == a.kind {
				s.rank, s.refusedWait = rankRefused, a.maxWait
			}
		}
		slices.SortStableFunc(c.plan, compareSources)
	}
}

// isWaitingAfterRefusal reports whether the next source should be left to the next hedge, which has a higher limit
// and is charged to the budget.
func (c *race) isWaitingAfterRefusal() bool {
	return c.running > 0 && len(c.plan) > 0 && (c.plan[0].refusedWait > 0 || c.plan[0].kind == kindDecoder || c.plan[0].kind.isDirectory())
}
