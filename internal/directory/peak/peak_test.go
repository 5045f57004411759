package peak

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// listPeakHours returns the hours of the fifth day that begin within a peak.
func listPeakHours(getLoad func(hour float64) float64) (hours []int) {
	var detector Detector
	for minute := range 5 * 24 * 60 {
		detector.ObserveLoad(getLoad(float64(minute)/60), time.Unix(1e9+60*int64(minute), 0))
		if minute >= 4*24*60 && minute%60 == 0 && detector.IsAtPeak() {
			hours = append(hours, minute/60%24)
		}
	}
	return hours
}

func TestOnlyTheBusyHoursOfBusyDisksAreAPeak(t *testing.T) {
	getDailyLoad := func(hour float64) float64 { return 0.7 - 0.3*math.Cos(2*math.Pi*hour/24) }
	for _, scale := range []float64{0.1, 1.5} {
		hours := listPeakHours(func(hour float64) float64 { return scale * getDailyLoad(hour) })
		require.Subset(t, hours, []int{10, 11, 12, 13, 14})
		require.LessOrEqual(t, len(hours), 8)
	}
	require.Empty(t, listPeakHours(func(hour float64) float64 { return 0.04 * getDailyLoad(hour) }))
	require.Empty(t, listPeakHours(func(float64) float64 { return 1 }))
}

func TestLastingRiseOfTheLoadBecomesTheBaseline(t *testing.T) {
	require.Empty(t, listPeakHours(func(hour float64) float64 { return 0.2 + 0.4*min(math.Floor(hour/24), 1) }))
}

func TestFirstTrafficOfASiteIsNoPeak(t *testing.T) {
	require.Empty(t, listPeakHours(func(hour float64) float64 { return math.Floor(hour / 100) }))
}

func TestDiskLoadIgnoresRestartsAndBoundsStalls(t *testing.T) {
	require.InDelta(t, 0.25, GetDiskLoad(time.Second/2, 2*time.Second), 1e-9)
	require.Zero(t, GetDiskLoad(-time.Hour, time.Second))
	require.Zero(t, GetDiskLoad(time.Second, 0))
	require.InDelta(t, maxDiskLoad, GetDiskLoad(time.Hour, time.Second), 0)
}
