package iosched

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/rpc"
)

// diskModel serves one request at a time, in order of arrival. Simulations run in virtual time.
type diskModel struct {
	seek           time.Duration
	bytesPerSecond float64
	runTime        time.Duration
	// sliceRequestCount, if set, limits the requests that start in each throttleSlice. Unused ones add up to maxBurst.
	sliceRequestCount int
}

const throttleSlice, maxBurst = 100 * time.Millisecond, 45

var (
	hardDisk   = diskModel{seek: time.Second / 150, bytesPerSecond: 150 << 20, runTime: 4 * time.Minute}
	solidState = diskModel{seek: 100 * time.Microsecond, bytesPerSecond: 500 << 20, runTime: 15 * time.Second}
	throttled  = diskModel{seek: 100 * time.Microsecond, bytesPerSecond: 1 << 30, runTime: 10 * time.Minute, sliceRequestCount: 15}
)

const imageBytes = 150_000

func (m diskModel) getServiceTime(size int) time.Duration {
	return m.seek + time.Duration(float64(size)/m.bytesPerSecond*float64(time.Second))
}

// getReadInterval returns the time per image at the disk's limit.
func (m diskModel) getReadInterval() time.Duration {
	if m.sliceRequestCount > 0 {
		return throttleSlice / time.Duration(m.sliceRequestCount)
	}
	return m.getServiceTime(imageBytes)
}

type simulation struct {
	readP99 time.Duration
	// bytesPerSecond and diskShares are indexed by priority.
	bytesPerSecond, diskShares [len(floorShares)]float64
}

// simulate offers Poisson reads at the given fraction of the disk's limit, beside one endless job per priority.
func simulate(t *testing.T, config Config, model diskModel, load float64, priorities ...rpc.JobPriority) (result simulation) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(config, getIdleCPULoad)
		ctx, cancel := context.WithTimeout(t.Context(), model.runTime)
		defer cancel()
		var (
			mutex     sync.Mutex
			freeAt    time.Time
			latencies = []time.Duration{0}
			running   sync.WaitGroup
			// tokenCount requests may start from sliceStart on.
			sliceStart, tokenCount = time.Now(), 0
		)
		access := func(size int) {
			mutex.Lock()
			for model.sliceRequestCount > 0 && (tokenCount == 0 || time.Since(sliceStart) >= throttleSlice) {
				sliceStart, tokenCount = sliceStart.Add(throttleSlice), min(tokenCount+model.sliceRequestCount, maxBurst)
			}
			tokenCount--
			wait := max(time.Until(freeAt), time.Until(sliceStart), 0) + model.getServiceTime(size)
			freeAt = time.Now().Add(wait)
			mutex.Unlock()
			time.Sleep(wait)
		}
		for _, priority := range slices.Repeat(priorities, 2) {
			running.Go(func() {
				_ = scheduler.Transfer(ctx, priority, math.MaxInt, func(start, end int) error {
					access(end - start)
					mutex.Lock()
					defer mutex.Unlock()
					result.bytesPerSecond[priority] += float64(end-start) / model.runTime.Seconds()
					result.diskShares[priority] += model.getServiceTime(end-start).Seconds() / model.runTime.Seconds()
					return nil
				})
			})
		}
		random := rand.New(rand.NewPCG(1, 2))
		for load > 0 && ctx.Err() == nil {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(model.getReadInterval()) / load))
			running.Go(func() {
				start, operation := time.Now(), scheduler.BeginRead()
				access(imageBytes)
				operation.End()
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(start))
			})
		}
		running.Wait()
		slices.Sort(latencies)
		result.readP99 = latencies[len(latencies)*99/100]
	})
	return result
}

func TestReadLatencyStaysNearQuietWhileJobsProgress(t *testing.T) {
	unpacedConfig := DefaultConfig()
	unpacedConfig.Pacing = false
	for name, model := range map[string]diskModel{"hard disk": hardDisk, "solid state": solidState} {
		t.Run(name, func(t *testing.T) {
			quiet := simulate(t, DefaultConfig(), model, 0.7)
			paced := simulate(t, DefaultConfig(), model, 0.7, rpc.PriorityRewrite, rpc.PriorityScrub)
			unpaced := simulate(t, unpacedConfig, model, 0.7, rpc.PriorityRewrite)
			t.Logf("read p99: quiet %v, paced %v at %.1f MB/s, unpaced %v at %.1f MB/s", quiet.readP99,
				paced.readP99, paced.bytesPerSecond[rpc.PriorityRewrite]/1e6, unpaced.readP99, unpaced.bytesPerSecond[rpc.PriorityRewrite]/1e6)
			require.LessOrEqual(t, paced.readP99.Seconds(), 1.2*quiet.readP99.Seconds())
			require.Greater(t, unpaced.readP99, 2*quiet.readP99)
			require.Greater(t, paced.diskShares[rpc.PriorityRewrite], 0.1)
		})
	}
}

