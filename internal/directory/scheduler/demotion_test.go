package scheduler

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/fleet"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/protocol"
)

func TestClipsAndThenTheOldestImagesLeaveAFlashDiskUntilItsExcessIsCovered(t *testing.T) {
	const flash, volumeBytes, imageCount, clipCount = cluster.DiskID(1), 100 << 20, 700, 25
	machine, _ := statetest.NewPair(t)
	machine.AddStore("one", 1, flash)
	machine.AddStore("two", 2, 2)
	var ids []cluster.VolumeID
	needleCounts := []cluster.Sequence{clipCount, imageCount, clipCount, imageCount, imageCount}
	for index, needleCount := range needleCounts {
		created, shardID := cluster.Volume{CreatedUnix: machine.Now.Unix()}, cluster.ShardID(2*index+1)
		created.WriteReplicas[0] = [2]cluster.WriteReplica{{Shard: shardID, Disk: flash, Process: 1}, {Shard: shardID + 1, Disk: 2, Process: 2}}
		volume := machine.MustGetVolume(machine.MustApply(state.CreateVolume{Volume: created}).Volume)
		report := volume.GetReport(volume.Shards[0])
		report.Open, report.End, report.SizeBytes = false, needleCount, volumeBytes
		machine.MustApply(state.ReportShards{Process: 1, Disk: flash, Shards: []metadata.ShardReport{report}})
		ids = append(ids, volume.Volume.ID)
	}
	for index := len(ids) - 1; index > 0; index-- { // the first volume stays open
		machine.Now = machine.Now.Add(time.Hour)
		machine.MustApply(state.SealVolume{Volume: ids[index], FinalLength: &needleCounts[index]})
	}
	expectedOrder := []cluster.VolumeID{ids[2], ids[4], ids[3], ids[1]}
	s := New(t.Context(), Options{})
	requireChosen := func(excess fleet.FlashExcess, expectedCount int) []cluster.VolumeID {
		changed, err := s.chooseDemotions(machine.View, map[cluster.DiskID]fleet.FlashExcess{flash: excess}, 2)
		require.NoError(t, err)
		require.ElementsMatch(t, expectedOrder[:expectedCount], slices.Collect(maps.Keys(s.demoter.chosen)))
		return changed
	}
	requireChosen(fleet.FlashExcess{Bytes: 1}, 1)
	requireChosen(fleet.FlashExcess{Bytes: volumeBytes + 1}, 2)
	require.Empty(t, requireChosen(fleet.FlashExcess{Bytes: volumeBytes + 1}, 2))
	require.ElementsMatch(t, expectedOrder[:2], requireChosen(fleet.FlashExcess{Bytes: volumeBytes + 1, IsUrgent: true}, 2))
	s.getEntry(expectedOrder[0]).failureCount++
	requireChosen(fleet.FlashExcess{Bytes: volumeBytes + 1}, 3)
	requireChosen(fleet.FlashExcess{Bytes: 100 * volumeBytes, IsUrgent: true}, 4)

	input := planner.Input{Volume: machine.MustGetVolume(ids[2])}
	s.demoter.fillInput(&input)
	require.Equal(t, state.ListShardKeys(input.Volume.Shards[:1]), input.DemotedShards)
	require.True(t, input.IsDemotionUrgent)
	input.Volume.Shards = input.Volume.Shards[1:]
	s.demoter.fillInput(&input)
	require.NotContains(t, s.demoter.chosen, ids[2])

	// Younger images leave first if the site gets no reads for their half.
	require.NotEqual(t, ids[4].GetReadSite(), ids[3].GetReadSite())
	s = New(t.Context(), Options{})
	s.demoter.passUnix = machine.Now.Add(24 * time.Hour).Unix()
	s.demoter.imageReadCounts[ids[4].GetReadSite()] = 1e6
	expectedOrder = []cluster.VolumeID{ids[2], ids[3]}
	requireChosen(fleet.FlashExcess{Bytes: volumeBytes + 1}, 2)
}

func TestShortAbsenceOfAHolderDemotesOnlyTheExcess(t *testing.T) {
	const flash, volumeBytes = cluster.DiskID(1), 100 << 20
	machine, _ := statetest.NewPair(t)
	machine.AddStore("one", 1, flash)
	machine.AddStore("two", 2, 2)
	s := New(t.Context(), Options{})
	var ids []cluster.VolumeID
	for index := range cluster.ShardID(5) {
		var created cluster.Volume
		created.WriteReplicas[0] = [2]cluster.WriteReplica{{Shard: 2*index + 1, Disk: flash, Process: 1}, {Shard: 2*index + 2, Disk: 2, Process: 2}}
		volume := machine.MustGetVolume(machine.MustApply(state.CreateVolume{Volume: created}).Volume)
		report := volume.GetReport(volume.Shards[0])
		report.Open, report.End, report.SizeBytes = false, 1, volumeBytes
		machine.MustApply(state.ReportShards{Process: 1, Disk: flash, Shards: []metadata.ShardReport{report}})
		machine.MustApply(state.SealVolume{Volume: volume.Volume.ID, FinalLength: &report.End})
		ids = append(ids, volume.Volume.ID)
	}
	countChosen := func(excessBytes int64) int {
		_, err := s.chooseDemotions(machine.View, map[cluster.DiskID]fleet.FlashExcess{flash: {Bytes: excessBytes}}, 2)
		require.NoError(t, err)
		return len(s.demoter.chosen)
	}
	for _, id := range ids {
		s.underReplicated[id] = protocol.UnderReplicatedVolume{ReadableCount: 1, NominalCount: 2}
	}
	require.Zero(t, countChosen(1))
	clear(s.underReplicated)
	require.Equal(t, 1, countChosen(1))

	for _, id := range ids { // each job fails in turn
		countChosen(1)
		s.getEntry(id).failureCount++
	}
	clear(s.entries)
	require.Equal(t, 1, countChosen(1))
	require.Zero(t, countChosen(0))
}
