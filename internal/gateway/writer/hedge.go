package writer

import (
	"time"

	"github.com/mipic/haystore/internal/hedge"
)

const (
	// initialLatency applies until the first append has finished.
	initialLatency = 100 * time.Millisecond
	minHedgeMargin = 10 * time.Millisecond
	// transferTimePerMiB is the allowance for a needle's size, beyond the lane's usual latency.
	transferTimePerMiB = 10 * time.Millisecond
	// Each finished append earns a twentieth of a hedge, so that overload adds at most 5% of extra appends.
	// The burst covers the appends in flight when a store stops.
	hedgePercent  = 5
	maxHedgeBurst = 200
	// maxLatencyWindow is longer than TCP's. The window grows to it, so that the first samples count equally.
	maxLatencyWindow = 32
)

// hedgePolicy decides when an append is overdue and whether it may be hedged.
type hedgePolicy struct {
	latency hedge.Estimator
	budget  hedge.Budget
}

func newHedgePolicy() hedgePolicy {
	return hedgePolicy{latency: hedge.Estimator{Mean: initialLatency}, budget: hedge.Budget{Percent: hedgePercent, Burst: maxHedgeBurst}}
}

func (h *hedgePolicy) recordLatency(latency time.Duration) {
	h.latency.RecordLatency(latency, min(h.latency.SampleCount+1, maxLatencyWindow))
	h.budget.RecordRequest()
}

func (h *hedgePolicy) getDelay(recordLength int) time.Duration {
	margin := max(4*h.latency.Deviation, h.latency.Mean/4, minHedgeMargin)
	return h.latency.Mean + margin + transferTimePerMiB*time.Duration(recordLength)>>20
}
