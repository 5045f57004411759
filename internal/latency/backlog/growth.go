// Package backlog tells an overload from a burst or a closed loop of clients, by whether a queue keeps growing, and
// reports a gateway's queueing delay to its clients. See journal/decisions/gateway/early-refusal.md.
package backlog

import "time"

// Growth observes the length of a queue, in any unit of work. A burst raises it once, and a closed loop cannot raise it
// beyond its clients.
type Growth struct {
	// MaxPeakInterval is the longest time between two peaks of one growth.
	MaxPeakInterval time.Duration

	length, peak      int64
	startedAt, peakAt time.Time
}

// RecordArrival counts work that has to wait.
func (g *Growth) RecordArrival(now time.Time, work int64) {
	if g.length += work; g.length <= g.peak {
		return
	}
	if now.Sub(g.peakAt) > g.MaxPeakInterval {
		g.startedAt = now
	}
	g.peak, g.peakAt = g.length, now
}

// RecordDeparture counts work that leaves the queue for any reason.
func (g *Growth) RecordDeparture(work int64) {
	if g.length -= work; g.length <= g.peak/2 {
		g.peak, g.startedAt = g.length, g.peakAt
	}
}

// GetLength returns the work in the queue.
func (g *Growth) GetLength() int64 { return g.length }

// GetDuration returns for how long the queue has been growing, or zero if it has stopped.
func (g *Growth) GetDuration(now time.Time) time.Duration {
	if now.Sub(g.peakAt) > g.MaxPeakInterval {
		return 0
	}
	return g.peakAt.Sub(g.startedAt)
}
