package planner_test

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

func TestCompactionFollowsBytesAndNotCounts(t *testing.T) {
	for _, test := range []struct {
		deletedCount, garbageMiB int64
		expected                 []string
	}{{2, 30, []string{"compact replicas 2"}}, {90, 5, nil}} {
		s := newSite(t, 2, true)
		s.input.Tombstones.AddRange(0, uint64(test.deletedCount))
		require.Len(t, s.decideNext().Measure, 1)
		measured := metadata.GarbageMeasurement{GarbageCount: test.deletedCount, GarbageBytes: test.garbageMiB << 20, TotalBytes: 100 << 20, MaxRecordBytes: 15 << 20}
		s.machine.MustApply(state.RecordGarbage{Volume: s.id, Revision: s.getVolume().Revision, Garbage: measured})
		s.requireJobs(test.expected...)
	}
}

func TestErasuresAfterABurstOfDeletesAreSpreadEvenly(t *testing.T) {
	const cycleDays, volumesPerDay = 27, 1000
	policy, start := planner.Policy{EraseDeadline: 30 * day}, time.Unix(1_800_000_000, 0)
	var countsByDay [cycleDays]int
	for counter := range uint64(cycleDays * volumesPerDay) {
		volume := state.Volume{GarbageSinceUnix: start.Unix()}
		volume.Volume.ID = cluster.NewVolumeID(12345, counter)
		purgeAt := policy.GetPurgeTime(&volume)
		countsByDay[purgeAt.Sub(start)/day]++
		// A delete during the rewrite, which may start in the same second, waits for the next cycle.
		volume.GarbageSinceUnix = purgeAt.Unix()
		require.Equal(t, cycleDays*day, policy.GetPurgeTime(&volume).Sub(purgeAt))
	}
	for _, count := range countsByDay {
		require.InEpsilon(t, volumesPerDay, count, 0.01)
	}
}

func TestDeadlineHoldsWhileAHolderIsUnreachable(t *testing.T) {
	s := newSite(t, 3, true)
	deletedUnix := s.machine.Now.Unix()
	s.setAvailability(0, planner.Unreachable)
	s.input.Tombstones.Add(0)
	s.requireJobs()
	s.advanceTime(27 * day)
	s.requireJobs("compact replicas 2")
	require.Equal(t, deletedUnix, s.getVolume().GetOldestGarbageUnix(), "the unreachable disk still has the bytes")

	s.editDisk(1, func(disk *planner.Disk) { disk.Availability = planner.Available })
	s.requireJobs()
	require.Zero(t, s.getVolume().GetOldestGarbageUnix())
}

func TestErasureIsNotRepeatedForAnUnreachableShardThatAloneHasANeedle(t *testing.T) {
	s := newSite(t, 3, true)
	s.setAvailability(0, planner.Unreachable)
	s.input.Tombstones.Add(0)
	s.requireJobs()
	s.advanceTime(27 * day)
	require.Equal(t, planner.Compact, s.decideNext().Job.Purpose)
	rewritten := &s.input.Volume.Shards[1]
	rewritten.DroppedCount, rewritten.Omitted = 2, metadata.NewNeedleSet(roaring.BitmapOf(1))
	require.Nil(t, planner.Decide(s.input).Job)
}

func TestNoRetentionPostponesErasureBeyondTheDeadline(t *testing.T) {
	since := time.Unix(1_800_000_000, 0)
	for _, retention := range []time.Duration{0, 3 * day, 7 * day, 15 * day, 30 * day} {
		policy := planner.Policy{EraseDeadline: 30 * day, TrashRetention: retention}
		// A merged tombstone is up to half of the retention older than its recorded time.
		deletedAt := since.Add(-policy.GetRetention() / 2)
		for id := range cluster.VolumeID(1000) {
			volume := state.Volume{GarbageSinceUnix: since.Unix()}
			volume.Volume.ID = id
			purgeAt := policy.GetPurgeTime(&volume)
			require.GreaterOrEqual(t, purgeAt.Sub(since), min(retention, 15*day))
			require.LessOrEqual(t, purgeAt.Sub(deletedAt), 29*day)
		}
	}
}
