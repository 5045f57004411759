package compare

import (
	"testing"

	"github.com/stretchr/testify/require"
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
