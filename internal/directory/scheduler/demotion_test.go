package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
)

func TestOldestSealedVolumesLeaveAFlashDiskUntilItsExcessIsCovered(t *testing.T) {
	const flash, volumeBytes = cluster.DiskID(1), 100
	machine, _ := statetest.NewPair(t)
	machine.AddStore("one", 1, flash)
	machine.AddStore("two", 2, 2)
	var ids []cluster.VolumeID
	for shardID := cluster.ShardID(1); len(ids) < 5; shardID += 2 {
		var created cluster.Volume
		created.WriteReplicas[0] = [2]cluster.WriteReplica{{Shard: shardID, Disk: flash, Process: 1}, {Shard: shardID + 1, Disk: 2, Process: 2}}
		volume := machine.MustGetVolume(machine.MustApply(state.CreateVolume{Volume: created}).Volume)
		report := volume.GetReport(volume.Shards[0])
		report.Open, report.End, report.SizeBytes = false, 1, volumeBytes
		machine.MustApply(state.ReportShards{Process: 1, Disk: flash, Shards: []metadata.ShardReport{report}})
		ids = append(ids, volume.Volume.ID)
	}
	slices.Reverse(ids)
	for _, id := range ids[:4] {
		machine.Now = machine.Now.Add(time.Hour)
		machine.MustApply(state.SealVolume{Volume: id, FinalLength: new(cluster.Sequence(1))})
	}
	s := New(t.Context(), Options{})
	requireLeaving := func(excessBytes int64, expectedCount int) {
		require.NoError(t, s.chooseDemotions(machine.View, map[cluster.DiskID]int64{flash: excessBytes}, machine.Now))
		require.Equal(t, ids[:expectedCount], s.demoter.leaving[flash])
	}
	requireLeaving(volumeBytes+1, 2)
	requireLeaving(volumeBytes+1, 2)
	s.entries[ids[0]].failureCount++
	requireLeaving(volumeBytes+1, 3)
	requireLeaving(100*volumeBytes, 4)
}
