package fleet

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestGapIsAcceptedAcrossRestartsButCoversNoOtherGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gap, runTime = 480 * time.Hour, 25 * time.Hour
		fileSystem := vfs.NewMemory()
		runMember := func(siteOffset time.Duration) (remainingGap time.Duration) {
			elapsed := openElapsedClockWithOffset(fileSystem, siteOffset)
			runForOneHour(t, elapsed, cluster.Version3)
			time.Sleep(runTime - 2*time.Hour)
			runForOneHour(t, elapsed, cluster.Version3)
			return elapsed.GetGap().Round(time.Minute)
		}
		require.Zero(t, runMember(0))
		for _, siteOffset := range []time.Duration{gap, 2 * gap} { // the second gap has the length of the accepted one
			require.Equal(t, []time.Duration{gap, gap, 0}, []time.Duration{runMember(siteOffset), runMember(siteOffset), runMember(siteOffset)})
		}
		require.Equal(t, []time.Duration{gap, gap, 2 * gap, 2 * gap, 0},
			[]time.Duration{runMember(3 * gap), runMember(3 * gap), runMember(4 * gap), runMember(4 * gap), runMember(4 * gap)})
	})
}
