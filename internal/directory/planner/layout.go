package planner

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/audit"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// layout divides a volume's shards into those that provide its redundancy and the rest.
type layout struct {
	*Input
	// stripe is nil for a replicated volume.
	stripe                      *cluster.Stripe
	nominalCount, requiredCount int
	// kept holds complete shards that are not lost, on distinct machines, at most one for each fragment and shard ID.
	kept, surplus []state.Shard
	// isEmpty is set if the volume has no live needle and no trash, so that all its shards are surplus.
	isEmpty bool
	// missing has the live needles that a kept shard omits.
	missing metadata.NeedleSet
	// purgeable is Input.ListPurgeable.
	purgeable *roaring.Bitmap
}

func newLayout(input *Input) *layout {
	l := &layout{Input: input, stripe: input.Volume.FindStripe(), nominalCount: cluster.ReplicasPerSite, requiredCount: 1, purgeable: input.ListPurgeable()}
	if l.stripe != nil {
		l.nominalCount, l.requiredCount = l.stripe.CountFragments(), l.stripe.GetWidth()
	}
	if volume := input.Volume; volume.Sealed && (volume.Empty || countBelow(l.purgeable, volume.FinalLength) == uint64(volume.FinalLength)) {
		l.isEmpty, l.nominalCount = true, 0
	}
	for _, stored := range slices.SortedStableFunc(slices.Values(input.Volume.Shards), l.compareShards) {
		if l.isUsable(stored) && len(l.kept) < l.nominalCount && !slices.ContainsFunc(l.kept, func(other state.Shard) bool {
			return other.ID == stored.ID || l.Disks[other.Disk].Machine == l.Disks[stored.Disk].Machine || l.stripe != nil && other.Fragment == stored.Fragment
		}) {
			l.kept = append(l.kept, stored)
		} else {
			l.surplus = append(l.surplus, stored)
		}
	}
	l.missing = l.listMissingNeedles(l.kept...)
	return l
}

func (l *layout) isFull() bool { return len(l.kept) == l.nominalCount }

func (l *layout) isReachable() bool {
	return !slices.ContainsFunc(l.kept, func(stored state.Shard) bool { return !isAvailable(l.Disks[stored.Disk]) })
}

func (l *layout) isUsable(stored state.Shard) bool {
	return stored.IsInLayout(l.stripe) && stored.IsCompleteTo(l.Volume.FinalLength) && l.Disks[stored.Disk].Availability != Lost
}

// compareShards sorts the shards that are most worth keeping first.
func (l *layout) compareShards(left, right state.Shard) int {
	leftDisk, rightDisk := l.Disks[left.Disk], l.Disks[right.Disk]
	return cmp.Or(
		cmp.Compare(l.countMissingNeedles(left), l.countMissingNeedles(right)),
		cmp.Compare(leftDisk.Availability, rightDisk.Availability),
		compareFlags(leftDisk.Draining, rightDisk.Draining),
		compareFlags(left.Retired, right.Retired),
		// Otherwise the order of the stores' reports would decide. Only the first two are on partners.
		compareFlags(l.Volume.Volume.IsThirdReplica(left.ID), l.Volume.Volume.IsThirdReplica(right.ID)),
		compareFlags(left.Open, right.Open),
		cmp.Compare(right.Generation, left.Generation),
	)
}

func compareFlags(left, right bool) int {
	switch {
	case left == right:
		return 0
	case left:
		return 1
	}
	return -1
}

// countShards returns how many machines hold a usable replica, or how many distinct fragments are usable, on the
// disks that pass the filter.
func (l *layout) countShards(filter func(Disk) bool) int {
	machines, fragments := map[string]bool{}, map[uint8]bool{}
	for _, stored := range l.Volume.Shards {
		if disk := l.Disks[stored.Disk]; l.isUsable(stored) && filter(disk) {
			machines[disk.Machine], fragments[stored.Fragment] = true, true
		}
	}
	if l.stripe != nil {
		return len(fragments)
	}
	return len(machines)
}

// isSupersededFragment reports whether stored is a fragment of an earlier generation than the layout's stripe.
func (l *layout) isSupersededFragment(stored state.Shard) bool {
	return l.stripe != nil && stored.Stripe != nil && !stored.IsInLayout(l.stripe) && len(l.kept) > 0 && stored.Generation < l.kept[0].Generation
}

// hasMoreSparesThanKept reports whether stripe may survive more losses than the kept fragments. A damaged fragment
// counts, because most of it still decodes. So does a lost one that may return, if the kept ones have no redundancy.
func (l *layout) hasMoreSparesThanKept(stripe *cluster.Stripe) bool {
	fragments := map[uint8]bool{}
	for _, stored := range l.Volume.Shards {
		disk := l.Disks[stored.Disk]
		if stored.IsInLayout(stripe) && (disk.Availability != Lost || len(l.kept) <= l.requiredCount && !disk.IsAbandoned) {
			fragments[stored.Fragment] = true
		}
	}
	return len(fragments)-stripe.GetWidth() > len(l.kept)-l.requiredCount
}

func (l *layout) listDataFragments() []state.Shard {
	return l.filterKept(func(stored state.Shard) bool { return stored.Stripe != nil && !stored.IsParity() })
}

func (l *layout) hasAllDataFragments() bool { return len(l.listDataFragments()) == l.getWidth() }

// getWidth returns that of the volume's stripe, or else that of its first one.
func (l *layout) getWidth() int {
	if l.stripe == nil {
		return cluster.NarrowWidth
	}
	return l.stripe.GetWidth()
}

func isAvailable(disk Disk) bool { return disk.Availability == Available }

func (l *layout) describeUnderReplication() *protocol.UnderReplicatedVolume {
	return audit.AssessVolume(l.Volume, func(stored state.Shard) audit.Evidence {
		disk := l.Disks[stored.Disk]
		problems := [...]string{Unreachable: "is unreachable", Lost: "is lost"}
		return audit.Evidence{Node: disk.Node, Machine: disk.Machine, Problem: problems[disk.Availability]}
	})
}

// isSettled reports whether every kept shard is known to exist in full right now.
func (l *layout) isSettled() bool {
	return !slices.ContainsFunc(l.kept, func(stored state.Shard) bool { return stored.Open || !l.Disks[stored.Disk].IsSettled })
}

// getSizeBytes estimates the size of one replica.
func (l *layout) getSizeBytes() (sizeBytes int64) {
	for _, stored := range l.Volume.Shards {
		if l.isSupersededFragment(stored) {
			continue
		}
		if stored.Stripe != nil {
			stored.SizeBytes *= int64(stored.Stripe.GetWidth())
		}
		sizeBytes = max(sizeBytes, stored.SizeBytes)
	}
	return cmp.Or(sizeBytes, l.Resync.SizeBytes)
}
