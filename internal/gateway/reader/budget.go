package reader

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	// failoverReserve tokens are left to the reads that already hold some, one more for each that they hold. Otherwise
	// two stalled sources would let reads that each need a second token take all of them.
	failoverReserve = 3
	// bypassTTL covers the reads that have waited for a token, through a stall of their next source.
	bypassTTL = 4 * stallTimeout
)

// stalledNode describes a node that has answered no read since a failover from it.
type stalledNode struct{ silentSince, bypassedUntil time.Time }

// chargeBudget reports whether next may be called. Every call that may be redundant has a budget, so that load never
// causes more load. Only a call that follows the failure of all others, or calls to bypassed nodes, is free.
func (h *hedgedRead) chargeBudget(next *source) bool {
	var isWaiting, isDuplicate bool
	for _, a := range h.attempts {
		if a.isRunning() && !a.kind.isDirectory() && !h.isBypassed(a.node.Endpoint) {
			isWaiting, isDuplicate = true, isDuplicate || !a.isFaulty && time.Now().Before(a.stallsAt)
		}
	}
	var isAllowed bool
	switch {
	case next.isCharged:
		return true
	case isDuplicate || h.isOptional(*next):
		if h.scope.isBatch || isDuplicate && h.options.IsShedding != nil && h.options.IsShedding() {
			return false
		}
		isAllowed = h.chargeHedge(*next)
	case isWaiting:
		isAllowed = h.chargeFailover()
	default:
		return true
	}
	if next.isCharged = isAllowed; isAllowed {
		h.metrics.hedges.Inc()
	} else {
		h.metrics.deniedHedges.Inc()
	}
	return isAllowed
}

// chargeHedge pays for a call that is redundant if a holder works.
func (h *hedgedRead) chargeHedge(next source) bool {
	if next.kind.isDirectory() {
		return h.hedges.TakeTokens(1)
	}
	needsHandshake := next.kind != kindLocal && !h.isConnected(next.node.Endpoint)
	return (!needsHandshake || h.handshakeHedges.TakeTokens(1)) && h.hedges.TakeTokens(next.getWeight()*(1+h.query.LocateRecord().Length/tokenBytes))
}

// chargeFailover pays for a call beside stalled ones. settleFailovers returns the tokens if a source answers promptly,
// which happens after a fault, but not in an overload. Without tokens, a read still tries one more source before its timeout.
func (h *hedgedRead) chargeFailover() bool {
	if h.failovers.TakeTokensAbove(1, max(failoverReserve-h.failoverTokens, 0)) {
		h.failoverTokens++
		for _, a := range h.attempts {
			if a.isRunning() && !a.kind.isDirectory() {
				h.stalledNodes.LoadOrStore(a.node.Endpoint, stalledNode{silentSince: time.Now()})
			}
		}
		return true
	}
	elapsed, _ := h.getElapsedTime()
	return elapsed >= readTimeout/2
}

// settleFailovers takes the attempt that has ended the read with an answer. A stalled node that has answered no read during
// a whole failover has a fault, unlike an overloaded one. It is then bypassed: the other reads need no tokens for it.
func (h *hedgedRead) settleFailovers(answered *attempt) {
	if answered.node != nil {
		h.stalledNodes.Delete(answered.node.Endpoint)
	}
	h.failovers.RecordSuccess()
	if h.failoverTokens == 0 {
		return
	}
	now := time.Now()
	if now.Sub(answered.startedAt) < stallTimeout+h.transferTime {
		h.failovers.ReturnTokens(h.failoverTokens)
	}
	for _, a := range h.attempts[:slices.Index(h.attempts, answered)] {
		if !a.isRunning() || a.kind.isDirectory() || now.Before(a.stallsAt) {
			continue
		}
		if entry, exists := h.stalledNodes.Load(a.node.Endpoint); exists && !entry.(stalledNode).silentSince.After(answered.startedAt) {
			h.stalledNodes.CompareAndSwap(a.node.Endpoint, entry, stalledNode{entry.(stalledNode).silentSince, now.Add(bypassTTL)})
		}
	}
}

func (r *Reader) isBypassed(node cluster.Endpoint) bool {
	entry, exists := r.stalledNodes.Load(node)
	return exists && time.Now().Before(entry.(stalledNode).bypassedUntil)
}
