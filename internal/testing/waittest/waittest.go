// Package waittest lets unit tests wait for a condition in place of sleeping.
package waittest

import (
	"testing"
	"testing/synctest"
	"time"
)

const (
	// timeout is generous, because it is not a speed goal.
	timeout         = time.Minute
	maxPollInterval = 20 * time.Millisecond
)

// WaitUntil calls isTrue, on the caller's goroutine, until it returns true. It fails the test after a minute.
func WaitUntil(t testing.TB, description string, isTrue func() bool) {
	t.Helper()
	for start := time.Now(); !isTrue(); time.Sleep(min(time.Millisecond+time.Since(start)/16, maxPollInterval)) {
		if time.Since(start) > timeout {
			t.Fatalf("waited %s until %s", timeout, description)
		}
	}
}

// RunInVirtualTime runs test in parallel with the others, on a clock that no stall of the machine advances.
// The test must use no socket, and must not sleep while another goroutine waits for a mutex that it holds.
func RunInVirtualTime(t *testing.T, test func(t *testing.T)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(timeout) }) // lets sleeping goroutines exit
		test(t)
	})
}
