package iosched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// settlePace steps a controller beside 1,000 operations per step, on a disk that takes 1 ms per 256 KiB.
func settlePace(diskReadCount uint32, readLatency time.Duration) controller {
	state := controller{pace: cautiousPace}
	for range 20 {
		size := state.pace.RequestBytes
		observed := observation{
			elapsed: stepInterval, foregroundCount: 1000,
			transferCount: 1, transferBytes: int64(size), transferTime: time.Duration(size/minRequestBytes) * time.Millisecond,
		}
		observed.readLatencies[findBucket(readLatency)] = diskReadCount
		state = state.advance(DefaultConfig(), observed)
	}
	return state
}

func TestPaceFollowsTheLatencyOfReadsThatReachTheDisk(t *testing.T) {
	fast, slow, cached := settlePace(1000, time.Millisecond).pace, settlePace(1000, 100*time.Millisecond).pace, settlePace(5, time.Millisecond).pace
	require.Equal(t, minRequestBytes, fast.RequestBytes)
	require.InDelta(t, 0.075, fast.Share, 0.001)
	require.Equal(t, Pace{Share: 0.25, RequestBytes: 13 * minRequestBytes}, slow)
	require.Equal(t, Pace{Share: 0.25, RequestBytes: 4 * minRequestBytes}, cached)
}

func getIdleCPULoad() float64 { return 0 }

func TestShareFallsWithTheLoadOnTheCores(t *testing.T) {
	for cpuLoad, expected := range map[float64]float64{lowCPULoad: 0.25, (lowCPULoad + highCPULoad) / 2: 0.125, highCPULoad: minShare, 1: minShare} {
		observed := observation{elapsed: stepInterval, foregroundCount: 1000, transferCount: 1, transferTime: time.Millisecond, cpuLoad: cpuLoad}
		require.InDelta(t, expected, settlePace(0, 0).advance(DefaultConfig(), observed).pace.Share, 0.001)
		require.Equal(t, idlePace, settlePace(0, 0).advance(DefaultConfig(), observation{elapsed: time.Minute, cpuLoad: cpuLoad}).pace)
	}
}

func TestPaceChangesWhenTrafficEndsAndBegins(t *testing.T) {
	state := settlePace(1000, time.Millisecond).advance(DefaultConfig(), observation{elapsed: time.Minute})
	require.Equal(t, idlePace, state.pace)
	require.Equal(t, idlePace, state.advance(DefaultConfig(), observation{elapsed: time.Second, foregroundCount: 1}).pace)
	require.Equal(t, cautiousPace, state.advance(DefaultConfig(), observation{elapsed: time.Millisecond, foregroundCount: onsetCount}).pace)
}

func TestValidateNamesTheSetting(t *testing.T) {
	require.NoError(t, DefaultConfig().Validate())
	require.ErrorContains(t, Config{LatencyRatio: 1, MaxShare: 1}.Validate(), "latency_ratio")
	require.ErrorContains(t, Config{LatencyRatio: 2}.Validate(), "max_share")
}

func TestStallsOfAFastDiskSpaceRequestsUntilTheyAreForgotten(t *testing.T) {
	observed := observation{elapsed: stepInterval, foregroundCount: 100}
	observed.readLatencies[findBucket(seekFreeLatency/4)], observed.readLatencies[findBucket(5*stallLatency)] = 99, 1
	state := controller{pace: cautiousPace}.advance(DefaultConfig(), observed)
	require.Zero(t, state.pace.Interval, "one slow read is no rate limit")
	for range 2 * toleratedStallCount {
		state = state.advance(DefaultConfig(), observed)
	}
	require.Equal(t, throttledInterval, state.pace.Interval)

	observed.elapsed, observed.readLatencies[findBucket(5*stallLatency)] = 5*intervalMemory, 0
	observed.foregroundCount = 10_000
	require.Less(t, state.advance(DefaultConfig(), observed).pace.Interval, throttledInterval/100)
}
