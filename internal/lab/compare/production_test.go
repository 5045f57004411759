package compare

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/lab/bench"
)

func TestProfilesShareATestbedUntilAFaultOrAnotherSetup(t *testing.T) {
	listSeriesNames := func(o productionOptions) (names [][]string) {
		for index, series := range o.planSeries() {
			names = append(names, nil)
			for _, p := range series {
				names[index] = append(names[index], p.name)
			}
		}
		return names
	}
	require.Equal(t, [][]string{{"flash-25ms", "flash-40ms", "slow-disk"}, {"flash-dead"}, {"cold-3"}, {"cold-60"}},
		listSeriesNames(productionOptions{profileNames: []string{"flash-25ms", "flash-40ms", "slow-disk", "flash-dead", "cold-3", "cold-60"}}))
	require.Equal(t, [][]string{{"cold-3 at 5", "cold-3 at 21"}}, listSeriesNames(productionOptions{profileNames: []string{"cold-3"}, rates: []float64{5, 21}}))
}

func TestAgedProfileTakesOptions(t *testing.T) {
	p, err := findProfile("aged-f4-4100+routed+popular@35")
	require.NoError(t, err)
	require.True(t, p.aging.IsRoutedByID && p.aging.HasPopularColdImages)
	require.InDelta(t, 35, p.rate, 0)
	for _, name := range []string{"aged-f4@", "aged-f4@0", "aged-f4@NaN", "flash-25ms+routed", "aged-f4+", "aged-f4+other", "+routed"} {
		_, err := findProfile(name)
		require.ErrorContains(t, err, "--profiles")
	}
}

func TestStepWithALongDispatchLagIsRepeatedAndHasNoFigures(t *testing.T) {
	for _, test := range []struct {
		fault         fault
		lags          []bench.Milliseconds
		rejectedCount int
	}{{noFault, []bench.Milliseconds{3}, 0}, {noFault, []bench.Milliseconds{3.1, 1}, 1}, {noFault, []bench.Milliseconds{4, 4}, 2}, {deadFlash, []bench.Milliseconds{4}, 1}} {
		bed, stepCount := &testbed{options: &productionOptions{maxDispatchLag: 3 * time.Millisecond, attemptCount: 2}, profile: profile{fault: test.fault}}, 0
		measured, err := bed.repeatRejectedStep(func() (measured report, _ error) {
			bed.reportSummary(&measured, "", bench.Summary{DispatchLagP99: test.lags[stepCount]})
			stepCount++
			return measured, nil
		})
		require.NoError(t, err)
		require.Len(t, test.lags, stepCount)
		require.Equal(t, test.rejectedCount, bed.rejectedStepCount)
		isAccepted := test.rejectedCount < stepCount
		require.Equal(t, isAccepted, len(measured.figures) > 0)
		require.Equal(t, isAccepted, len(measured.missedTargets) == 0)
	}
}
