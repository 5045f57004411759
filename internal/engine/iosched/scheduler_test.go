package iosched

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
)

var rewrites, repairs = []metadata.JobPriority{metadata.PriorityRewrite}, []metadata.JobPriority{metadata.PriorityRepair}

func TestImagesWaitForAtMostOnePiece(t *testing.T) {
	quiet := runWorkload(t, workload{disk: hardDisk, readsPerSecond: 25})
	paced := runWorkload(t, workload{disk: hardDisk, readsPerSecond: 25, priorities: rewrites})
	unpaced := runWorkload(t, workload{disk: hardDisk, readsPerSecond: 25, priorities: rewrites, configure: func(c *Config) { c.Pacing = false }})
	require.Less(t, paced.imageP99, quiet.imageP99*12/10)
	require.Greater(t, unpaced.imageP99, 2*quiet.imageP99)
	require.Less(t, paced.clipP99, 400*time.Millisecond)
	require.InEpsilon(t, 50, paced.megabytesPerSecond[metadata.PriorityRewrite], 0.05)
	require.Less(t, runWorkload(t, workload{disk: hardDisk, readsPerSecond: 1, priorities: rewrites}).imageP99, quiet.imageP99, "off-peak")
}

func TestRepairsGetTwiceTheShare(t *testing.T) {
	require.InEpsilon(t, 100, runWorkload(t, workload{disk: hardDisk, readsPerSecond: 8, priorities: repairs}).megabytesPerSecond[metadata.PriorityRepair], 0.1)
}

func TestIdleDiskSeeksOncePerTransfer(t *testing.T) {
	expected := MaxRequestBytes / 1e6 / (hardDisk.seekTime + hardDisk.getTransferTime(MaxRequestBytes)).Seconds()
	require.InEpsilon(t, expected, runWorkload(t, workload{disk: hardDisk, priorities: rewrites}).megabytesPerSecond[metadata.PriorityRewrite], 0.02)
}

func TestBackgroundRateOnFlash(t *testing.T) {
	for expected, load := range map[float64]workload{
		230: {},
		50:  {cpuLoad: 0.7},
		460: {cpuLoad: 0.7, isFlashTier: true},
		20:  {configure: func(c *Config) { c.MaxIOPS = 150 }},
	} {
		load.disk, load.readsPerSecond, load.priorities = flash, 100, rewrites
		require.InEpsilon(t, expected, runWorkload(t, load).megabytesPerSecond[metadata.PriorityRewrite], 0.15)
	}
}

func TestScrubYieldsToSaturatedCores(t *testing.T) {
	for cpuLoad, expected := range map[float64]float64{0.6: 50, 0.8: 25, 1: 8.4} {
		load := workload{disk: flash, readsPerSecond: 100, priorities: []metadata.JobPriority{metadata.PriorityScrub}, cpuLoad: cpuLoad, isFlashTier: true}
		require.InEpsilon(t, expected, runWorkload(t, load).megabytesPerSecond[metadata.PriorityScrub], 0.15)
	}
}

func TestUrgentWorkGoesFirstAndNothingStarves(t *testing.T) {
	all := []metadata.JobPriority{metadata.PriorityCritical, metadata.PriorityRepair, metadata.PriorityRewrite, metadata.PriorityScrub}
	for _, readsPerSecond := range []float64{0, 55} {
		result := runWorkload(t, workload{disk: hardDisk, readsPerSecond: readsPerSecond, priorities: all})
		require.Greater(t, result.megabytesPerSecond[metadata.PriorityCritical], result.megabytesPerSecond[metadata.PriorityScrub])
		var totalRate float64
		for _, priority := range all {
			require.Greater(t, result.megabytesPerSecond[priority], 0.1, "priority %d", priority)
			totalRate += result.megabytesPerSecond[priority]
		}
		if readsPerSecond == 0 {
			require.Greater(t, result.megabytesPerSecond[metadata.PriorityCritical], totalRate/2)
		}
		require.Less(t, result.clipP99, time.Second)
	}
}

func sleepFor(duration time.Duration) func(start, end int) error {
	return func(int, int) error {
		time.Sleep(duration)
		return nil
	}
}

// runOnHardDisk gives test a scheduler that has measured a seek time of 12 ms.
func runOnHardDisk(t *testing.T, test func(*testing.T, *Scheduler)) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(DefaultConfig(), func() float64 { return 0 })
		require.NoError(t, scheduler.ReadForeground(t.Context(), 0, sleepFor(hardDisk.seekTime)))
		test(t, scheduler)
	})
}

func TestClipIsSplitOnlyOnADiskThatSeeks(t *testing.T) {
	runOnHardDisk(t, func(t *testing.T, scheduler *Scheduler) {
		countPieces := func() (pieceCount int) {
			require.NoError(t, scheduler.ReadForeground(t.Context(), clipBytes, func(int, int) error { pieceCount++; return nil }))
			return pieceCount
		}
		require.Equal(t, 1+8, countPieces(), "a short piece for the seek, and then whole ones")
		for range 4 * sampleWindow {
			require.NoError(t, scheduler.ReadForeground(t.Context(), imageBytes, sleepFor(flash.seekTime)))
		}
		require.Equal(t, 1, countPieces())
	})
}

