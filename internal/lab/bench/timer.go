package bench

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// minTimerInterval batches arrivals at high rates. The delay counts as latency.
	minTimerInterval = 100 * time.Microsecond
	// maxTimerInterval bounds the time to notice a canceled context.
	maxTimerInterval = 50 * time.Millisecond
)

// waitForArrival avoids the runtime's timers, whose rounding would count as the target's latency.
func waitForArrival(ctx context.Context, arrival time.Time) error {
	for remaining := time.Until(arrival); remaining > 0 && ctx.Err() == nil; remaining = time.Until(arrival) {
		wakeup.SleepUntil(time.Now().Add(min(max(remaining, minTimerInterval), maxTimerInterval)))
	}
	return ctx.Err()
}
