package backlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureGrowth applies the arrivals and departures of each 10 ms, and returns the longest duration of growth.
func measureGrowth(stepCount int, getCounts func(step int) (arrivalCount, departureCount int64)) (longest time.Duration) {
	growth := Growth{MaxPeakInterval: 250 * time.Millisecond}
	for step, now := 0, time.Now(); step < stepCount; step, now = step+1, now.Add(10*time.Millisecond) {
		arrivalCount, departureCount := getCounts(step)
		for range arrivalCount {
			growth.RecordArrival(now)
		}
		for range departureCount {
			growth.RecordDeparture()
		}
		longest = max(longest, growth.GetDuration(now))
	}
	return longest
}

func TestOnlyALastingExcessCountsAsGrowth(t *testing.T) {
	require.Greater(t, measureGrowth(100, func(int) (int64, int64) { return 11, 10 }), 800*time.Millisecond)
	require.Zero(t, measureGrowth(100, func(int) (int64, int64) { return 10, 10 }), "a queue that drains")
	require.Zero(t, measureGrowth(100, func(step int) (int64, int64) {
		if step == 0 {
			return 1000, 10
		}
		return 10, 10
	}), "a closed loop")
}

func TestQueueDelayIsReadOnlyFromTheGatewaysMetric(t *testing.T) {
	value := string(AppendQueueDelay(nil, 12500*time.Microsecond))
	require.Equal(t, "queue;dur=12", value)
	require.Equal(t, 12*time.Millisecond, ParseQueueDelay(value+", cdn;dur=80"))
	for _, other := range []string{"", "cdn;dur=80", "queue;dur=-1", "queue;dur="} {
		require.Zero(t, ParseQueueDelay(other))
	}
}
