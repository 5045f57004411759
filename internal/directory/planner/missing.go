package planner

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// listMissingNeedles returns the live needles for which the jobs that built the shards found no source.
func (l *layout) listMissingNeedles(shards ...state.Shard) metadata.NeedleSet {
	var omitted metadata.NeedleSet
	for _, stored := range shards {
		omitted = omitted.Union(stored.Omitted)
	}
	if omitted.IsZero() {
		return omitted
	}
	missing := roaring.AndNot(omitted.ToBitmap(), l.Tombstones)
	missing.RemoveRange(uint64(l.Volume.FinalLength), cluster.MaxNeedleCount)
	return metadata.NewNeedleSet(missing)
}

func (l *layout) countMissingNeedles(stored state.Shard) uint64 {
	if stored.Omitted.IsZero() {
		return 0
	}
	return l.listMissingNeedles(stored).ToBitmap().GetCardinality()
}

// countAlarmedNeedles counts the shards' missing needles, except those whose loss is accepted and those that seem never to
// have been acknowledged. The latter do count while a recorded shard may hold them.
func (l *layout) countAlarmedNeedles(shards []state.Shard) uint32 {
	missing := l.listMissingNeedles(shards...)
	if missing.IsZero() {
		return 0
	}
	alarmed := roaring.AndNot(missing.ToBitmap(), l.Volume.AcceptedLoss.ToBitmap())
	if !l.Volume.IsExact {
		unacknowledged := l.Volume.Unacknowledged.ToBitmap()
		for _, stored := range l.Volume.Shards {
			unacknowledged.AndNot(listRecordedNeedles(l.Volume, stored))
		}
		alarmed.AndNot(unacknowledged)
	}
	return uint32(alarmed.GetCardinality())
}

// countIncompleteManifests omits those that are deleted or expired, or whose loss is accepted.
func (l *layout) countIncompleteManifests() uint32 {
	if l.Volume.IncompleteManifests.IsZero() {
		return 0
	}
	manifests := roaring.AndNot(l.Volume.IncompleteManifests.ToBitmap(), roaring.Or(l.Tombstones, l.Volume.AcceptedLoss.ToBitmap()))
	return uint32(countBelow(manifests, l.Volume.FinalLength))
}

// listRestoredNeedles returns the needles that were given up or dismissed, and now have their full redundancy.
func (l *layout) listRestoredNeedles() metadata.NeedleSet {
	lost := l.Volume.AcceptedLoss.Union(l.Volume.Unacknowledged).Union(l.Volume.SuspectedTail)
	if lost.IsZero() || l.isEmpty || !l.isFull() || !l.isSettled() {
		return metadata.NeedleSet{}
	}
	restored := roaring.And(lost.ToBitmap(), newRange(0, l.Volume.FinalLength))
	restored.AndNot(roaring.Or(l.missing.Union(l.Volume.IncompleteManifests).ToBitmap(), l.Tombstones))
	return metadata.NewNeedleSet(restored)
}

// listRecordedNeedles returns the needles that a shard may hold, according to its record.
func listRecordedNeedles(volume *state.Volume, stored state.Shard) *roaring.Bitmap {
	if stored.HasUnreadTail {
		return newRange(0, volume.FinalLength)
	}
	needles := roaring.AndNot(newRange(stored.GetRange()), stored.Omitted.ToBitmap())
	if stored.Stripe != nil {
		needles.Or(listDecodableNeedles(volume, *stored.Stripe, stored.Fragment))
	}
	return needles
}

// HasSoleReplicaOn reports whether the replicas on disks have a live needle that all other confirmed replicas omit.
func HasSoleReplicaOn(volume *state.Volume, tombstones *roaring.Bitmap, disks []cluster.DiskID, isConfirmed func(cluster.VolumeID, state.Shard) bool) bool {
	held, heldElsewhere := roaring.New(), roaring.New()
	for _, stored := range volume.Shards {
		switch {
		case stored.Stripe != nil || !volume.IsComplete(stored):
		case slices.Contains(disks, stored.Disk):
			held.Or(listRecordedNeedles(volume, stored))
		case isConfirmed(volume.Volume.ID, stored):
			heldElsewhere.Or(listRecordedNeedles(volume, stored))
		}
	}
	held.AndNot(roaring.Or(heldElsewhere, tombstones))
	return volume.FindStripe() == nil && countBelow(held, volume.FinalLength) > 0
}

