package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

var availableDiskSnapshot = snapshot{disks: map[cluster.DiskID]planner.Disk{7: {}}}

func TestDiskThatWasUnavailableOnlyBeforeItsFirstSnapshotHasChanged(t *testing.T) {
	f := newEmptyFleet()
	input := f.NewPlannerInput(&state.Volume{Shards: []state.Shard{{Disk: 7}}})
	require.Equal(t, planner.Lost, input.Disks[7].Availability)
	require.Equal(t, []cluster.DiskID{7}, f.diskChanges.takeChangedDisks(availableDiskSnapshot))
	require.Empty(t, f.diskChanges.takeChangedDisks(availableDiskSnapshot))
}

func TestConditionBetweenEqualSnapshotsIsAChange(t *testing.T) {
	for transient, isChange := range map[planner.Disk]bool{
		{Availability: planner.Unreachable}: true, {Draining: true}: true, {IsContested: true}: true, {IsSettled: true}: false, {}: false,
	} {
		changes := newDiskChanges()
		require.Empty(t, changes.takeChangedDisks(availableDiskSnapshot))
		changes.observeDisks(map[cluster.DiskID]planner.Disk{7: transient})
		require.Equal(t, isChange, len(changes.takeChangedDisks(availableDiskSnapshot)) == 1, "%+v", transient)
	}
}
