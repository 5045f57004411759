package limiter

import (
	"context"
	"time"
)

// A short queue that is slow means a stalled or starved resource rather than too much load. Refusing its requests would
// free nothing, so every resource lets them wait longer. See journal/decisions/gateway/short-queues.md.
const (
	MaxShortQueueLength = 128
	shortQueueFactor    = 60
	maxShortQueueWait   = time.Minute
)

// GetQueueTimeout returns how long a request may wait among queueLength others, if that is maxWait in a long queue.
func GetQueueTimeout(maxWait time.Duration, queueLength int) time.Duration {
	if queueLength > MaxShortQueueLength {
		return maxWait
	}
	return max(maxWait, min(shortQueueFactor*maxWait, maxShortQueueWait))
}

// WaitInQueue returns nil once granted is ready. After each maxWait, unless that is zero, it returns errRefused if
// isOverloaded is true or the timeout of a short queue has passed.
func WaitInQueue(ctx context.Context, granted <-chan struct{}, maxWait time.Duration, isOverloaded func() bool, errRefused error) error {
	for deadline, ticks := time.Now().Add(GetQueueTimeout(maxWait, 0)), time.Tick(maxWait); ; {
		select {
		case <-granted:
			return nil
		case <-ticks:
			if !time.Now().Before(deadline) || isOverloaded() {
				return errRefused
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