// PlanTailDismissal returns the command that ends the alarm for needles that seem never to have been acknowledged, or
// nil. A short write replica may only have been rolled back, so a job of the other site must have missed them too, and
// no shard in either site's record may hold them.
func PlanTailDismissal(volume *state.Volume, peer protocol.DescribeVolumeResponse) *state.SealVolume {
	if volume.IsExact || volume.SuspectedTail.IsZero() || peer.HasDetachedShard {
		return nil
	}
	peerRecord, omitted := &state.Volume{VolumeSyncRecord: volume.VolumeSyncRecord}, metadata.NeedleSet{}
	for _, source := range peer.Sources {
		peerRecord.RecordShard(source.Report)
		omitted = omitted.Union(source.Report.Omitted)
	}
	tail := roaring.And(volume.SuspectedTail.ToBitmap(), omitted.ToBitmap())
	tail.RemoveRange(0, uint64(volume.MinLength))
	for _, record := range []*state.Volume{volume, peerRecord} {
		for _, stored := range record.Shards {
			tail.AndNot(listRecordedNeedles(record, stored))
		}
	}
	if tail.AndNot(volume.Unacknowledged.ToBitmap()); tail.IsEmpty() {
		return nil
	}
	return &state.SealVolume{Volume: volume.Volume.ID, FinalLength: new(volume.FinalLength), Unanswered: volume.Unanswered, Unacknowledged: metadata.NewNeedleSet(tail)}
}

// MayPeerHoldAny reports whether the other site records undamaged shards that hold or decode one of the needles below the volume's length.
// An open volume has no length yet, so any such shard counts.
func MayPeerHoldAny(volume *state.Volume, peer protocol.DescribeVolumeResponse, needles metadata.NeedleSet) bool {
	return slices.ContainsFunc(peer.Sources, func(source protocol.JobSource) bool {
		report := source.Report
		if report.Damaged {
			return false
		}
		if report.Info.Form == cluster.ParityFragment {
			decodable := listPeerDecodableNeedles(peer, report.Info.Stripe)
			decodable.AndNot(volume.IncompleteManifests.ToBitmap())
			return decodable.Intersects(needles.ToBitmap())
		}
		if !volume.Sealed {
			return report.Open || report.End > 0
		}
		if report.Open {
			report.End = volume.FinalLength
		}
		held := newRange(report.Info.Stripe.Bounds[report.Info.Fragment], min(report.End, volume.FinalLength))
		held.AndNot(report.Omitted.Union(volume.IncompleteManifests).ToBitmap())
		return held.Intersects(needles.ToBitmap())
	})
}

// listPeerDecodableNeedles returns the needles of stripe that none of its fragments omits, if enough of those are undamaged.
func listPeerDecodableNeedles(peer protocol.DescribeVolumeResponse, stripe cluster.Stripe) *roaring.Bitmap {
	needles, intactFragments := newRange(0, stripe.GetLength()), roaring.New()
	for _, source := range peer.Sources {
		if report := source.Report; report.Info.Stripe.ID == stripe.ID {
			if needles.AndNot(report.Omitted.ToBitmap()); !report.Damaged {
				intactFragments.Add(uint32(report.Info.Fragment))
			}
		}
	}
	if intactFragments.GetCardinality() < uint64(stripe.GetWidth()) {
		needles.Clear()
	}
	return needles
}

// PlanLossAcceptance returns the command that gives up a volume's missing needles, and any beyond its length. It seals
// a volume that has no shard left at length 0. It returns nil for any other open volume.
func PlanLossAcceptance(input Input) *state.SealVolume {
	volume := input.Volume
	for _, stored := range volume.Shards {
		if !volume.Sealed && !input.Disks[stored.Disk].IsAbandoned {
			return nil
		}
	}
	accepted := newLayout(&input).missing.Union(volume.IncompleteManifests)
	if !volume.IsExact {
		accepted = accepted.Union(metadata.NewNeedleSet(newRange(volume.FinalLength, cluster.MaxNeedleCount)))
	}
	return &state.SealVolume{Volume: volume.Volume.ID, FinalLength: new(volume.FinalLength), AcceptedLoss: accepted}
}
