package writer

import "time"

const (
	// initialLatency applies until the first append has finished.
	initialLatency = 100 * time.Millisecond
	minHedgeMargin = 10 * time.Millisecond
	// transferTimePerMiB is the allowance for a needle's size, beyond the lane's usual latency.
	transferTimePerMiB = 10 * time.Millisecond
	// Each finished append earns a twentieth of a hedge, so that overload adds at most 5% of extra appends.
	// The burst covers the appends in flight when a store stops.
	hedgesPerAppend = 0.05
	maxHedgeBurst   = 200
)

// hedgePolicy decides when an append is overdue and whether it may be hedged. It estimates latency as TCP
// estimates the round-trip time (RFC 6298), with a longer memory.
type hedgePolicy struct {
	mean, deviation time.Duration
	sampleCount     int
	tokens          float64
}

func newHedgePolicy() hedgePolicy { return hedgePolicy{mean: initialLatency, tokens: maxHedgeBurst} }

func (h *hedgePolicy) recordLatency(latency time.Duration) {
	const maxWeight = 32
	h.sampleCount = min(h.sampleCount+1, maxWeight)
	if h.sampleCount > 1 {
		h.deviation += ((latency - h.mean).Abs() - h.deviation) / time.Duration(h.sampleCount)
	}
	h.mean += (latency - h.mean) / time.Duration(h.sampleCount)
	h.tokens = min(h.tokens+hedgesPerAppend, maxHedgeBurst)
}

func (h *hedgePolicy) getDelay(recordLength int) time.Duration {
	return h.mean + max(4*h.deviation, h.mean/4, minHedgeMargin) + transferTimePerMiB*time.Duration(recordLength)>>20
}

func (h *hedgePolicy) takeToken() bool {
	if h.tokens < 1 {
		return false
	}
	h.tokens--
	return true
}
