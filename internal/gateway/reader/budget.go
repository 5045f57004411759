package reader

import (
	"time"
)

// chargeBudget reports whether next may be called. Every call that may be redundant has a budget, so that load never
// causes more load. Only a call that follows the failure of all others is free.
func (h *hedgedRead) chargeBudget(next *source) bool {
	var isWaiting, isDuplicate bool
	for _, a := range h.attempts {
		if a.isRunning() && !a.kind.isDirectory() {
			isWaiting, isDuplicate = true, isDuplicate || !a.isFaulty && time.Now().Before(a.stallsAt)
		}
	}
	var isAllowed bool
	switch {
	case next.isCharged:
		return true
	case isDuplicate || h.isOptional(*next):
		if h.scope.isBatch {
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

// chargeFailover pays for a call beside stalled ones. recordWinner returns the tokens if a source answers promptly,
// which happens after a fault, but not in an overload. Without tokens, a read still tries one more source before its timeout.
func (h *hedgedRead) chargeFailover() bool {
	if h.failovers.TakeTokens(1) {
		h.failoverTokens++
		return true
	}
	elapsed, _ := h.getElapsedTime()
	return elapsed >= readTimeout/2
}
