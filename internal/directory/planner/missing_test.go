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

func TestLengthOfClusterVersion1RisesToItsLongestShard(t *testing.T) {
	s := newSite(t, 2, true)
	s.decideNext()
	volume := s.input.Volume
	volume.IsExact, volume.FinalLength = false, needleCount-1
	planner.Decide(s.input).Revise.EditVolume(volume, 0)
	require.EqualValues(t, needleCount, volume.FinalLength)
}

func TestAcceptedLossEndsInBothSitesWhenTheNeedleIsRestored(t *testing.T) {
	s := newSite(t, 2, true)
	s.machine.MustApply(state.SealVolume{Volume: s.id, FinalLength: new(cluster.Sequence), AcceptedLoss: metadata.NewNeedleSet(roaring.BitmapOf(5, needleCount))})
	peerSyncRecord := s.getVolume().VolumeSyncRecord
	s.requireJobs()
	require.Equal(t, []uint32{needleCount}, peerSyncRecord.Merge(s.getVolume().VolumeSyncRecord).AcceptedLoss.ToBitmap().ToArray())
}

func TestParityIsNotKeptForANeedleThatItsStripeOmits(t *testing.T) {
	stripe := &cluster.Stripe{ID: 1, Bounds: cluster.StripeBounds{0, 1, 1, 1, 1}}
	parity := state.Shard{ID: 2, Stripe: stripe, Fragment: cluster.NarrowWidth}
	volume := &state.Volume{Shards: []state.Shard{{ID: 1, Stripe: stripe}, parity}}
	beyondStripe := metadata.NewNeedleSet(roaring.Flip(roaring.New(), 1, cluster.MaxNeedleCount))
	inspections := planner.Inspections{parity.GetKey(): {Report: new(volume.GetReport(parity)), Excluded: beyondStripe}}
	removal := planner.Removal{Candidates: []state.Shard{parity}}
	require.Empty(t, planner.ProveRemoval(volume, roaring.New(), removal, inspections).Removable)
	volume.Shards[0].Omitted = metadata.NewNeedleSet(roaring.BitmapOf(0))
	require.Len(t, planner.ProveRemoval(volume, roaring.New(), removal, inspections).Removable, 1)
}

func TestAcceptedLossKeepsTheFragmentsThatMayDecodeTheNeedle(t *testing.T) {
	stripe, lost := &cluster.Stripe{ID: 1, Bounds: cluster.StripeBounds{0, 1, 2, 3, 4}}, metadata.NewNeedleSet(roaring.BitmapOf(0))
	// Only the holder of fragment 1 answers. Needle 0 is the only live one.
	isKept := func(edit func(*state.Volume), fragments ...uint8) bool {
		volume := &state.Volume{VolumeSyncRecord: metadata.VolumeSyncRecord{Sealed: true, IsExact: true, FinalLength: 4, AcceptedLoss: lost}}
		for index, fragment := range append([]uint8{1}, fragments...) {
			volume.Shards = append(volume.Shards, state.Shard{ID: cluster.ShardID(index + 1), Stripe: stripe, Fragment: fragment})
		}
		edit(volume)
		candidate := volume.Shards[0]
		inspections := planner.Inspections{candidate.GetKey(): {Report: new(volume.GetReport(candidate)), Excluded: lost}}
		return len(planner.ProveRemoval(volume, roaring.BitmapOf(1, 2, 3), planner.Removal{Candidates: volume.Shards[:1]}, inspections).Removable) == 0
	}
	keepRecord := func(*state.Volume) {}
	require.True(t, isKept(keepRecord, 2, 3, 4, 5))
	require.True(t, isKept(keepRecord, 0, 2, 3, 4))
	require.True(t, isKept(func(volume *state.Volume) { volume.Shards[1].Damaged = true }, 2, 3, 4), "the damage may be at another offset")
	require.False(t, isKept(keepRecord, 2, 4, 4), "three distinct fragments decode nothing")
	require.False(t, isKept(keepRecord, 0, 2, 3), "the needle's own fragment does not help to decode it")
	require.False(t, isKept(func(volume *state.Volume) { volume.Shards[1].Omitted = lost }, 0, 2, 3, 4, 5))
	require.False(t, isKept(func(volume *state.Volume) { volume.Unacknowledged = lost }, 2, 3, 4, 5))
}

func TestOnlyAnIntactShardWithTheNeedleBarsTheAcceptanceOfItsLoss(t *testing.T) {
	volume, missing := &state.Volume{VolumeSyncRecord: metadata.VolumeSyncRecord{Sealed: true, FinalLength: 9}}, metadata.NewNeedleSet(roaring.BitmapOf(5))
	for report, expected := range map[metadata.ShardReport]bool{
		{End: 9}: true, {Open: true}: true, {End: 5}: false, {End: 9, Damaged: true}: false, {End: 9, Omitted: missing}: false,
	} {
		require.Equal(t, expected, planner.MayPeerHoldAny(volume, protocol.DescribeVolumeResponse{Sources: []protocol.JobSource{{Report: report}}}, missing), "%+v", report)
	}
}

