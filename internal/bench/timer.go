package bench

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minTimerInterval batches arrivals at high rates. The delay counts as latency.
	minTimerInterval = 100 * time.Microsecond
	// maxTimerInterval bounds the time to notice a canceled context.
	maxTimerInterval = 50 * time.Millisecond
)

// preciseTimer is a timerfd in the network poller. An idle Go runtime rounds its own timers up to a millisecond,
// which would count as the target's latency.
type preciseTimer struct {
	*os.File
	descriptor int
}

func newPreciseTimer() (preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return preciseTimer{}, fmt.Errorf("create timer: %w", err)
	}
	return preciseTimer{os.NewFile(uintptr(descriptor), "timer"), descriptor}, nil
}

func (t preciseTimer) sleepUntil(ctx context.Context, deadline time.Time) error {
	for remaining := time.Until(deadline); remaining > 0 && ctx.Err() == nil; remaining = time.Until(deadline) {
		interval := unix.NsecToTimespec(int64(min(max(remaining, minTimerInterval), maxTimerInterval)))
		if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: interval}, nil); err != nil {
			return fmt.Errorf("set timer: %w", err)
		}
		var expirationCount [8]byte
		if _, err := t.Read(expirationCount[:]); err != nil {
			return err
		}
	}
	return ctx.Err()
}
