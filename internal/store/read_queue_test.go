package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/clock"
)

func TestReadQueuePredictsTheWait(t *testing.T) {
	const serviceTime = 8 * time.Millisecond
	var queue readQueue
	var now clock.Instant
	for range 200 {
		require.True(t, queue.tryEnter(time.Nanosecond, now), "an idle disk takes any read")
		now = now.Add(serviceTime)
		queue.leave(now)
		now = now.Add(time.Second)
	}
	for range 10 {
		require.True(t, queue.tryEnter(0, now))
	}
	require.False(t, queue.tryEnter(9*serviceTime, now))
	require.True(t, queue.tryEnter(10*serviceTime, now))

	now = now.Add(time.Minute)
	require.False(t, queue.tryEnter(time.Second, now), "the disk is stalled")
	queue.leave(now)
	require.True(t, queue.tryEnter(time.Second, now), "one stall must not dominate the mean")
}

func TestReadQueuePredictsThePauseOfARateLimitedDevice(t *testing.T) {
	var queue readQueue
	var now clock.Instant
	for range 20 {
		for range 15 {
			require.True(t, queue.tryEnter(0, now))
		}
		now = now.Add(100 * time.Millisecond)
		for range 15 {
			queue.leave(now)
		}
	}
	require.True(t, queue.tryEnter(0, now))
	require.False(t, queue.tryEnter(80*time.Millisecond, now))
	require.True(t, queue.tryEnter(110*time.Millisecond, now))
}
