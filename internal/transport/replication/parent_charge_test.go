package replication

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTwoHungDisksBlockNoAppendToAnother(t *testing.T) {
	const clipBytes = 2 << 20
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(64 << 20)
		hungStreams := []*reservation{{budget: budget.getShare(healthyDisk + 1)}, {budget: budget.getShare(healthyDisk + 2)}}
		for _, stream := range hungStreams {
			for range stream.budget.capacities[largeRecords] / clipBytes {
				require.NoError(t, stream.waitForMemory(t.Context(), clipBytes))
			}
		}
		require.False(t, budget.available[largeRecords].TryAcquire(1))

		healthy := &reservation{budget: budget.getShare(healthyDisk)}
		require.NoError(t, healthy.waitForMemory(t.Context(), clipBytes))
		healthy.assignRecord(0, clipBytes)
		require.ErrorIs(t, healthy.waitForMemory(t.Context(), clipBytes), context.DeadlineExceeded, "the excess is bounded")
		time.AfterFunc(time.Second, func() { healthy.releaseBefore(1) })
		require.NoError(t, healthy.waitForMemory(t.Context(), clipBytes))

		for _, stream := range append(hungStreams, healthy) {
			stream.releaseAll()
		}
		require.True(t, budget.available[largeRecords].TryAcquire(budget.capacities[largeRecords]))
	})
}
