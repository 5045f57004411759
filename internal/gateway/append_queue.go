package gateway

import (
	"math"
	"sync"
	"time"
)

const (
	// An append is slow beyond maxAppendDelay, which is well above a healthy one with its hedge, plus
	// appendTimePerMiB.
	maxAppendDelay   = time.Second
	appendTimePerMiB = 250 * time.Millisecond
	// slowEvidenceLifetime spans the gaps between the completions on a saturated link.
	slowEvidenceLifetime = 5 * time.Second
	// A queue that is shorter than maxBurstBytes and younger than maxBurstTime may be a burst that is about to drain.
	maxBurstBytes = 32 << 20
	maxBurstTime  = time.Second
	// The limit stays in force for limitHoldTime after a refusal. Under it the appends are no longer slow, and without
	// it they soon would be again.
	limitHoldTime = time.Second
	// Under the limit a queue holds what has drained within drainWindow, or minQueueBytes. With a window below the
	// latency that other traffic causes, the queue would shrink to that minimum.
	drainWindow   = 1250 * time.Millisecond
	minQueueBytes = 1 << 20
)

// appendQueue describes the appends of images, or those of larger needles.
type appendQueue struct {
	pendingBytes int
	// isSlow describes the append that succeeded last, at succeededAt. slowSince is the end of the first in a series.
	isSlow                 bool
	succeededAt, slowSince stopwatch
	// drainedBytes is the size of the successes until succeededAt, with drainWindow as the time constant of its decay.
	drainedBytes float64
}

func (q *appendQueue) hasSlowAppends(now stopwatch) bool {
	return q.isSlow && now.getTimeSince(q.succeededAt) < slowEvidenceLifetime
}

func (q *appendQueue) isStanding(now stopwatch) bool {
	return q.hasSlowAppends(now) && (q.pendingBytes >= maxBurstBytes || now.getTimeSince(q.slowSince) >= maxBurstTime)
}

func (q *appendQueue) getDrainedBytes(now stopwatch) float64 {
	return q.drainedBytes * math.Exp(-float64(max(now.getTimeSince(q.succeededAt), 0))/float64(drainWindow))
}

// appendLimiter refuses uploads while those before them are queueing at the disks or the link. The memory budget alone
// would let the queue grow to many seconds, by when its clients have timed out. See journal/admission-control.md.
type appendLimiter struct {
	mutex         sync.Mutex
	images, clips appendQueue
	limitedUntil  stopwatch
}

func (l *appendLimiter) getQueue(size int) *appendQueue {
	if size > maxImageBytes {
		return &l.clips
	}
	return &l.images
}

// admitUpload is always true for an empty queue, so refusals leave the disks and the link busy.
func (l *appendLimiter) admitUpload(size int, now stopwatch) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := l.getQueue(size)
	isLimited := now < l.limitedUntil || l.images.isStanding(now) || queue.isStanding(now)
	if !isLimited || float64(queue.pendingBytes) <= max(queue.getDrainedBytes(now), minQueueBytes) {
		return true
	}
	l.limitedUntil = now + stopwatch(limitHoldTime)
	return false
}

func (l *appendLimiter) isCongested(now stopwatch) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return now < l.limitedUntil || l.images.hasSlowAppends(now) || l.clips.hasSlowAppends(now)
}

func (l *appendLimiter) beginAppend(size int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.getQueue(size).pendingBytes += size
}

// endAppend takes the replicas' latency, or zero after a failure. Neither an outage nor the wait for a cold gateway's
// first volume is a sign of a queue.
func (l *appendLimiter) endAppend(size int, latency time.Duration, now stopwatch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	q := l.getQueue(size)
	if q.pendingBytes -= size; latency == 0 {
		return
	}
	if !q.hasSlowAppends(now) {
		q.slowSince = now
	}
	q.isSlow = latency > maxAppendDelay+appendTimePerMiB*time.Duration(size)>>20
	q.drainedBytes, q.succeededAt = q.getDrainedBytes(now)+float64(size), now
}

// isOverloaded reports whether requests are queueing for the CPU, the disks or the link.
func (g *Gateway) isOverloaded() bool {
	now := readStopwatch()
	return g.shedder.isOverloaded(now) || g.appends.isCongested(now)
}
