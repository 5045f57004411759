package client

import (
	"container/list"
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/latency/backlog"
)

const (
	// With 1,024 reads, a client of 20,000 a second left the servers idle once its own machine delayed them by 50 ms.
	defaultMaxReadCount, defaultMaxWriteCount = 4096, 1024
	// Beyond queuedCallsPerSlot waiting for each slot, or maxQueuedCount, a call whose deadline is within maxRefusedTimeout fails at once.
	queuedCallsPerSlot = 16
	maxQueuedCount     = 16384
	maxRefusedTimeout  = time.Minute
	// The newest call goes first once the queue has grown for minGrowthTime, and during an overload.
	minGrowthTime   = 200 * time.Millisecond
	maxPeakInterval = 250 * time.Millisecond
	// An overload lasts for overloadTime after a call has failed in a full queue, or after minOverloadWait in a long one.
	overloadTime    = time.Second
	minOverloadWait = 50 * time.Millisecond
	// Before congested gateways, a call is refused after maxOverloadWait in an overload, or in a queue that has grown for that long.
	maxOverloadWait = 2 * time.Second

	// A response is delayed if it has spent 1/delayedLatencyDivisor of its latency waiting for a gateway's CPU.
	delayedLatencyDivisor = 4
	// A round has as many responses as there are calls in flight, within these times. It multiplies the limit by up to
	// 1+limitGain/2 if none is delayed, and by down to 1-limitGain/2 if all are.
	minRoundTime, maxRoundTime = 50 * time.Millisecond, 200 * time.Millisecond
	limitGain                  = 0.6
	// The limit stays above minCallLimit times the square root of the mean delay over ownDelay. A long delay that
	// remains at a low limit is that of other clients, which would otherwise displace this one.
	ownDelay     = 40 * time.Millisecond
	minCallLimit = 16
	// The gateways count as congested for congestionTime after a round with 1/congestedDivisor of its responses delayed.
	// Afterwards the limit is lifted.
	congestedDivisor = 8
	congestionTime   = time.Second
)

var (
	errQueueFull  = finalError{fmt.Errorf("%w: the client has queued %d times MaxRequestsInFlight calls, or %d", ErrUnavailable, queuedCallsPerSlot, maxQueuedCount)}
	errOverloaded = finalError{fmt.Errorf("%w: the call was queued for %v because the gateways are overloaded", ErrUnavailable, maxOverloadWait)}
)

// callQueue bounds the calls of one kind that wait for a response's header. A queued call has no timer, goroutine or
// connection, so a backlog costs no CPU time. The limit falls while most responses have waited for a gateway's CPU, so
// that the backlog of an overload stays here. See journal/decisions/gateway/early-refusal.md.
type callQueue struct {
	maxLimit int

	mutex            sync.Mutex
	limit, usedCount int
	// waiters holds *queuedCall in order of arrival.
	waiters list.List
	// grantCount counts the calls that have waited for their slot.
	grantCount               int
	growth                   backlog.Growth
	overloadEnd, congestedAt time.Time
	// The counts are those since roundStart.
	roundStart                  time.Time
	responseCount, delayedCount int
	delaySum                    time.Duration
}

type queuedCall struct {
	// grantCount is that of the queue at queuedAt.
	queuedAt    time.Time
	grantCount  int
	isRefusable bool
	// element is nil once the call has left the queue.
	element *list.Element
	// outcome receives nil with a slot, or a refusal. It never blocks its sender.
	outcome chan error
}

func newCallQueue(slotCount int) *callQueue {
	return &callQueue{maxLimit: slotCount, limit: slotCount, growth: backlog.Growth{MaxPeakInterval: maxPeakInterval}}
}

// takeOrEnqueue returns nil if it has taken a slot.
func (q *callQueue) takeOrEnqueue(now time.Time, isRefusable func() bool) *queuedCall {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.limit < q.maxLimit && now.Sub(q.congestedAt) > congestionTime {
		q.startRoundLocked(now, q.maxLimit)
	}
	if q.growth.RecordArrival(now); q.usedCount < q.limit {
		q.usedCount++
		return nil
	}
	added := &queuedCall{queuedAt: now, grantCount: q.grantCount, isRefusable: isRefusable(), outcome: make(chan error, 1)}
	added.element = q.waiters.PushBack(added)
	if q.waiters.Len() <= min(queuedCallsPerSlot*q.maxLimit, maxQueuedCount) {
		return added
	}
	for _, refused := range [...]*queuedCall{q.waiters.Front().Value.(*queuedCall), added} {
		if refused.isRefusable {
			q.dropLocked(refused, now)
			q.overloadEnd = now.Add(overloadTime)
			refused.outcome <- errQueueFull
			break
		}
	}
	return added
}

// waitForSlot returns nil with a slot.
func (q *callQueue) waitForSlot(ctx context.Context, queued *queuedCall) error {
	select {
	case err := <-queued.outcome:
		return err
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if queued.element != nil {
		q.dropLocked(queued, time.Now())
	} else if <-queued.outcome == nil {
		q.releaseLocked()
	}
	return finalError{ctx.Err()}
}

// dropLocked removes a call that has waited in vain. The queue is long if, in order, it would take over half of that wait.
// The calls that fail in a shorter one must not prolong an overload, since a closed loop replaces them.
func (q *callQueue) dropLocked(dropped *queuedCall, now time.Time) {
	if 2*q.waiters.Len() > q.grantCount-dropped.grantCount && now.Sub(dropped.queuedAt) >= minOverloadWait {
		q.overloadEnd = now.Add(overloadTime)
	}
	q.waiters.Remove(dropped.element)
	q.growth.RecordDeparture()
	dropped.element = nil
}

func (q *callQueue) release() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.releaseLocked()
}

