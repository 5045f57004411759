package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/config/units"
)

func TestDefaultsFitTheMemoryLimit(t *testing.T) {
	for limit := MinMemoryLimit; limit <= 512*units.GiB; limit *= 2 {
		config := DefaultConfig()
		config.MemoryLimit = limit
		plan := config.fitToMemory()
		require.NoError(t, config.Gateway.Validate(), "limit %s", limit)
		require.NoError(t, config.Store.Validate(), "limit %s", limit)
		require.NoError(t, config.Jobs.Validate(), "limit %s", limit)
		require.Less(t, plan.heapLimit+config.Store.CacheSize, limit)
		gateway := config.Gateway
		buffers := gateway.UploadMemory + gateway.ReadMemory + gateway.Reader.CacheSize + plan.freeBufferLimit
		require.Less(t, buffers+config.Store.CacheSize, limit)
	}
}

func TestBudgetsOfEachDiskAreValidWithManyDisks(t *testing.T) {
	for _, diskCount := range []int{2, 3, 12, 100} {
		config := DefaultConfig()
		config.MemoryLimit, config.Disks = MinMemoryLimit, make([]string, diskCount)
		config.fitToMemory()
		require.NoError(t, config.Store.Validate(), "%d disks", diskCount)
	}
}

func TestBudgetAndCachesFitTheMemoryLimit(t *testing.T) {
	for _, diskCount := range []int{1, 2, 13, 100} {
		least := DefaultConfig()
		least.Disks = make([]string, diskCount)
		least.MemoryLimit = least.GetMinMemoryLimit() - 1
		require.ErrorContains(t, least.Validate(), "memory_limit")
		for limit := least.GetMinMemoryLimit(); limit <= 512*units.GiB; limit += limit / 8 {
			config := least
			config.MemoryLimit = limit
			plan := config.fitToMemory()
			require.GreaterOrEqual(t, plan.budget, minBudget+diskReserve*units.Bytes(diskCount-1))
			totalBytes := plan.budget + config.Store.CacheSize + config.Gateway.Reader.CacheSize + plan.freeBufferLimit
			require.LessOrEqual(t, totalBytes, limit-limit/16, "%d disks", diskCount)
		}
	}
}

func TestMemoryLimitKeepsExplicitBudgets(t *testing.T) {
	config := DefaultConfig()
	config.MemoryLimit, config.Gateway.UploadMemory = units.GiB, 300*units.MiB
	config.fitToMemory()
	require.Equal(t, 300*units.MiB, config.Gateway.UploadMemory)
	require.Equal(t, 128*units.MiB, config.Gateway.ReadMemory)
}

func TestHeapLimitStaysAboveTheLiveHeap(t *testing.T) {
	const heapLimit = 200 << 20
	require.EqualValues(t, heapLimit, planCollection(50<<20, 1<<20, heapLimit).limit)
	require.Greater(t, planCollection(2*heapLimit, heapLimit, heapLimit).limit, int64(3*heapLimit+minGarbageBytes))
}

func TestSmallNodeCoordinatesOneJobOfEachKind(t *testing.T) {
	config := DefaultConfig()
	config.MemoryLimit = MinMemoryLimit
	config.fitToMemory()
	require.Equal(t, 1, config.Jobs.MaxJobs)
}
