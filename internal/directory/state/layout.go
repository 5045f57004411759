package state

import (
	"math/bits"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
)

// Class is a volume's stage of life in one site. The values index Meta.VolumeCounts.
type Class uint8

// The classes.
const (
	Unsealed Class = iota
	Replicated
	Striped
	Empty
	ClassCount
)

func (c Class) String() string { return [...]string{"unsealed", "replicated", "striped", "empty"}[c] }

// GetClass returns the volume's class.
func (v *Volume) GetClass() Class {
	switch {
	case !v.Sealed:
		return Unsealed
	case v.Empty:
		return Empty
	case v.FindStripe() != nil:
		return Striped
	}
	return Replicated
}

// countVolume adds a volume if sign is 1, and removes it if sign is -1.
func (m *Meta) countVolume(volume *Volume, sign int64) {
	class := volume.GetClass()
	if m.VolumeCounts[class] += sign; class == Striped && volume.FindStripe().GetWidth() > cluster.NarrowWidth {
		m.WideCount += sign
	}
}

// IsComplete reports whether a shard counts for the volume's redundancy. It may omit missing needles.
func (v *Volume) IsComplete(stored Shard) bool {
	return !stored.Retired && stored.IsCompleteTo(v.FinalLength)
}

// MayLag reports whether a shard is one of three write replicas, and is not known to have every acknowledged needle. Of
// such shards, at most one lacks any.
func (v *Volume) MayLag(stored Shard) bool {
	isStored := func(replica cluster.WriteReplica) bool { return replica.Shard == stored.ID }
	for site := range cluster.Site(2) {
		if (stored.Open || !v.Sealed) && v.Volume.GetReadQuorum(site) > 1 && slices.ContainsFunc(v.Volume.ListWriteReplicas(site), isStored) {
			return true
		}
	}
	return false
}

// IsCompleteTo reports whether a shard is undamaged and covers its part of a volume of the given length.
func (s Shard) IsCompleteTo(length cluster.Sequence) bool {
	return !s.Damaged && (s.Open || s.GetVolumeLength() >= length)
}

// GetVolumeLength returns the length of the replica, or of the fragment's stripe.
func (s Shard) GetVolumeLength() cluster.Sequence {
	if s.Stripe != nil {
		return s.Stripe.GetLength()
	}
	return s.End
}

// IsParity reports whether the shard is a parity fragment.
func (s Shard) IsParity() bool { return s.Stripe != nil && int(s.Fragment) >= s.Stripe.GetWidth() }

// GetRange returns the sequence numbers that the shard stores as records. The range of a parity fragment is empty.
func (s Shard) GetRange() (start, end cluster.Sequence) {
	switch {
	case s.Stripe == nil:
		return 0, s.End
	case !s.IsParity():
		return s.Stripe.Bounds[s.Fragment], s.Stripe.Bounds[s.Fragment+1]
	}
	return 0, 0
}

// MayBeLonger reports whether a silent write replica or an unreadable file may hold acknowledged needles beyond the
// volume's provisional length.
func (v *Volume) MayBeLonger() bool {
	hasUnreadTail := slices.ContainsFunc(v.Shards, func(stored Shard) bool { return stored.HasUnreadTail })
	return v.Sealed && !v.IsExact && (v.Unanswered != 0 || hasUnreadTail && !v.AcceptedLoss.ToBitmap().Contains(uint32(v.FinalLength)))
}

// IsBlank reports whether no content of the shard is known. Its file may not exist, or may not open.
func (s Shard) IsBlank() bool { return !s.Open && s.Stripe == nil && s.End == 0 && s.SizeBytes == 0 }

// FindStripe returns the stripe that serves the volume, or nil if replicas do. A layout that covers the
// volume's length wins, and then the later generation.
func (v *Volume) FindStripe() *cluster.Stripe {
	var best *Shard
	bestIsComplete := false
	for index := range v.Shards {
		candidate := &v.Shards[index]
		isComplete := candidate.IsCompleteTo(v.FinalLength)
		if candidate.Stripe != nil {
			isComplete = v.countFragments(candidate.Stripe.ID) >= candidate.Stripe.GetWidth()
		}
		if best == nil || isComplete && !bestIsComplete || isComplete == bestIsComplete && candidate.Generation > best.Generation {
			best, bestIsComplete = candidate, isComplete
		}
	}
	if best == nil || v.Empty {
		return nil
	}
	return best.Stripe
}

// countFragments returns the number of distinct complete fragments of a stripe.
func (v *Volume) countFragments(stripe cluster.JobID) int {
	var present uint
	for _, stored := range v.Shards {
		if stored.Stripe != nil && stored.Stripe.ID == stripe && stored.IsCompleteTo(v.FinalLength) {
			present |= 1 << stored.Fragment
		}
	}
	return bits.OnesCount(present)
}

// IsInLayout reports whether a shard belongs to stripe or, if that is nil, is a replica.
func (s Shard) IsInLayout(stripe *cluster.Stripe) bool {
	if stripe == nil || s.Stripe == nil {
		return stripe == nil && s.Stripe == nil
	}
	return s.Stripe.ID == stripe.ID
}

// GetRoute returns the volume's route. Complete shards take precedence, but the others still hold most needles.
func (v *Volume) GetRoute() cluster.Route {
	route := cluster.Route{Volume: v.Volume.ID, Stripe: v.FindStripe()}
	if route.Stripe != nil {
		route.Disks = make([]cluster.DiskID, route.Stripe.CountFragments())
	}
	for _, isComplete := range []bool{true, false} {
		for _, stored := range v.Shards {
			switch {
			case stored.Retired || !stored.IsInLayout(route.Stripe) || v.IsComplete(stored) != isComplete:
			case route.Stripe == nil && !slices.Contains(route.Disks, stored.Disk):
				route.Disks = append(route.Disks, stored.Disk)
			case route.Stripe != nil && route.Disks[stored.Fragment] == 0:
				route.Disks[stored.Fragment] = stored.Disk
			}
		}
	}
	return route
}

// needsPendingWork reports whether the record alone shows that the leader has work to do or to watch.
func (v *Volume) needsPendingWork() bool {
	if v.HasUnverifiedTail() {
		return true
	}
	if !v.IsLengthConfirmed() || v.MissingCount > 0 || v.ViolatesRackSpread || v.SharesMachine || v.Job != nil ||
		slices.ContainsFunc(v.Shards, func(c Shard) bool { return c.Open || c.IsUnverified || !v.IsComplete(c) || v.NeedsRepeatedPurge(c) }) {
		return true
	}
	if v.Empty {
		return len(v.Shards) > 0
	}
	if stripe := v.FindStripe(); stripe != nil {
		return len(v.Shards) != stripe.CountFragments() || v.countFragments(stripe.ID) != stripe.CountFragments()
	}
	return len(v.Shards) != cluster.ReplicasPerSite || v.Shards[0].Stripe != nil || v.Shards[1].Stripe != nil
}
