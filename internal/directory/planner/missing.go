package planner

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
)

// listMissingNeedles returns the live needles for which the jobs that built the shards found no source.
func (l *layout) listMissingNeedles(shards ...state.Copy) rpc.NeedleSet {
	var omitted rpc.NeedleSet
	for _, stored := range shards {
		omitted = omitted.Union(stored.Omitted)
	}
	if omitted.IsZero() {
		return omitted
	}
	missing := roaring.AndNot(omitted.ToBitmap(), l.Tombstones)
	missing.RemoveRange(uint64(l.Volume.FinalLength), cluster.MaxNeedleCount)
	return rpc.NewNeedleSet(missing)
}

func (l *layout) countMissingNeedles(stored state.Copy) uint64 {
	if stored.Omitted.IsZero() {
		return 0
	}
	return l.listMissingNeedles(stored).ToBitmap().GetCardinality()
}

// countAlarmedNeedles counts the missing needles, except those whose loss is accepted and those that seem never to
// have been acknowledged. The latter do count while a recorded shard may hold them.
func (l *layout) countAlarmedNeedles() uint32 {
	if l.missing.IsZero() {
		return 0
	}
	alarmed := roaring.AndNot(l.missing.ToBitmap(), l.Volume.AcceptedLoss.ToBitmap())
	if !l.Volume.IsExact {
		unacknowledged := l.Volume.Unacknowledged.ToBitmap()
		for _, stored := range l.surplus {
			unacknowledged.AndNot(l.listRecordedNeedles(stored))
		}
		alarmed.AndNot(unacknowledged)
	}
	return uint32(alarmed.GetCardinality())
}

// listRecordedNeedles returns the needles that a shard may hold, according to its record.
func (l *layout) listRecordedNeedles(stored state.Copy) *roaring.Bitmap {
	needles := roaring.AndNot(newRange(stored.GetRange()), stored.Omitted.ToBitmap())
	if stored.Stripe != nil {
		needles.Or(listDecodableNeedles(l.Volume, *stored.Stripe, stored.Fragment))
	}
	return needles
}

// PlanLossAcceptance returns the command that gives up a volume's missing needles, and any beyond its length. It seals
// a volume that has no shard left at length 0. It returns nil for any other open volume.
func PlanLossAcceptance(input Input) *state.SealVolume {
	volume := input.Volume
	for _, stored := range volume.Copies {
		if !volume.Sealed && !input.Disks[stored.Disk].IsAbandoned {
			return nil
		}
	}
	accepted := newLayout(&input).missing
	if !volume.IsExact {
		accepted = accepted.Union(rpc.NewNeedleSet(newRange(volume.FinalLength, cluster.MaxNeedleCount)))
	}
	return &state.SealVolume{Volume: volume.Volume.ID, FinalLength: new(volume.FinalLength), AcceptedLoss: accepted}
}
