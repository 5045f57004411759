package writer

import (
	"slices"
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
	// The deviation remembers a burst for long, so the delay is also bounded by twice the recent median.
	medianSampleCount = 9
	// A hedge that loses to the first attempt delays later hedges by backoffStep, which decays over about
	// backoffDecayCount appends. Hedges lose when all stores are busy, which is when they cost the most.
	backoffStep       = 10 * time.Millisecond
	maxBackoff        = 50 * time.Millisecond
	backoffDecayCount = 256
)

// hedgePolicy decides when an append is overdue and whether it may be hedged.
type hedgePolicy struct {
	latency hedge.Estimator
	budget  hedge.Budget
	backoff time.Duration
	// recent holds the last latencies, oldest first.
	recent []time.Duration
	// referenceMedian falls with the median, but rises only through raiseReference. Otherwise a slow store whose
	// first appends could not be hedged would pass for the usual latency, and never be left.
	referenceMedian time.Duration
}

func newHedgePolicy() hedgePolicy {
	return hedgePolicy{
		latency: hedge.Estimator{Mean: initialLatency}, budget: hedge.Budget{Percent: hedgePercent, Burst: maxHedgeBurst},
		referenceMedian: initialLatency,
	}
}

func (h *hedgePolicy) recordLatency(latency time.Duration) {
	h.latency.RecordLatency(latency, min(h.latency.SampleCount+1, maxLatencyWindow))
	h.budget.RecordRequest()
	h.backoff -= h.backoff / backoffDecayCount
	h.recent = append(h.recent[max(len(h.recent)+1-medianSampleCount, 0):], latency)
	h.referenceMedian = min(h.referenceMedian, h.getMedian())
}

// raiseReference takes a latency that no other volume would have beaten.
func (h *hedgePolicy) raiseReference(latency time.Duration) {
	h.referenceMedian = max(h.referenceMedian, latency)
}

func (h *hedgePolicy) recordLosingHedge() { h.backoff = min(h.backoff+backoffStep, maxBackoff) }

func (h *hedgePolicy) getMedian() time.Duration {
	if len(h.recent) == 0 {
		return initialLatency
	}
	var sorted [medianSampleCount]time.Duration
	count := copy(sorted[:], h.recent)
	slices.Sort(sorted[:count])
	return sorted[count/2]
}

func (h *hedgePolicy) getDelay(recordLength int) time.Duration {
	margin := max(4*h.latency.Deviation, h.latency.Mean/4, minHedgeMargin)
	delay := min(h.latency.Mean+margin, 2*h.referenceMedian+minHedgeMargin)
	if recordLength > MaxImageBytes && len(h.recent) > 0 {
		// A clip's latency follows its share of the link, which varies widely, and which a hedge lowers further.
		delay = max(delay, 2*slices.Max(h.recent))
	}
	return delay + h.backoff + transferTimePerMiB*time.Duration(recordLength)>>20
}
