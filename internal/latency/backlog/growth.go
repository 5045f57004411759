// Package backlog tells an overload from a burst or a closed loop of clients, by whether a queue keeps growing, and
// reports a gateway's queueing delay to its clients. See journal/decisions/gateway/early-refusal.md.
package backlog

import "time"

// Growth observes the number of requests that wait for a resource or use it. A burst raises that once, and a closed loop
// cannot raise it beyond its clients. The waiters alone would also grow while the resource's limit falls.
type Growth struct {
	// MaxPeakInterval is the longest time between two peaks of one growth.
	MaxPeakInterval time.Duration

	count, peak       int
	startedAt, peakAt time.Time
}

// RecordArrival counts a request.
func (g *Growth) RecordArrival(now time.Time) {
	if g.count++; g.count <= g.peak {
		return
	}
	if now.Sub(g.peakAt) > g.MaxPeakInterval {
		g.startedAt = now
	}
	g.peak, g.peakAt = g.count, now
}

// RecordDeparture counts a request that has finished or failed.
func (g *Growth) RecordDeparture() {
	if g.count--; g.count <= g.peak/2 {
		g.peak, g.startedAt = g.count, g.peakAt
	}
}

// GetDuration returns for how long the number has been growing, or zero if it has stopped.
func (g *Growth) GetDuration(now time.Time) time.Duration {
	if now.Sub(g.peakAt) > g.MaxPeakInterval {
		return 0
	}
	return g.peakAt.Sub(g.startedAt)
}