func TestDecodableNeedleBarsTheAcceptanceOfItsLoss(t *testing.T) {
	volume, missing := &state.Volume{VolumeSyncRecord: metadata.VolumeSyncRecord{Sealed: true, FinalLength: 8}}, metadata.NewNeedleSet(roaring.BitmapOf(0))
	stripe := &cluster.Stripe{ID: 1, Bounds: cluster.StripeBounds{0, 2, 4, 6, 8}}
	mayHold := func(first state.Shard, fragments ...uint8) bool {
		first.Stripe = stripe
		peer := protocol.DescribeVolumeResponse{Sources: []protocol.JobSource{{Report: volume.GetReport(first)}}}
		for _, fragment := range fragments {
			peer.Sources = append(peer.Sources, protocol.JobSource{Report: volume.GetReport(state.Shard{Stripe: stripe, Fragment: fragment})})
		}
		return planner.MayPeerHoldAny(volume, peer, missing)
	}
	require.True(t, mayHold(state.Shard{Damaged: true}, 1, 2, 3, 4))
	require.False(t, mayHold(state.Shard{Damaged: true}, 1, 2, 4, 4))
	require.False(t, mayHold(state.Shard{End: 2, Omitted: missing}, 1, 2, 3, 4, 5))

	// A failed decode has marked both parity fragments as damaged.
	var peer protocol.DescribeVolumeResponse
	for fragment := uint8(1); fragment < cluster.NarrowFragments; fragment++ {
		stored := state.Shard{Stripe: stripe, Fragment: fragment, Damaged: fragment >= cluster.NarrowWidth}
		peer.Sources = append(peer.Sources, protocol.JobSource{Report: volume.GetReport(stored)})
	}
	require.False(t, planner.MayPeerHoldAny(volume, peer, missing))
}

func TestManifestWithADeletedPartFailsTheAuditUntilItIsDeletedOrGivenUp(t *testing.T) {
	s := newSite(t, 2, true)
	s.machine.MustApply(state.AddIncompleteManifests{Volume: s.id, Manifests: metadata.NewNeedleSet(roaring.BitmapOf(1, 2))})
	s.input.Tombstones.Add(1)
	s.requireJobs()
	require.Contains(t, s.decideNext().UnderReplicatedVolume.Reason, "1 of its objects have a deleted part")
	s.machine.MustApply(*planner.PlanLossAcceptance(s.input))
	s.requireJobs()
	require.Nil(t, s.decideNext().UnderReplicatedVolume)
}

func TestNeedleBelowTheMinimumLengthIsNeverDismissed(t *testing.T) {
	tail := metadata.NewNeedleSet(roaring.BitmapOf(7, 8))
	volume := &state.Volume{VolumeSyncRecord: metadata.VolumeSyncRecord{Sealed: true, FinalLength: 9, MinLength: 8}, SuspectedTail: tail}
	peer := protocol.DescribeVolumeResponse{Sources: []protocol.JobSource{{Report: metadata.ShardReport{End: 9, Omitted: tail}}}}
	require.Equal(t, []uint32{8}, planner.PlanTailDismissal(volume, peer).Unacknowledged.ToBitmap().ToArray())
}

// HasSoleReplicaOn ignores a volume that has a stripe, which is safe only while no read reaches such a replica.
func TestReplicaWithANeedleThatItsStripeOmitsIsOnlyASourceOfTheRepair(t *testing.T) {
	s := newSite(t, 8, true)
	replica := s.getVolume().GetReport(s.getVolume().Shards[0])
	s.editDisk(replica.Disk, func(disk *planner.Disk) { disk.Draining = true })
	s.advanceTime(7 * day)
	s.runUntilStable()
	fragments := s.detachShards()
	for index := range fragments {
		fragments[index].IsUnverified = false
		if fragments[index].Info.Fragment == 0 {
			fragments[index].Omitted = metadata.NewNeedleSet(roaring.BitmapOf(7))
		}
	}
	s.attachShards(append(fragments, replica))
	for s.decideNext().Revise != nil {
		s.takeStep()
	}
	volume := s.getVolume()
	require.EqualValues(t, 1, volume.MissingCount)
	require.Len(t, volume.Shards, cluster.NarrowFragments+1)
	require.NotNil(t, volume.GetRoute().Stripe)
	require.NotContains(t, volume.GetRoute().Disks, replica.Disk)
}
