package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
)

func TestFoldsKeepTheAgeOfDeletesWithinAThird(t *testing.T) {
	const deleteCount, interval = 10_000, 10 * time.Minute
	machine, _ := statetest.NewPair(t)
	for sequence := range cluster.Sequence(deleteCount) {
		machine.Now = machine.Now.Add(interval)
		// Needle 0 is deleted again each time.
		machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{}, {Sequence: sequence}}))
	}
	for _, youngCount := range []uint64{1, 10, 432, 4000} {
		tombstones, trash, err := machine.GetTrash(0, machine.Now.Add(-time.Duration(youngCount)*interval).Unix()+1, machine.Now.Unix())
		require.NoError(t, err)
		require.EqualValues(t, deleteCount, tombstones.GetCardinality())
		require.Equal(t, youngCount, trash.CardinalityInRange(deleteCount-youngCount, deleteCount))
		require.LessOrEqual(t, trash.GetCardinality(), youngCount+youngCount/2)
	}
	entries, _, err := machine.ReadScanPage(metadata.ScanPosition{InTombstones: true}, 1<<20)
	require.NoError(t, err)
	require.Less(t, len(entries.Tombstones), 300)
}
