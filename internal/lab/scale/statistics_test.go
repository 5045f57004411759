package scale

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeleteGapIncludesTheEdgesOfAPhase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r recorder
		// measurePhase confirms a delete between each two gaps, and returns MaxDeleteGap in seconds.
		measurePhase := func(isDeleting bool, gapSeconds ...time.Duration) float64 {
			r.setDeleting(isDeleting)
			for index, seconds := range gapSeconds {
				if index > 0 {
					r.recordCall(deleteCall, time.Now(), nil)
				}
				time.Sleep(seconds * time.Second)
			}
			return r.takeStatistics().MaxDeleteGap.Seconds()
		}
		require.EqualValues(t, 5, measurePhase(true, 5, 1, 0), "before the first delete")
		require.EqualValues(t, 2, measurePhase(true, 1, 2, 0), "between two deletes")
		require.EqualValues(t, 4, measurePhase(true, 0, 1, 4), "after the last delete")
		require.EqualValues(t, 7, measurePhase(true, 3, 1), "across two phases")
		require.Zero(t, measurePhase(false, 1, 9, 9), "late answers in a phase without deletes")
		require.EqualValues(t, 6, measurePhase(true, 6), "no confirmed delete")
	})
}
