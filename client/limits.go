package client

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// One gateway gets initialGatewayLimit reads of up to maxPacedReadBytes at once, so that a burst, such as the backlog
	// of a failover, does not open a connection for each. See journal/decisions/gateway/dark-site.md.
	maxPacedReadBytes   = 1 << 20
	initialGatewayLimit = 16
	// The limit grows by a factor of e in each limitGrowthTime while reads wait, and shrinks shrinkSlowdown times more slowly.
	limitGrowthTime = 2 * time.Second
	shrinkSlowdown  = 16
)

var errQueueTimeout = errors.New("the call waited for StallTimeout behind the client's other calls")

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

func (c *Client) getGatewayLimit(url string) *gatewayLimit {
	found, isKnown := c.gatewayLimits.Load(url)
	if !isKnown {
		created := &gatewayLimit{slots: make(semaphore, max(c.reads.maxLimit, initialGatewayLimit)), limit: initialGatewayLimit}
		for range cap(created.slots) - initialGatewayLimit {
			created.slots.tryAcquire()
		}
		found, _ = c.gatewayLimits.LoadOrStore(url, created)
	}
	return found.(*gatewayLimit)
}

// gatewayLimit holds all of its slots but limit itself.
type gatewayLimit struct {
	gatewayLoad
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

// checkWaitTime refuses a call that has been queued since queuedAt and is about to expire. It would cost its request and its connection.
func (c *call) checkWaitTime(ctx context.Context, queuedAt time.Time) error {
	waitTime := time.Since(queuedAt)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) < min(waitTime, c.getExpectedLatency()) {
		return finalError{context.DeadlineExceeded}
	}
	if waitTime > c.client.options.StallTimeout {
		return errQueueTimeout
	}
	return nil
}

// getExpectedLatency returns a time within which nearly all calls of this kind are answered.
func (c *call) getExpectedLatency() time.Duration {
	if c.writeHedges != nil {
		return 2 * c.writeHedges.policy.GetDelay()
	}
	return c.client.getHedgeDelay()
}

// acquireGatewaySlot takes one of limit's slots, and reports whether it had to wait.
func (c *call) acquireGatewaySlot(ctx context.Context, limit *gatewayLimit, queuedAt time.Time) (hasWaited bool, _ error) {
	if limit.slots.tryAcquire() {
		return false, nil
	}
	limit.addWaiters(1)
	defer limit.addWaiters(-1)
	select {
	case limit.slots <- struct{}{}:
	case <-ctx.Done():
		return true, finalError{ctx.Err()}
	}
	err := c.checkWaitTime(ctx, queuedAt)
	if err != nil {
		limit.slots.release()
	}
	return true, err
}
