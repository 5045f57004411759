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
	// drainWindow is the time within which a congested queue should be able to drain.
	drainWindow = 500 * time.Millisecond
)

// appendQueue refuses uploads while those before them are queueing at the disks or the link. The memory budget alone
// would let the queue grow to many seconds, by when its clients have timed out.
type appendQueue struct {
	mutex        sync.Mutex
	pendingBytes int
	// isSlow describes the append that succeeded last, at succeededAt. slowSince is the end of the first in a series.
	isSlow                 bool
	succeededAt, slowSince stopwatch
	// drainedBytes is the size of the successes until succeededAt, with drainWindow as the time constant of its decay.
	drainedBytes float64
}

func (q *appendQueue) isSlowLocked(now stopwatch) bool {
	return q.isSlow && now.getTimeSince(q.succeededAt) < slowEvidenceLifetime
}

func (q *appendQueue) getDrainedBytesLocked(now stopwatch) float64 {
	return q.drainedBytes * math.Exp(-float64(max(now.getTimeSince(q.succeededAt), 0))/float64(drainWindow))
}

func (q *appendQueue) hasSlowAppends(now stopwatch) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isSlowLocked(now)
}

// isCongested is never true for an empty queue, so refusals leave the disks and the link busy.
func (q *appendQueue) isCongested(now stopwatch) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isBurst := q.pendingBytes < maxBurstBytes && now.getTimeSince(q.slowSince) < maxBurstTime
	return q.isSlowLocked(now) && !isBurst && float64(q.pendingBytes) > q.getDrainedBytesLocked(now)
}

func (q *appendQueue) beginAppend(size int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pendingBytes += size
}

// endAppend takes the replicas' latency, or zero after a failure. Neither an outage nor the wait for a cold gateway's
// first volume is a sign of a queue.
func (q *appendQueue) endAppend(size int, latency time.Duration, now stopwatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.pendingBytes -= size; latency == 0 {
		return
	}
	if !q.isSlowLocked(now) {
		q.slowSince = now
	}
	q.isSlow = latency > maxAppendDelay+appendTimePerMiB*time.Duration(size)>>20
	q.drainedBytes, q.succeededAt = q.getDrainedBytesLocked(now)+float64(size), now
}

// getAppendQueue returns the queue for needles of size bytes.
func (g *Gateway) getAppendQueue(size int) *appendQueue {
	if size > maxImageBytes {
		return &g.clipQueue
	}
	return &g.imageQueue
}

// isOverloaded reports whether requests are queueing for the CPU, the disks or the link.
func (g *Gateway) isOverloaded() bool {
	now := readStopwatch()
	return g.shedder.isOverloaded(now) || g.imageQueue.hasSlowAppends(now) || g.clipQueue.hasSlowAppends(now)
}
