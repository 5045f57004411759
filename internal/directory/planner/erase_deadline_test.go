package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

// The other site has the whole volume.
func TestStripeWithOneFragmentKeepsTheEraseDeadline(t *testing.T) {
	s := newPurgeSite(t, 8)
	reachable := s.getVolume().Shards[0].Disk
	for id := range s.input.Disks {
		if id != reachable {
			s.editDisk(id, func(disk *planner.Disk) { disk.Availability = planner.Lost })
		}
	}
	s.advanceTime(2 * s.input.Policy.EraseDeadline)
	s.runPurges()
	oldestUnix := s.getVolume().GetOldestGarbageUnix()
	knownbug.ExpectFailure(t, "degraded-stripe-outlasts-deadline", func(t require.TestingT) { require.Zero(t, oldestUnix) })
}

func TestStripeWithFourFragmentsInAFullSiteKeepsTheEraseDeadline(t *testing.T) {
	countUnpurgedShards := func(hasSpace bool) (unpurgedCount int) {
		s := newPurgeSite(t, 8)
		s.isFull = !hasSpace
		s.setAvailability(cluster.NarrowWidth, planner.Lost)
		s.setAvailability(cluster.NarrowWidth+1, planner.Lost)
		s.advanceTime(2 * s.input.Policy.EraseDeadline)
		s.runPurges()
		for _, stored := range s.getVolume().Shards {
			start, end := stored.GetRange()
			if s.input.Disks[stored.Disk].Availability == planner.Available && start <= 1 && 1 < end && stored.DroppedCount+stored.Purged.Count == 0 {
				unpurgedCount++
			}
		}
		return unpurgedCount
	}
	require.Zero(t, countUnpurgedShards(true))
	unpurgedCount := countUnpurgedShards(false)
	knownbug.ExpectFailure(t, "degraded-stripe-outlasts-deadline", func(t require.TestingT) { require.Zero(t, unpurgedCount) })
}

// The parity may still arrive on another reused disk, and could not decode around a purged needle.
func TestLatePurgeOfReusedDataFragmentsWaitsForBothParityFragments(t *testing.T) {
	for _, fragments := range [][]int{{0, 1}, {0, 1, 4}} {
		s := newPurgeSite(t, 8)
		s.input.Resync.IsEnabled = true
		reports := s.detachShards()
		for _, fragment := range fragments {
			s.attachShards(reports[fragment : fragment+1])
		}
		s.advanceTime(2 * s.input.Policy.EraseDeadline)
		decision := s.decideNext()
		require.Equal(t, planner.Resync, decision.Job.Purpose)
		require.Nil(t, decision.Purge, "fragments %v", fragments)
	}
}

func TestReusedFragmentsKeepTheEraseDeadlineDuringAResync(t *testing.T) {
	s := newPurgeSite(t, 8)
	s.input.Resync.IsEnabled = true
	s.attachShards(s.detachShards()[cluster.NarrowWidth-1:])
	s.advanceToPurge(0)
	require.Nil(t, s.decideNext().Purge)
	s.machine.Now = s.decideNext().RecheckAt
	require.Less(t, s.machine.Now.Sub(time.Unix(s.getVolume().GetOldestGarbageUnix(), 0)), s.input.Policy.EraseDeadline)
	decision := s.decideNext()
	require.Equal(t, planner.Resync, decision.Job.Purpose)
	require.NotNil(t, decision.Purge)
	require.Len(t, decision.Purge.Parity, cluster.ParityFragments)
	s.recordPurge(decision.Purge)
	require.Nil(t, s.decideNext().Purge)
}

// newFullConvertedSite returns a full site whose stripe has lost a fragment before the removal of the replicas.
func newFullConvertedSite(t *testing.T, droppedNeedles ...uint32) *site {
	s := newSite(t, 8, true)
	s.input.PurgesOnlyByRewrite = false
	s.advanceTime(8 * day)
	s.input.Tombstones.AddMany(droppedNeedles)
	require.True(t, s.runJob(s.settleRecord().Job))
	require.Len(t, s.settleRecord().Removal.Candidates, 2, "the replicas await their removal")
	shards := s.getVolume().Shards
	lostIndex := slices.IndexFunc(shards, func(stored state.Shard) bool { return stored.Disk != shards[0].Disk && stored.Disk != shards[1].Disk })
	s.editDisk(shards[lostIndex].Disk, func(disk *planner.Disk) { disk.Availability = planner.Lost })
	s.isFull = true
	return s
}

func (s *site) listReplicaPurgeCounts() (purgedCounts []int) {
	for _, stored := range s.getVolume().Shards {
		if stored.Stripe == nil {
			purgedCounts = append(purgedCounts, int(stored.Purged.Count))
		}
	}
	return purgedCounts
}

func TestConvertedVolumeThatLosesAFragmentInAFullSiteKeepsTheEraseDeadline(t *testing.T) {
	s := newFullConvertedSite(t)
	s.input.Tombstones.Add(needleCount - 1)
	require.Zero(t, s.runPurges())
	s.advanceTime(s.input.Policy.EraseDeadline - time.Hour)
	s.runPurges()
	require.Equal(t, []int{1, 1}, s.listReplicaPurgeCounts())
	require.Zero(t, s.getVolume().GetOldestGarbageUnix())

	s.isFull = false
	s.runPurges()
	require.Empty(t, s.listReplicaPurgeCounts(), "the repair releases the replicas")
}

func TestReplicasBesideADegradedStripePurgeTheNeedlesThatItDropped(t *testing.T) {
	s := newFullConvertedSite(t, 1)
	require.Zero(t, s.runPurges())
	s.advanceTime(s.input.Policy.EraseDeadline - time.Hour)
	purge := s.decideNext().Purge
	require.NotNil(t, purge)
	require.Empty(t, purge.Parity, "its answer would limit the needles of the replicas")
	require.Equal(t, 1, s.runPurges())
	require.Equal(t, []int{1, 1}, s.listReplicaPurgeCounts())
}

func TestReplicasBesideADegradedStripePurgeMarkedNeedlesAtOnce(t *testing.T) {
	s := newFullConvertedSite(t)
	s.input.Tombstones.AddMany([]uint32{needleCount - 1, needleCount - 2, uint32(cluster.EraseMark) + needleCount - 1})
	s.runPurges()
	require.Equal(t, []int{1, 1}, s.listReplicaPurgeCounts())
}
