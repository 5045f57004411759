package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/space"
)

func TestLackOfSpaceIsNoEvidenceOfLostData(t *testing.T) {
	for _, kind := range []metadata.JobKind{metadata.BuildReplicas, metadata.RebuildFragments} {
		var history planner.History
		for range 10 {
			history.RecordFailure(&planner.Job{Kind: kind, Purpose: planner.Repair}, errcode.NoSpace)
		}
		require.Equal(t, planner.History{NoSpaceCount: 10}, history)
	}
}

func TestRackWithoutSpaceCausesNoViolation(t *testing.T) {
	s := newStripedSite(t, 7)
	s.labelRacks()
	s.takeStep()
	require.True(t, s.getVolume().ViolatesRackSpread)
	s.input.RackMachines["second"][0].HardDiskBytes = s.getVolume().Shards[0].SizeBytes / 2
	s.requireJobs()
	require.Nil(t, s.decideNext().UnderReplicatedVolume)
}

func TestRebalancingMarginNarrowsAsTheSiteFills(t *testing.T) {
	for meanBytes, expectedSources := range map[int64][]cluster.DiskID{500: nil, 900: {1}} {
		disks := map[cluster.DiskID]planner.DiskUsage{1: {StoredBytes: meanBytes + 30, CapacityBytes: 1000}, 2: {StoredBytes: meanBytes - 30, CapacityBytes: 1000}}
		require.Equal(t, expectedSources, planner.NewBalance(disks, 0.1).ListSources())
	}
}

func TestDegradedStripeWithMuchGarbageNeedsOnlyTheReservesOfItsHolders(t *testing.T) {
	for deletedPerTen, expectsReplicas := range map[int]bool{3: false, 6: true} {
		s := newStripedSite(t, 8)
		s.setAvailability(0, planner.Lost)
		for sequence := range needleCount {
			if sequence%10 < deletedPerTen {
				s.input.Tombstones.AddInt(sequence)
			}
		}
		for decision := s.decideNext(); decision.Revise != nil || decision.Measure != nil; decision = s.decideNext() {
			s.takeStep()
		}
		compaction := s.decideNext().Job.Fallback
		require.Equal(t, metadata.BuildStripe, compaction.Kind)
		for compaction.Fallback != nil && compaction.Fallback.Kind == metadata.BuildStripe { // a partial stripe
			compaction = compaction.Fallback
		}
		require.Equal(t, expectsReplicas, compaction.Fallback != nil)
		if expectsReplicas {
			require.Equal(t, metadata.BuildReplicas, compaction.Fallback.Kind)
			require.Len(t, compaction.Fallback.Placement.Replaced, cluster.NarrowFragments-1)
		}
	}
}

func TestRepairBesideASilentReplicaCountsAsALostVolume(t *testing.T) {
	s := newSite(t, 4, true)
	s.setAvailability(0, planner.Lost)
	s.input.LostVolumesExceedSpace = true
	require.Equal(t, space.Critical, s.decideNext().Job.Placement.Priority)

	silent := s.input.Disks[2]
	silent.IsSettled = false // it stays available during a mass failure
	s.input.Disks[2] = silent
	decision := s.decideNext()
	require.NotZero(t, decision.LostVolumeBytes)
	require.Equal(t, space.Background, decision.Job.Placement.Priority)
}
