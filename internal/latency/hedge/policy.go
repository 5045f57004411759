// Package hedge decides when to send a second request for an overdue one, within a budget that keeps those requests
// from amplifying an overload.
package hedge

import (
	"sync"
	"time"
)

// stepSize is the relative increase of the estimate by one sample above it.
const stepSize = 0.1

// ReadQuantile suits reads, whose latency is bimodal: a delay at the median would hedge every read of a disk.
const ReadQuantile = 0.95

// Policy says when a request is overdue, and whether the budget allows a second one. It is safe for concurrent use.
// Set the exported fields before the first call.
type Policy struct {
	// Quantile of the latencies, at least 0.5, is the delay. After a period of high latencies, the delay halves within 7 samples
	// for the median, and within 130 for 0.95.
	Quantile float64
	// MinDelay is the least delay, and the initial one. It must be positive.
	MinDelay time.Duration
	// The budget holds Burst tokens, and gains Percent tokens for every hundred successful requests. So it gains
	// nothing while requests fail.
	Percent, Burst int
	// WarmupCount tokens of Burst become available only with the first successful requests, one with each.
	WarmupCount int

	mutex    sync.Mutex
	estimate time.Duration
	// debt counts, in hundredths, the tokens that have been taken and not regained.
	debt int
	// successCount stops at WarmupCount.
	successCount int
}

// RecordLatency takes the latency of the attempt that answered a request, from that attempt's own start. Losers do
// not count, or a slow peer would raise the delay by which it is judged.
func (p *Policy) RecordLatency(latency time.Duration) {
	p.RecordSuccess()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The two steps balance where the share 1-Quantile of the samples lies above the estimate.
	estimate, factor := max(p.estimate, p.MinDelay), 1-stepSize*(1-p.Quantile)/p.Quantile
	if latency > estimate {
		factor = 1 + stepSize
	}
	p.estimate = time.Duration(float64(estimate) * factor)
}

// RecordSuccess refills the budget as RecordLatency does, without a sample.
func (p *Policy) RecordSuccess() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.debt, p.successCount = max(p.debt-p.Percent, 0), min(p.successCount+1, p.WarmupCount)
}

// GetDelay returns the time after which a request is overdue.
func (p *Policy) GetDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(p.estimate, p.MinDelay)
}

// TakeTokens reports whether the budget has tokenCount tokens, and removes them if so. A plain hedge costs one.
func (p *Policy) TakeTokens(tokenCount int) bool { return p.TakeTokensAbove(tokenCount, 0) }

// TakeTokensAbove is TakeTokens, but leaves at least reserveCount tokens.
func (p *Policy) TakeTokensAbove(tokenCount, reserveCount int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.debt+100*(tokenCount+reserveCount) > 100*(p.Burst-p.WarmupCount+p.successCount) {
		return false
	}
	p.debt += 100 * tokenCount
	return true
}

// ReturnTokens undoes TakeTokens.
func (p *Policy) ReturnTokens(tokenCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.debt = max(p.debt-100*tokenCount, 0)
}
