package limiter

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/latency/requesttrace"
)

// A short queue that is slow means a stalled or starved resource rather than too much load. Refusing its requests would
// free nothing, so every resource lets them wait longer. See journal/decisions/gateway/short-queues.md.
const (
	MaxShortQueueLength = 128
	shortQueueFactor    = 60
	maxShortQueueWait   = time.Minute
)

const budgetCheckInterval = 100 * time.Millisecond

// GetQueueTimeout returns how long a request may wait among queueLength others, if that is maxWait in a long queue.
func GetQueueTimeout(maxWait time.Duration, queueLength int) time.Duration {
	if queueLength > MaxShortQueueLength {
		return maxWait
	}
	return max(maxWait, min(shortQueueFactor*maxWait, maxShortQueueWait))
}

// WaitInQueue returns nil once granted is ready. After each maxWait, unless that is zero, it returns errRefused if
// isOverloaded is true or the timeout of a short queue has passed. A node that is shedding load also refuses a request
// that has spent its budget for all queues.
func WaitInQueue(ctx context.Context, granted <-chan struct{}, maxWait time.Duration, isOverloaded func() bool, errRefused error) error {
	start := time.Now()
	var budgetSpent <-chan time.Time
	trace, budget := requesttrace.FindQueueBudget(ctx)
	if trace != nil && maxWait > 0 {
		budgetSpent = time.After(max(budget, budgetCheckInterval))
		defer func() { trace.SetQueueBudget(max(budget-time.Since(start), 1)) }()
	}
	for deadline, ticks := start.Add(GetQueueTimeout(maxWait, 0)), time.Tick(maxWait); ; {
		select {
		case <-granted:
			return nil
		case <-ticks:
			if !time.Now().Before(deadline) || isOverloaded() {
				return errRefused
			}
		case <-budgetSpent:
			if trace.IsShedding() {
				return errRefused
			}
			budgetSpent = time.After(budgetCheckInterval)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
