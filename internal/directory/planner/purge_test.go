package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// newPurgeSite returns a volume with one deleted needle. It is a stripe if diskCount allows that.
func newPurgeSite(t *testing.T, diskCount int) *site {
	s := newSite(t, diskCount, true)
	s.input.PurgesOnlyByRewrite, s.machine.Now = false, s.machine.Now.Add(8*day)
	s.runPurges()
	s.input.Tombstones.Add(1)
	require.Zero(t, s.runPurges())
	return s
}

func (s *site) advanceToPurge(delay time.Duration) {
	s.machine.Now = s.input.Policy.GetPurgeTime(s.getVolume()).Add(delay)
}

// runPurges carries out all decisions, and counts the purges among them.
func (s *site) runPurges() (purgeCount int) {
	for range 50 {
		if decision := s.decideNext(); decision.Purge != nil && decision.Revise == nil && decision.Measure == nil {
			s.recordPurge(decision.Purge)
			purgeCount++
		} else if _, hasActed := s.takeStep(); !hasActed {
			return purgeCount
		}
	}
	require.FailNow(s, "the decisions do not converge")
	return purgeCount
}

func (s *site) recordPurge(purge *planner.Purge) {
	command := s.input.NewPurgeRecord(purge)
	for _, stored := range slices.Concat(purge.Parity, purge.Data) {
		needles := s.input.ListNeedlesToPurge(purge)
		start, _ := stored.GetRange()
		needles.RemoveRange(0, uint64(start))
		needles.RemoveRange(uint64(stored.End), roaring.MaxRange)
		command.Shards = append(command.Shards, state.PurgedShard{Shard: stored.GetKey(), Process: cluster.ProcessID(stored.Disk), Purged: metadata.NewPurgeSummary(needles)})
	}
	s.machine.MustApply(command)
}

func TestPurgeAtThePhaseKeepsTheShards(t *testing.T) {
	for _, diskCount := range []int{2, 8} {
		s := newPurgeSite(t, diskCount)
		expected := state.ListShardKeys(s.getVolume().Shards)
		require.True(t, s.decideNext().RecheckAt.Equal(s.input.Policy.GetPurgeTime(s.getVolume())))
		s.advanceToPurge(0)
		require.Nil(t, s.decideNext().Job)
		require.Equal(t, 1, s.runPurges())
		require.Equal(t, expected, state.ListShardKeys(s.getVolume().Shards))
		require.Zero(t, s.getVolume().GetOldestGarbageUnix())

		require.False(t, s.decideNext().IsCompact)
		s.input.ForceCompact = true
		require.Equal(t, planner.Compact, s.decideNext().Job.Purpose, "a compaction frees the blank records")
	}
}

func TestBlankRecordsCountTowardsACompaction(t *testing.T) {
	s := newPurgeSite(t, 8)
	s.input.Tombstones.AddRange(0, 15)
	s.advanceToPurge(0)
	require.Equal(t, 1, s.runPurges())
	s.input.Tombstones.AddRange(0, 21)
	require.Zero(t, s.runPurges())
	require.EqualValues(t, 21, s.getVolume().Shards[0].DroppedCount)
}

func TestPurgeLeavesEveryStripeASpareFragment(t *testing.T) {
	for second := range cluster.NarrowFragments {
		for first := range second + 1 {
			s := newPurgeSite(t, 8)
			s.setAvailability(first, planner.Unreachable)
			s.setAvailability(second, planner.Unreachable)
			s.advanceToPurge(0)
			require.Nil(t, s.decideNext().Purge, "a restart is awaited")
			require.Nil(t, s.decideNext().Job)
			if s.advanceToPurge(day); first != second && second >= cluster.NarrowWidth {
				require.Nil(t, s.decideNext().Purge)
				require.Equal(t, planner.Compact, s.decideNext().Job.Purpose)
				continue
			}
			require.Equal(t, 1, s.runPurges())
			isIncomplete := first == 0 || second >= cluster.NarrowWidth
			require.Equal(t, isIncomplete, s.getVolume().GetOldestGarbageUnix() != 0)
			s.setAvailability(first, planner.Available)
			s.setAvailability(second, planner.Available)
			require.Equal(t, second >= cluster.NarrowWidth, s.decideNext().UnderReplicatedVolume != nil)
			require.Equal(t, isIncomplete, s.runPurges() == 1)
			require.Nil(t, s.decideNext().UnderReplicatedVolume)
			require.Zero(t, s.getVolume().GetOldestGarbageUnix())
		}
	}
}

