// Package hedge decides when to send a second request for an overdue one, within a budget that keeps those requests
// from amplifying an overload.
package hedge

import (
	"sync"
	"time"
)

const (
	// quantile of the latencies is the delay, so one request in twenty is overdue.
	quantile = 0.95
	// stepSize is the largest relative change of the estimate by one sample.
	stepSize = 0.1
)

// Policy says when a request is overdue, and whether the budget allows a second one. It is safe for concurrent use.
// Set the exported fields before the first call.
type Policy struct {
	// MinDelay is the least delay, and the initial one. It must be positive.
	MinDelay time.Duration
	// The budget holds Burst tokens, and gains Percent tokens for every hundred successful requests. So it gains
	// nothing while requests fail.
	Percent, Burst int

	mutex    sync.Mutex
	estimate time.Duration
	// debt counts, in hundredths, the tokens that have been taken and not regained.
	debt int
}

// RecordLatency takes the latency of the attempt that answered a request, from that attempt's own start. Losers do
// not count, or a slow peer would raise the delay by which it is judged.
func (p *Policy) RecordLatency(latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.debt = max(p.debt-p.Percent, 0)
	// The two steps balance where the share 1-quantile of the samples lies above the estimate.
	estimate, factor := max(p.estimate, p.MinDelay), 1-stepSize*(1-quantile)
	if latency > estimate {
		factor = 1 + stepSize*quantile
	}
	p.estimate = time.Duration(float64(estimate) * factor)
}

// GetDelay returns the time after which a request is overdue.
func (p *Policy) GetDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(p.estimate, p.MinDelay)
}

// TakeTokens reports whether the budget has tokenCount tokens, and removes them if so. A plain hedge costs one.
func (p *Policy) TakeTokens(tokenCount int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.debt+100*tokenCount > 100*p.Burst {
		return false
	}
	p.debt += 100 * tokenCount
	return true
}
