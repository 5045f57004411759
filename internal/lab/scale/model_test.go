package scale

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPreloadedVolumesLeaveTheLeaderNoOutcomesToRecord(t *testing.T) {
	for volumeIndex := range 2 {
		volume := model{FullInterval: 2}.buildVolume(volumeIndex)
		require.True(t, volume.TracksOutcomes)
		require.Equal(t, volume.FinalLength, volume.SettledCount)
	}
}