func TestSingleReplicaIsPurgedBeforeTheDeadline(t *testing.T) {
	for _, availability := range []planner.Availability{planner.Unreachable, planner.Lost} {
		s := newPurgeSite(t, 2)
		deadline := s.machine.Now.Add(s.input.Policy.EraseDeadline)
		s.setAvailability(1, availability)
		s.machine.Now = s.decideNext().RecheckAt
		require.Less(t, s.machine.Now, deadline)
		require.Equal(t, 1, s.runPurges())
		require.EqualValues(t, 1, s.getVolume().Shards[0].Purged.Count)
	}
}

// The absent parity encodes the deleted needle, so a decode of another data fragment needs its bytes.
func TestSingleDataFragmentKeepsDeletedBytesUntilItsParityReturnsOrIsRemoved(t *testing.T) {
	for name, endAbsence := range map[string]func(*planner.Disk){
		"returns":    func(disk *planner.Disk) { disk.Availability = planner.Available },
		"is removed": func(disk *planner.Disk) { disk.IsAbandoned = true },
	} {
		t.Run(name, func(t *testing.T) {
			s := newPurgeSite(t, 8)
			shards, deletedUnix := s.getVolume().Shards, s.machine.Now.Unix()
			for id := range s.input.Disks {
				if id != shards[0].Disk {
					s.editDisk(id, func(disk *planner.Disk) { disk.Availability = planner.Lost })
				}
			}
			s.advanceTime(2 * s.input.Policy.EraseDeadline)
			require.Zero(t, s.runPurges())
			require.Equal(t, &shards[0], s.getVolume().FindShard(shards[0].GetKey()))
			require.Equal(t, deletedUnix, s.getVolume().GetOldestGarbageUnix(), "HaystoreErasureOverdue depends on this time")
			for _, parity := range shards[cluster.NarrowWidth:] {
				s.editDisk(parity.Disk, endAbsence)
			}
			purge := s.decideNext().Purge
			require.NotNil(t, purge)
			s.recordPurge(purge)
			require.EqualValues(t, 1, s.getVolume().FindShard(shards[0].GetKey()).Purged.Count)
		})
	}
}

func TestOldDiskIsPurgedAgainAtOnce(t *testing.T) {
	for _, rolledBack := range [][]int{{0}, {4}, {4, 5}, {0, 4, 5}} {
		s := newPurgeSite(t, 8)
		s.advanceToPurge(0)
		s.runPurges()
		expected := s.getVolume().Shards
		for _, fragment := range rolledBack {
			s.reportShard(fragment, func(report *metadata.ShardReport) { report.Purged = metadata.PurgeSummary{} })
		}
		require.Equal(t, rolledBack[0] != 0, s.decideNext().UnderReplicatedVolume != nil)
		require.Equal(t, metadata.PriorityRepair, s.decideNext().Purge.Priority)
		require.Equal(t, 1, s.runPurges())
		require.Equal(t, expected, s.getVolume().Shards)
	}
}

func TestStaleParityIsNoWitnessOfARemoval(t *testing.T) {
	s := newPurgeSite(t, 8)
	s.advanceToPurge(0)
	s.runPurges()
	volume, candidate := s.getVolume(), state.Shard{ID: 1, End: needleCount}
	held := metadata.NewNeedleSet(roaring.Flip(roaring.New(), 0, needleCount))
	inspections := planner.Inspections{candidate.GetKey(): {Held: held}}
	for _, stored := range volume.Shards {
		inspections[stored.GetKey()] = protocol.ShardInspection{Report: new(volume.GetReport(stored)), Held: held}
	}
	removal := planner.Removal{Candidates: []state.Shard{candidate}, Witnesses: volume.Shards}
	require.Len(t, planner.ProveRemoval(volume, s.input.Tombstones, removal, inspections).Removable, 1)
	inspections[volume.Shards[5].GetKey()].Report.Purged = metadata.PurgeSummary{}
	require.Empty(t, planner.ProveRemoval(volume, s.input.Tombstones, removal, inspections).Removable)
}

