package planner_test

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

func TestSurplusShardIsKeptForTrashThatNoAdministratorHasErased(t *testing.T) {
	newInspection := func(sequences ...uint32) protocol.ShardInspection {
		held := roaring.BitmapOf(sequences...)
		return protocol.ShardInspection{Report: &metadata.ShardReport{}, Held: metadata.NewNeedleSet(held), Excluded: metadata.NewNeedleSet(roaring.Flip(held, 0, cluster.MaxNeedleCount))}
	}
	returned, repaired := state.Shard{ID: 1}, state.Shard{ID: 2, Generation: 1}
	volume, trash := &state.Volume{Shards: []state.Shard{returned, repaired}}, roaring.BitmapOf(1)
	volume.FinalLength = 2
	inspections := planner.Inspections{returned.GetKey(): newInspection(0, 1), repaired.GetKey(): newInspection(0)}
	removal := planner.Removal{Candidates: []state.Shard{returned}, Witnesses: []state.Shard{repaired}, Trash: trash}
	require.Empty(t, planner.ProveRemoval(volume, trash, removal, inspections).Removable)

	volume.Job = &state.Job{Generation: 1, Compacts: true}
	state.CommitJob{PurgesTrash: true}.EditVolume(volume)
	require.Len(t, planner.ProveRemoval(volume, trash, removal, inspections).Removable, 1)
}
