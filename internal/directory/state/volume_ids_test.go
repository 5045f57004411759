package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
)

func TestHistoriesFromOneSnapshotIssueDistinctVolumeIDs(t *testing.T) {
	const century = 100 * 365 * 24 * time.Hour
	isIssued := map[cluster.VolumeID]bool{}
	for index, clockOffset := range []time.Duration{0, 0, time.Hour, -century, -century, century, century} {
		site, _ := statetest.NewPair(t)
		site.Now = site.Now.Add(clockOffset)
		site.MustApply(state.BeginEpoch{Gap: 1<<39 + uint64(index)})
		first := site.MustApply(state.CreateVolume{}).Volume
		for offset := range cluster.VolumeID(10) {
			id := site.MustApply(state.CreateVolume{}).Volume
			require.Equal(t, first+1+offset, id, "the IDs of one epoch are dense")
			require.Equal(t, site.MustGetMeta().Incarnation, id.GetIncarnation())
			require.False(t, isIssued[id], "history %d reissued volume %s", index, id)
			isIssued[id] = true
		}
	}
}
