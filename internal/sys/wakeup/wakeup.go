// Package wakeup lets a background loop sleep until it has work.
package wakeup

import (
	"context"
	"time"
)

// Signal wakes one goroutine. Notifications that arrive while it is awake merge into one.
type Signal chan struct{}

// NewSignal returns a signal with no notification pending.
func NewSignal() Signal { return make(Signal, 1) }

// Notify wakes the waiter, now or at its next wait. It never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait returns after a notification, after timeout, or when ctx ends.
func (s Signal) Wait(ctx context.Context, timeout time.Duration) {
	select {
	case <-ctx.Done():
	case <-s:
	case <-time.After(timeout):
	}
}

// WaitIndefinitely returns after a notification, or when ctx ends.
func (s Signal) WaitIndefinitely(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-s:
	}
}

// Sleep returns after duration, or when ctx ends.
func Sleep(ctx context.Context, duration time.Duration) { Signal(nil).Wait(ctx, duration) }
