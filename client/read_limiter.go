package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	defaultMaxReadsInFlight = 1024
	// With queuedReadsPerSlot waiting for each slot, a read whose deadline is within maxRefusedTimeout fails at once.
	queuedReadsPerSlot = 16
	maxRefusedTimeout  = time.Minute
	// One gateway gets initialGatewayLimit reads of up to maxPacedReadBytes at once, so that a burst, such as the backlog
	// of a failover, does not open a connection for each. See journal/decisions/gateway/dark-site.md.
	maxPacedReadBytes   = 1 << 20
	initialGatewayLimit = 16
	// The limit grows by a factor of e in each limitGrowthTime while reads wait, and shrinks shrinkSlowdown times more slowly.
	limitGrowthTime = 2 * time.Second
	shrinkSlowdown  = 16
)

var (
	errQueueTimeout = errors.New("the read waited for StallTimeout behind the client's other reads")
	errQueueFull    = finalError{fmt.Errorf("%w: the client has queued %d times MaxReadsInFlight reads", ErrUnavailable, queuedReadsPerSlot)}
)

// semaphore has an element for each slot that is taken. Waiters are served in their order.
type semaphore chan struct{}

func (s semaphore) tryAcquire() bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}

func (s semaphore) release() { <-s }

// readLimiter bounds the reads that wait for a response's header, in all and for each gateway. A queued read has no
// timer, goroutine or connection, so a backlog costs no CPU time. See journal/decisions/tools/client-read-cost.md.
type readLimiter struct {
	queuedCount atomic.Int64
	slots       semaphore
	gateways    sync.Map // URL to *gatewayLimit
}

func newReadLimiter(maxReadCount int) *readLimiter {
	return &readLimiter{slots: make(semaphore, maxReadCount)}
}

func (l *readLimiter) getGatewayLimit(url string) *gatewayLimit {
	found, isKnown := l.gateways.Load(url)
	if !isKnown {
		created := &gatewayLimit{slots: make(semaphore, max(cap(l.slots), initialGatewayLimit)), limit: initialGatewayLimit}
		for range cap(created.slots) - initialGatewayLimit {
			created.slots.tryAcquire()
		}
		found, _ = l.gateways.LoadOrStore(url, created)
	}
	return found.(*gatewayLimit)
}

// gatewayLimit holds all of its slots but limit itself.
type gatewayLimit struct {
	slots semaphore

	mutex                             sync.Mutex
	limit, waiterCount, idleTickCount int
	// hasWaited is set if a read has begun to wait since the last call of adjustLimit, which is scheduled if isAdjusting is set.
	hasWaited, isAdjusting bool
}

// addWaiters changes the count of waiting reads by delta.
func (g *gatewayLimit) addWaiters(delta int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.waiterCount += delta; delta > 0 {
		if g.hasWaited = true; !g.isAdjusting {
			g.scheduleAdjustment()
		}
	}
}

func (g *gatewayLimit) scheduleAdjustment() {
	g.isAdjusting = true
	time.AfterFunc(limitGrowthTime/time.Duration(g.limit), g.adjustLimit)
}

func (g *gatewayLimit) adjustLimit() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.hasWaited || g.waiterCount > 0 {
		if g.limit < cap(g.slots) {
			g.limit++
			g.slots.release()
		}
	} else if g.idleTickCount++; g.idleTickCount%shrinkSlowdown == 0 && g.limit > initialGatewayLimit && g.slots.tryAcquire() {
		g.limit--
	}
	if g.hasWaited, g.isAdjusting = false, false; g.limit > initialGatewayLimit {
		g.scheduleAdjustment()
	}
}

// waitForSlot acquires one of slots for a read that has been queued since queuedAt. It refuses a read that is about to
// expire: in a lasting overload every read would, and each would cost its request and its connection.
func (c *Client) waitForSlot(ctx context.Context, slots semaphore, queuedAt time.Time) error {
	select {
	case slots <- struct{}{}:
	case <-ctx.Done():
		return finalError{ctx.Err()}
	}
	waitTime := time.Since(queuedAt)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) < min(waitTime, c.getHedgeDelay()) {
		slots.release()
		return finalError{context.DeadlineExceeded}
	}
	if waitTime > c.options.StallTimeout {
		slots.release()
		return errQueueTimeout
	}
	return nil
}

// acquireReadSlot takes one of the client's slots, unless the call has one. Its hedges and redirects share that slot.
func (c *call) acquireReadSlot(ctx context.Context) error {
	if c.hasReadSlot {
		return nil
	}
	c.queuedAt = time.Now()
	if reads := c.client.reads; !reads.slots.tryAcquire() {
		isFull := reads.queuedCount.Add(1) > int64(queuedReadsPerSlot*cap(reads.slots))
		defer reads.queuedCount.Add(-1)
		if deadline, hasDeadline := ctx.Deadline(); isFull && hasDeadline && time.Until(deadline) <= maxRefusedTimeout && !hasBatchPriority(ctx) {
			return errQueueFull
		}
		if err := c.client.waitForSlot(ctx, reads.slots, c.queuedAt); err != nil {
			return err
		}
	}
	c.hasReadSlot = true
	return nil
}

func (c *call) releaseReadSlot() {
	if c.hasReadSlot {
		c.hasReadSlot = false
		c.client.reads.slots.release()
	}
}

// acquireGatewaySlot takes one of limit's slots, and reports whether it had to wait.
func (c *Client) acquireGatewaySlot(ctx context.Context, limit *gatewayLimit, queuedAt time.Time) (hasWaited bool, _ error) {
	if limit.slots.tryAcquire() {
		return false, nil
	}
	limit.addWaiters(1)
	defer limit.addWaiters(-1)
	return true, c.waitForSlot(ctx, limit.slots, queuedAt)
}
