package admission

import (
	"time"

	"github.com/mipic/haystore/internal/latency/limiter"
)

// waiter is a request in a queue.
type waiter struct {
	cost Cost
	// inputAge is how long the request had waited for the CPU before enqueuedAt.
	inputAge   time.Duration
	enqueuedAt time.Time
	// backlogTime and grantCount are those of the scheduler and the queue at enqueuedAt.
	backlogTime time.Duration
	grantCount  uint64
	// isGranted receives one value, and never blocks its sender.
	isGranted chan bool
}

// waiters is in order of arrival.
type waiters []waiter

func (w *waiters) popOldest() (oldest waiter) {
	oldest, (*w)[0] = (*w)[0], waiter{}
	if len(*w) == 1 {
		*w = (*w)[:0] // keeps the capacity
	} else {
		*w = (*w)[1:]
	}
	return oldest
}

func (w *waiters) popNewest() (newest waiter) {
	last := len(*w) - 1
	newest, (*w)[last], *w = (*w)[last], waiter{}, (*w)[:last]
	return newest
}

// queue holds the waiters of one class. Each has a connection or a call, whose limits bound it.
type queue struct {
	// maxWait is how long an arrival may wait in a long queue, or zero without a limit. It is constant.
	maxWait time.Duration
	// maxOrderedWait, unless zero, is the age of the oldest arrival beyond which the newest goes first. It is constant.
	maxOrderedWait time.Duration
	// admitted requests wait to continue. They go first, and are never refused.
	admitted, arrivals waiters
	// virtualTime is the granted cost over the class's weight. The queue with the least goes next.
	virtualTime float64
	// overloadEnd is Options.MaxWait after the latest request that could not be served in time.
	overloadEnd time.Time
	// grantCount and refusalCount count arrivals.
	grantCount, refusalCount uint64
}

func (q *queue) countWaiters() int { return len(q.admitted) + len(q.arrivals) }

// hasExpiredWaiter also requires several rounds, so that one stall of the process expires no waiter.
func (q *queue) hasExpiredWaiter(now time.Time, backlogTime time.Duration, isShedding bool) bool {
	timeout := q.maxWait
	if !isShedding {
		timeout = limiter.GetQueueTimeout(q.maxWait, len(q.arrivals))
	}
	return timeout > 0 && len(q.arrivals) > 0 && now.Sub(q.arrivals[0].enqueuedAt) >= timeout && backlogTime-q.arrivals[0].backlogTime >= timeout/2
}

// predictWait returns the time for all arrivals at the rate of grants since the oldest came, or zero if that
// rate covers less than minSampleTime.
func (q *queue) predictWait(backlogTime, minSampleTime time.Duration) time.Duration {
	if len(q.arrivals) == 0 {
		return 0
	}
	oldest := &q.arrivals[0]
	sampleTime := backlogTime - oldest.backlogTime
	if sampleTime < minSampleTime {
		return 0
	}
	return sampleTime * time.Duration(len(q.arrivals)) / time.Duration(q.grantCount-oldest.grantCount+1)
}

// popNext serves a burst or the backlog of a pause in order. In an overload that would delay every request until its
// deadline, so the newest goes first.
func (q *queue) popNext(now time.Time, backlogTime time.Duration, isShedding bool) waiter {
	if len(q.admitted) > 0 {
		return q.admitted.popOldest()
	}
	q.grantCount++
	if isShedding && q.predictWait(backlogTime, 0) > q.maxWait/64 || q.maxOrderedWait > 0 && now.Sub(q.arrivals[0].enqueuedAt) > q.maxOrderedWait {
		return q.arrivals.popNewest()
	}
	return q.arrivals.popOldest()
}