func (q *callQueue) releaseLocked() {
	q.usedCount--
	q.growth.RecordDeparture()
	q.grantSlotsLocked()
}

// grantSlotsLocked serves a burst or a closed loop in order. In an overload that would delay every call until its deadline.
func (q *callQueue) grantSlotsLocked() {
	for ; q.usedCount < q.limit && q.waiters.Len() > 0; q.usedCount++ {
		next := q.waiters.Front()
		if now := time.Now(); q.growth.GetDuration(now) >= minGrowthTime || now.Before(q.overloadEnd) {
			next = q.waiters.Back()
		}
		granted := q.waiters.Remove(next).(*queuedCall)
		q.grantCount++
		granted.element = nil
		granted.outcome <- nil
	}
}

// recordResponse takes the time for which a request that was sent at sentAt has waited for its gateway's CPU.
func (q *callQueue) recordResponse(delay time.Duration, sentAt time.Time) {
	now := time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.delaySum += delay
	if q.responseCount++; delay > now.Sub(sentAt)/delayedLatencyDivisor {
		q.delayedCount++
	}
	if elapsed := now.Sub(q.roundStart); q.responseCount < minCallLimit || elapsed < minRoundTime || q.responseCount < q.usedCount && elapsed < maxRoundTime {
		return
	}
	if congestedDivisor*q.delayedCount >= q.responseCount {
		q.congestedAt = now
	}
	q.refuseExpiredLocked(now)
	limit, factor := q.limit, 1+limitGain*(0.5-float64(q.delayedCount)/float64(q.responseCount))
	if factor < 1 {
		limit = min(limit, q.usedCount)
	}
	meanDelay := q.delaySum / time.Duration(q.responseCount)
	minLimit := minCallLimit * math.Sqrt(max(float64(meanDelay)/float64(ownDelay), 1))
	q.startRoundLocked(now, int(math.Round(max(float64(limit)*factor, minLimit))))
}

func (q *callQueue) refuseExpiredLocked(now time.Time) {
	if now.Sub(q.congestedAt) > congestionTime || now.After(q.overloadEnd) && q.growth.GetDuration(now) < maxOverloadWait {
		return
	}
	for element := q.waiters.Front(); element != nil; {
		oldest := element.Value.(*queuedCall)
		if element = element.Next(); now.Sub(oldest.queuedAt) < maxOverloadWait {
			return
		}
		if oldest.isRefusable {
			q.dropLocked(oldest, now)
			oldest.outcome <- errOverloaded
		}
	}
}

func (q *callQueue) isCongested() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return time.Since(q.congestedAt) <= congestionTime
}

// hasBacklog reports whether a call has been queued for minOverloadWait.
func (q *callQueue) hasBacklog() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.waiters.Len() > 0 && time.Since(q.waiters.Front().Value.(*queuedCall).queuedAt) >= minOverloadWait
}

func (q *callQueue) startRoundLocked(now time.Time, limit int) {
	q.limit, q.roundStart, q.responseCount, q.delayedCount, q.delaySum = min(limit, q.maxLimit), now, 0, 0, 0
	q.grantSlotsLocked()
}

// hasShortDeadline reports whether the caller prefers an early refusal to a long wait.
func hasShortDeadline(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return hasDeadline && time.Until(deadline) <= maxRefusedTimeout
}

// acquireSlot takes a slot of the call's queue, unless it has one or needs none. Its hedges and redirects share that slot.
func (c *call) acquireSlot(ctx context.Context) error {
	if c.hasSlot || c.queue == nil {
		return nil
	}
	c.queuedAt = time.Now()
	queued := c.queue.takeOrEnqueue(c.queuedAt, func() bool {
		// A retry is not refused, because an upload that may be stored needs it to learn the ID.
		return len(c.usedURLs) == 0 && hasShortDeadline(ctx) && !hasBatchPriority(ctx)
	})
	if queued != nil {
		if err := c.queue.waitForSlot(ctx, queued); err != nil {
			return err
		}
		if err := c.checkWaitTime(ctx, c.queuedAt); err != nil {
			c.queue.release()
			return err
		}
	}
	c.hasSlot = true
	return nil
}

// waitAmongReads takes a turn in the queue of the reads while those wait for the gateways' CPU. A write costs the cluster
// as much as dozens of reads, so writes that did not share the reads' refusals would displace them all.
func (c *call) waitAmongReads(ctx context.Context) error {
	if !c.client.reads.isCongested() {
		return nil
	}
	turn := call{client: c.client, queue: c.client.reads}
	defer turn.releaseSlot()
	return turn.acquireSlot(ctx)
}

func (c *call) releaseSlot() {
	if c.hasSlot {
		c.hasSlot = false
		c.queue.release()
	}
}