func TestEraseMarkPurgesOnlyItsDeletedNeedle(t *testing.T) {
	s := newPurgeSite(t, 8)
	getMark := func(sequence cluster.Sequence) uint32 {
		return uint32(cluster.NeedleKey{Sequence: sequence}.WithFlag(cluster.EraseMark).Sequence)
	}
	s.input.Tombstones.AddMany([]uint32{30, getMark(60), uint32(cluster.NeedleKey{Sequence: 30}.WithFlag(cluster.TakedownMark).Sequence)})
	require.Zero(t, s.runPurges(), "needle 60 is live")
	s.input.Tombstones.Add(getMark(30))
	expectedUnix := s.getVolume().GarbageSinceUnix
	require.Equal(t, 1, s.runPurges())
	require.Equal(t, metadata.NewPurgeSummary(roaring.BitmapOf(30)), s.getVolume().Shards[5].Purged)
	require.Equal(t, expectedUnix, s.getVolume().GarbageSinceUnix, "needle 1 keeps its deadline")
}

func TestFailedPatchesPurgeByARewrite(t *testing.T) {
	s := newPurgeSite(t, 8)
	s.input.CannotPatch = true
	s.advanceToPurge(0)
	require.Zero(t, s.runPurges())
	require.EqualValues(t, 1, s.getVolume().Shards[0].DroppedCount)
}

func TestRewriteAfterFailedPatchesYieldsOnlyWithoutAnEraseMark(t *testing.T) {
	s := newPurgeSite(t, 8)
	s.input.CannotPatch = true
	require.Equal(t, planner.UrgencyScheduled, s.decideNext().Job.Urgency)
	s.input.Tombstones.Add(uint32(cluster.NeedleKey{Sequence: 1}.WithFlag(cluster.EraseMark).Sequence))
	require.Equal(t, planner.UrgencyRequested, s.decideNext().Job.Urgency)
}

func TestEraseMarkAppliesAfterACompactionHasDroppedTrash(t *testing.T) {
	s := newPurgeSite(t, 8)
	s.input.ForceCompact = true
	s.runPurges()
	s.input.ForceCompact, s.input.Trash = false, roaring.BitmapOf(1)
	s.input.Tombstones.AddMany([]uint32{2, uint32(cluster.NeedleKey{Sequence: 2}.WithFlag(cluster.EraseMark).Sequence)})
	require.Equal(t, 1, s.runPurges())
}

func TestParityIsStaleWhileADataFragmentLags(t *testing.T) {
	for _, hasOtherParity := range []bool{true, false} {
		s := newPurgeSite(t, 8)
		shards := s.getVolume().Shards
		recordShards := func(purged map[int][]uint32) {
			command := state.RecordPurge{Volume: s.getVolume().Volume.ID}
			for fragment, needles := range purged {
				summary := metadata.NewPurgeSummary(roaring.BitmapOf(needles...))
				command.Shards = append(command.Shards, state.PurgedShard{Shard: shards[fragment].GetKey(), Process: cluster.ProcessID(shards[fragment].Disk), Purged: summary})
			}
			s.machine.MustApply(command)
		}
		recordShards(map[int][]uint32{4: {1, 2, 3}, 5: {1, 2, 3}})
		require.False(t, slices.ContainsFunc(s.getVolume().Shards, s.getVolume().IsStaleParity))
		recordShards(map[int][]uint32{1: {30}, 4: {1, 2, 3, 30}})
		volume := s.getVolume()
		require.False(t, volume.IsStaleParity(volume.Shards[4]))
		stale := volume.Shards[5]
		if hasOtherParity {
			stale.HasLostPurge = false // as if the leader had crashed before its record
		} else {
			volume.ForgetShards(shards[4].GetKey())
		}
		require.True(t, volume.IsStaleParity(stale))
	}
}

func TestFailedPatchesAreRewrittenAfterACompactionHasDroppedTrash(t *testing.T) {
	for _, isHolderDown := range []bool{false, true} {
		s := newPurgeSite(t, 8)
		s.input.ForceCompact = true
		s.runPurges()
		s.input.ForceCompact, s.input.Trash = false, roaring.BitmapOf(1)
		s.input.Tombstones.AddMany([]uint32{2, uint32(cluster.NeedleKey{Sequence: 2}.WithFlag(cluster.EraseMark).Sequence)})
		s.runPurges()
		s.reportShard(5, func(report *metadata.ShardReport) { report.Purged = metadata.PurgeSummary{} })
		if s.input.CannotPatch = true; isHolderDown {
			s.editDisk(s.getVolume().Shards[3].Disk, func(disk *planner.Disk) { disk.Availability = planner.Unreachable })
		}
		job := s.decideNext().Job
		require.NotNil(t, job)
		require.Equal(t, planner.UrgencyRequested, job.Urgency)
	}
}
