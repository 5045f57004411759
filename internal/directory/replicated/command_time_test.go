package replicated

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/sys/clock"
)

func TestImportDuringATimeGapBackdatesOnlyItsTombstones(t *testing.T) {
	_, survivor := statetest.NewPair(t)
	rebuilt := statetest.NewMachine(t, cluster.SiteA, 3)
	elapsedTime := rebuilt.Now
	wallTime := elapsedTime.Add(3 * time.Hour)
	s := &State{Clock: clock.Clock{ReadWallTime: func() time.Time { return wallTime }}, GetDeleteTime: func() time.Time { return elapsedTime }}
	id := cluster.NewVolumeID(survivor.MustGetMeta().Incarnation, 1)

	var command state.Command
	command, rebuilt.Now = s.dateCommand(state.ImportSyncRecords{
		Sender: survivor.MustGetMeta().GetIdentity(),
		Page:   &metadata.ScanPage{Receiver: rebuilt.MustGetMeta().Incarnation, End: metadata.ScanPosition{Complete: true}},
		SyncRecords: metadata.SyncRecords{
			Volumes:    []metadata.VolumeSyncRecord{{Volume: cluster.Volume{ID: id}, Sealed: true, FinalLength: 2}},
			Tombstones: state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: id}}).Tombstones,
		},
	})
	rebuilt.MustApply(command)

	require.Equal(t, wallTime.Unix(), rebuilt.MustGetMeta().RebuiltUnix)
	require.Equal(t, wallTime.Unix(), rebuilt.MustGetVolume(id).SealedUnix)
	deleteUnix, err := rebuilt.GetLatestDeleteUnix(id)
	require.NoError(t, err)
	require.Equal(t, elapsedTime.Unix(), deleteUnix)
}