func TestJobsLeaveARateLimitedDiskBelowItsLimit(t *testing.T) {
	paced := simulate(t, DefaultConfig(), throttled, 0.7, rpc.PriorityRewrite, rpc.PriorityScrub)
	t.Logf("read p99 %v at %.1f MB/s", paced.readP99, paced.bytesPerSecond[rpc.PriorityRewrite]/1e6)
	require.Less(t, paced.readP99, stallLatency, "fewer than 1%% of the reads wait for the next slice")
	require.Greater(t, paced.bytesPerSecond[rpc.PriorityRewrite], 10.0*minRequestBytes)
}

func TestIdleDiskRunsAtItsLimit(t *testing.T) {
	for _, model := range []diskModel{hardDisk, solidState} {
		result := simulate(t, DefaultConfig(), model, 0, rpc.PriorityRewrite)
		t.Logf("%.1f%% of the sequential rate", 100*result.bytesPerSecond[rpc.PriorityRewrite]/model.bytesPerSecond)
		require.InDelta(t, 1, result.diskShares[rpc.PriorityRewrite], 2*stepInterval.Seconds()/model.runTime.Seconds(), "only the first step and its last pause leave the disk idle")
		require.GreaterOrEqual(t, result.bytesPerSecond[rpc.PriorityRewrite], 0.8*model.bytesPerSecond)
	}
}

func TestUrgentWorkGoesFirstAndNothingStarves(t *testing.T) {
	result := simulate(t, DefaultConfig(), hardDisk, 0, rpc.PriorityCritical, rpc.PriorityRepair, rpc.PriorityRewrite, rpc.PriorityScrub)
	t.Logf("shares %.3f", result.diskShares)
	require.Greater(t, result.diskShares[rpc.PriorityCritical], 0.5)
	for _, share := range result.diskShares {
		require.Positive(t, share)
	}
}

func TestRepairKeepsItsFloorWhileForegroundNeverDrains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(DefaultConfig(), getIdleCPULoad)
		defer scheduler.BeginWrite().End()
		start := time.Now()
		for range 100 {
			require.NoError(t, scheduler.Run(t.Context(), rpc.PriorityRepair, func(int) (int, error) {
				time.Sleep(10 * time.Millisecond)
				return minRequestBytes, nil
			}))
		}
		require.InDelta(t, floorShares[rpc.PriorityRepair], 1/time.Since(start).Seconds(), 0.005)
	})
}

func TestCancelledRequestLeavesTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(DefaultConfig(), getIdleCPULoad)
		request := func(int) (int, error) { time.Sleep(time.Second); return 1, nil }
		require.NoError(t, scheduler.Run(t.Context(), rpc.PriorityScrub, request))
		operation := scheduler.BeginRead()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, scheduler.Run(ctx, rpc.PriorityScrub, request), context.DeadlineExceeded)
		operation.End()
		require.Zero(t, scheduler.runningCount)
		require.NoError(t, scheduler.Run(t.Context(), rpc.PriorityScrub, request))
	})
}

func TestBucketsBracketTheirLatencies(t *testing.T) {
	for latency := time.Microsecond; latency < 50*time.Second; latency += latency / 7 {
		bucket := findBucket(latency)
		require.LessOrEqual(t, getBucketFloor(bucket), latency)
		require.Greater(t, getBucketFloor(bucket+1), latency)
	}
}

func BenchmarkForegroundRead(b *testing.B) {
	scheduler := New(DefaultConfig(), getIdleCPULoad)
	for b.Loop() {
		scheduler.BeginRead().End()
	}
}

func TestPauseEndsWhenTheDiskIsIdleAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(DefaultConfig(), getIdleCPULoad)
		for range onsetCount {
			scheduler.BeginRead().End()
		}
		time.Sleep(stepInterval)
		request := func(int) (int, error) { time.Sleep(100 * time.Millisecond); return MaxRequestBytes, nil }
		start := time.Now()
		for range 2 {
			require.NoError(t, scheduler.Run(t.Context(), rpc.PriorityRewrite, request))
		}
		require.Less(t, time.Since(start), maxPause/2)
	})
}
