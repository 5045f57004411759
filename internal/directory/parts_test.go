package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
)

func TestScanForNewVolumesDoesNotReadThoseOfTheOtherSite(t *testing.T) {
	siteA, siteB := statetest.NewPair(t)
	for range collectorBatchSize {
		siteB.MustApply(state.CreateVolume{})
	}
	siteB.SendOutbox(siteA)
	id := siteA.MustApply(state.CreateVolume{Volume: cluster.Volume{WriterProcess: 1}}).Volume
	batchCount := 0
	readState := func(read func(state.View) error) error {
		batchCount++
		return read(siteA.View)
	}
	volumesByWriter, err := scanWriters(t.Context(), readState, volumeGrouping{state.View.ListKnownVolumeIDs, cluster.Volume.GetWriter}, cluster.SiteA, id)
	require.NoError(t, err)
	require.Equal(t, map[cluster.ProcessID][]cluster.VolumeID{1: {id}}, volumesByWriter)
	require.Equal(t, 1, batchCount)
}
