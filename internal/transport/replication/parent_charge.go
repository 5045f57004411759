package replication

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

// excessDivisor gives the part of a node's budget by which each disk may exceed it.
const excessDivisor = 32

// parentCharge charges one disk's records of one size class to the node's budget. Hung disks may hold all of that, so
// the disk never waits for it. It may exceed it by maxExcessBytes or one record, and then waits for its own records.
type parentCharge struct {
	parent         *semaphore.Weighted
	maxExcessBytes int64
	// queue admits one waiter for released at a time, in order.
	queue    *semaphore.Weighted
	released wakeup.Signal

	mutex       sync.Mutex
	excessBytes int64
}

func newParentCharge(parent *semaphore.Weighted, maxExcessBytes int64) *parentCharge {
	return &parentCharge{parent: parent, maxExcessBytes: maxExcessBytes, queue: semaphore.NewWeighted(1), released: wakeup.NewSignal()}
}

func (c *parentCharge) acquireBytes(ctx context.Context, cost int64) error {
	if err := c.queue.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.queue.Release(1)
	for !c.tryAcquireBytes(cost) {
		if c.released.WaitIndefinitely(ctx); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

func (c *parentCharge) tryAcquireBytes(cost int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.parent.TryAcquire(cost) {
		return true
	}
	if c.excessBytes > 0 && c.excessBytes+cost > c.maxExcessBytes {
		return false
	}
	c.excessBytes += cost
	return true
}

func (c *parentCharge) releaseBytes(cost int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	releasedExcess := min(cost, c.excessBytes)
	c.excessBytes -= releasedExcess
	c.parent.Release(cost - releasedExcess)
	c.released.Notify()
}
