package planner_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
)

func TestRebuiltDirectoryKeepsTrashThatOnlyTheOtherSiteErased(t *testing.T) {
	_, survivor := statetest.NewPair(t)
	id := survivor.MustApply(state.CreateVolume{Volume: cluster.Volume{WriterProcess: 1}}).Volume
	survivor.MustApply(state.SealVolume{Volume: id, FinalLength: new(cluster.Sequence(1)), IsExact: true})
	survivor.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: id}}))
	survivor.MustApply(state.ReviseVolume{Volume: id, Revision: survivor.MustGetVolume(id).Revision, Empty: true})

	rebuilt := statetest.NewMachine(t, cluster.SiteA, 3)
	survivor.SendScan(rebuilt, 1<<20)
	tombstones, trash, err := rebuilt.GetTrash(id, survivor.Now.Unix(), math.MaxInt64)
	require.NoError(t, err)
	volume, shard := rebuilt.MustGetVolume(id), state.Shard{ID: 1, End: 1}
	volume.Shards = []state.Shard{shard}
	inspections := planner.Inspections{shard.GetKey(): {Report: &metadata.ShardReport{End: 1}, Held: metadata.NewNeedleSet(trash)}}
	proof := planner.ProveRemoval(volume, tombstones, planner.Removal{Candidates: volume.Shards, Trash: trash}, inspections)
	require.Empty(t, proof.Removable)
}
