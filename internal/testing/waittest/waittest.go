// Package waittest lets unit tests wait for a condition in place of sleeping.
package waittest

import (
	"testing"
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
