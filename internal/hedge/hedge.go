// Package hedge has what the writer, the reader and the client need to send a second request for an overdue one:
// a latency estimate, and a budget that keeps those requests from feeding an overload. Callers do the locking.
package hedge

import "time"

// hedgeCost is the price of one hedge in the unit of Budget.debt.
const hedgeCost = 100

// Budget allows Burst hedges at once, and then Percent hedges for every hundred requests.
type Budget struct {
	Percent, Burst int
	// debt counts, in hundredths, the hedges that requests have not paid for yet.
	debt int
}

// RecordRequest earns one request's share of a hedge.
func (b *Budget) RecordRequest() { b.debt = max(b.debt-b.Percent, 0) }

// TakeHedge reports whether a hedge may be sent, and charges for it if so.
func (b *Budget) TakeHedge() bool {
	if b.debt+hedgeCost > b.Burst*hedgeCost {
		return false
	}
	b.debt += hedgeCost
	return true
}

// Estimator smooths latency and its mean deviation, as TCP does for the round-trip time (RFC 6298).
type Estimator struct {
	// Mean keeps its initial value until the first sample replaces it.
	Mean, Deviation time.Duration
	SampleCount     int
}

// RecordLatency moves the estimates towards a sample by one part in window.
func (e *Estimator) RecordLatency(latency time.Duration, window int) {
	if e.SampleCount++; e.SampleCount == 1 {
		e.Mean = latency
	}
	e.Deviation += ((latency - e.Mean).Abs() - e.Deviation) / time.Duration(window)
	e.Mean += (latency - e.Mean) / time.Duration(window)
}