func TestCachedWritesArePacedToThePlatter(t *testing.T) {
	runOnHardDisk(t, func(t *testing.T, scheduler *Scheduler) {
		const length = 32 << 20
		start := time.Now()
		require.NoError(t, scheduler.Transfer(t.Context(), metadata.PriorityRewrite, WriteAccess, length, sleepFor(time.Millisecond)))
		require.Less(t, time.Since(start), hardDisk.getTransferTime(length), "the write cache never runs empty")
		require.Greater(t, time.Since(start), hardDisk.getTransferTime(length-MaxRequestBytes), "and holds little")
		require.NoError(t, scheduler.Run(t.Context(), metadata.PriorityRewrite, SyncAccess, func() error { return nil }))
		require.InEpsilon(t, 1.1*hardDisk.getTransferTime(length).Seconds(), (time.Since(start) - hardDisk.seekTime).Seconds(), 0.1, "a sync waits for all of it")
	})
}

func TestEachScatteredWriteReachesThePlatterBeforeTheNextOperation(t *testing.T) {
	runOnHardDisk(t, func(t *testing.T, scheduler *Scheduler) {
		const writeCount = 10
		start := time.Now()
		for range writeCount {
			require.NoError(t, scheduler.Transfer(t.Context(), metadata.PriorityRewrite, ScatteredWriteAccess, 4096, sleepFor(0)))
		}
		require.NoError(t, scheduler.Run(t.Context(), metadata.PriorityRewrite, SyncAccess, func() error { return nil }))
		require.InEpsilon(t, writeCount*hardDisk.seekTime, time.Since(start), 0.05)
	})
}

func TestWriteCacheStaysNearlyEmptyBesideAppends(t *testing.T) {
	runOnHardDisk(t, func(t *testing.T, scheduler *Scheduler) {
		scheduler.BeginWrite().End()
		start := time.Now()
		require.NoError(t, scheduler.Transfer(t.Context(), metadata.PriorityRewrite, WriteAccess, MaxRequestBytes, sleepFor(time.Millisecond)))
		require.Greater(t, time.Since(start), hardDisk.getTransferTime(MaxRequestBytes))
		scheduler.BeginWrite().End()
		start = time.Now()
		require.NoError(t, scheduler.Transfer(t.Context(), metadata.PriorityScrub, ReadAccess, 1, sleepFor(0)))
		require.Zero(t, time.Since(start), "the append's sync leaves no write-back to wait for")
	})
}

func TestLongTransferYieldsToAMoreUrgentOne(t *testing.T) {
	runOnHardDisk(t, func(t *testing.T, scheduler *Scheduler) {
		scrubErr := make(chan error)
		go func() {
			scrubErr <- scheduler.Transfer(t.Context(), metadata.PriorityScrub, ReadAccess, 10*MaxRequestBytes, sleepFor(time.Millisecond))
		}()
		synctest.Wait()
		start := time.Now()
		require.NoError(t, scheduler.Transfer(t.Context(), metadata.PriorityRepair, ReadAccess, 1, sleepFor(0)))
		require.Equal(t, (1+MaxRequestBytes/PieceBytes)*time.Millisecond, time.Since(start))
		require.NoError(t, <-scrubErr)
	})
}

func TestPredictionCoversTheQueueAStallAndASlowDisk(t *testing.T) {
	runOnHardDisk(t, func(t *testing.T, scheduler *Scheduler) {
		require.Equal(t, hardDisk.seekTime, scheduler.PredictLatency(imageBytes))
		for index := range 3 {
			go func() { _ = scheduler.ReadForeground(t.Context(), 0, sleepFor(time.Duration(index+1)*time.Second)) }()
		}
		synctest.Wait()
		require.Equal(t, 4*hardDisk.seekTime, scheduler.PredictLatency(imageBytes))
		require.False(t, scheduler.IsStalled())
		time.Sleep(900 * time.Millisecond)
		require.True(t, scheduler.IsStalled())
		require.Equal(t, 900*time.Millisecond, scheduler.PredictLatency(imageBytes))
		time.Sleep(3 * time.Second)
		require.Greater(t, scheduler.PredictLatency(imageBytes), 10*hardDisk.seekTime)
		time.Sleep(idleTimeout)
		require.Zero(t, scheduler.PredictLatency(imageBytes), "a slow disk is tried again")
	})
}

func TestCancelledTransferLeavesTheQueue(t *testing.T) {
	runOnHardDisk(t, func(t *testing.T, scheduler *Scheduler) {
		write := scheduler.BeginWrite()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, scheduler.Transfer(ctx, metadata.PriorityScrub, ReadAccess, 1, sleepFor(0)), context.DeadlineExceeded)
		write.End()
		require.NoError(t, scheduler.Transfer(t.Context(), metadata.PriorityScrub, ReadAccess, 1, sleepFor(0)))
	})
}

func TestRepairProgressesWhileAForegroundWriteIsAlwaysPending(t *testing.T) {
	runOnHardDisk(t, func(t *testing.T, scheduler *Scheduler) {
		defer scheduler.BeginWrite().End()
		start := time.Now()
		for range 100 {
			require.NoError(t, scheduler.Transfer(t.Context(), metadata.PriorityRepair, ReadAccess, PieceBytes, sleepFor(10*time.Millisecond)))
		}
		require.InDelta(t, 0.105, 1/time.Since(start).Seconds(), 0.005, "share of the time, at one piece per 7 seeks")
	})
}

func BenchmarkForegroundRead(b *testing.B) {
	scheduler := New(DefaultConfig(), func() float64 { return 0 })
	for b.Loop() {
		_ = scheduler.ReadForeground(b.Context(), imageBytes, func(int, int) error { return nil })
	}
}
