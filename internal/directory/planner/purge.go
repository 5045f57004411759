package planner

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
)

// Purge proposes to replace deleted needles by blank records in place.
//
// A shard of Data may lose a needle only after every shard of Parity has. erasure.PurgedStripe explains why.
type Purge struct {
	Parity, Data []state.Shard
	// IsFull selects all garbage. Otherwise only the needles with an erase mark are purged.
	IsFull   bool
	Priority metadata.JobPriority
	// YieldsUntil is until when the purge may wait for the end of a peak, or zero.
	YieldsUntil time.Time
}

// ListMarkedNeedles returns the garbage that has an erase mark.
func (i *Input) ListMarkedNeedles() *roaring.Bitmap {
	marked := state.ListEraseMarks(i.Tombstones)
	if !marked.IsEmpty() {
		marked.And(i.ListNeedlesToPurge(&Purge{IsFull: true}))
	}
	return marked
}

func (i *Input) countMarkedNeedles() uint32 { return uint32(i.ListMarkedNeedles().GetCardinality()) }

// ListNeedlesToPurge returns the needles of a purge.
func (i *Input) ListNeedlesToPurge(purge *Purge) *roaring.Bitmap {
	switch {
	case !purge.IsFull:
		return i.ListMarkedNeedles()
	case slices.ContainsFunc(i.Volume.Shards, i.Volume.HasUnrecordedTail): // its headers have yet to be read
		return i.ListPurgeable().Clone()
	}
	return ListGarbage(i.Volume, i.ListPurgeable())
}

// NewPurgeRecord returns the command that ends a purge, without its Shards.
func (i *Input) NewPurgeRecord(purge *Purge) state.RecordPurge {
	command := state.RecordPurge{Volume: i.Volume.Volume.ID, EraseMarkCount: i.countMarkedNeedles()}
	switch {
	case purge.IsFull && i.HasTrash():
		command.GarbageSinceUnix = max(i.GetTrashSinceUnix(), i.Volume.GarbageSinceUnix)
	case purge.IsFull:
		command.GarbageSinceUnix = i.Now.Unix()
	}
	return command
}

// countUnpurged is countGarbage without the blank records.
func (l *layout) countUnpurged(shards []state.Shard, deleted *roaring.Bitmap) int64 {
	shards = slices.Clone(shards)
	for index, stored := range shards {
		shards[index].DroppedCount += stored.Purged.Count
	}
	return l.countGarbage(shards, deleted)
}

func (l *layout) hasUnpurged(stored state.Shard, deleted *roaring.Bitmap) bool {
	return l.countEncodedGarbage(stored, deleted) > int64(stored.Purged.Count)
}

// hasPendingErasure reports whether one of shards has yet to purge some of the volume's markCount marked needles.
func (l *layout) hasPendingErasure(shards []state.Shard, markCount uint32) bool {
	return slices.ContainsFunc(shards, func(stored state.Shard) bool {
		return stored.EraseMarkCount != markCount && l.hasUnpurged(stored, l.Tombstones) // the dropped needles may include trash
	})
}

// hasFailedUrgentPurge reports whether an erasure or a repeated purge of one of shards is left to a job.
func (l *layout) hasFailedUrgentPurge(shards []state.Shard) bool {
	return l.CannotPatch && (l.hasPendingErasure(shards, l.countMarkedNeedles()) || slices.ContainsFunc(shards, l.Volume.NeedsRepeatedPurge))
}

// needsRewriteToPurge reports whether a due purge is left to a job.
func (l *layout) needsRewriteToPurge() bool {
	measured := l.getMeasurement()
	return l.PurgesOnlyByRewrite || l.CannotPatch || l.isWorthCompacting(measured.GarbageBytes, measured.TotalBytes) ||
		l.getPurgeUrgency() == UrgencyLatePurge && l.listPatchableShards() == nil
}

// isPatchable excludes a retired shard, which is about to be removed, and a damaged one, which is about to be replaced.
func (l *layout) isPatchable(stored state.Shard) bool {
	disk := l.Disks[stored.Disk]
	return !stored.Retired && !stored.Damaged && !stored.Open && isAvailable(disk) && disk.IsSettled && !disk.IsContested
}

// listPatchableShards returns the shards of the layout that can be purged now. It returns nil if that would leave a stripe
// that cannot survive another loss, whereas an absent parity fragment could have saved it.
func (l *layout) listPatchableShards() (shards []state.Shard) {
	var isPresent [cluster.WideFragments]bool
	presentCount := 0
	for _, stored := range l.Volume.Shards {
		if !stored.IsInLayout(l.stripe) || !l.isPatchable(stored) {
			continue
		}
		if shards = append(shards, stored); !isPresent[stored.Fragment] {
			isPresent[stored.Fragment] = true
			presentCount++
		}
	}
	if presentCount <= l.getWidth() && slices.ContainsFunc(l.Volume.Shards, func(stored state.Shard) bool {
		return stored.IsInLayout(l.stripe) && stored.IsParity() && !isPresent[stored.Fragment] && !l.Disks[stored.Disk].IsAbandoned
	}) {
		return nil
	}
	return shards
}

// planPurge returns the purge in place that is due, or else when one may be.
func (l *layout) planPurge() (*Purge, time.Time) {
	if l.PurgesOnlyByRewrite || l.isEmpty || l.Tombstones.IsEmpty() && l.Volume.GarbageSinceUnix == 0 && !slices.ContainsFunc(l.Volume.Shards, l.Volume.NeedsRepeatedPurge) {
		return nil, time.Time{}
	}
	if !l.isFull() && l.Now.Before(l.RepairsHeldUntil) { // parity may be unreported
		return nil, l.RepairsHeldUntil
	}
	shards := l.listPatchableShards()
	// Before a resync, parity reads its inputs over the link, outside the budget. Unrecorded parity may yet arrive on a reused disk.
	if l.needsResync() && (l.getPurgeUrgency() != UrgencyLatePurge || !l.hasAllParity(shards)) {
		return nil, time.Time{}
	}
	purge, recheckAt := l.planShardPurge(shards)
	// Replicas stay beside a degraded stripe. Their purge is separate, because parity reports none of the needles that the stripe dropped.
	replicas := slices.DeleteFunc(slices.Clone(l.surplus), func(stored state.Shard) bool { return stored.Stripe != nil || !l.isPatchable(stored) })
	if purge != nil || l.stripe == nil || len(replicas) == 0 {
		return purge, recheckAt
	}
	purge, replicaRecheckAt := l.planShardPurge(replicas)
	return purge, GetEarliest(recheckAt, replicaRecheckAt)
}

// planShardPurge is planPurge for shards, which are replicas or the fragments of one stripe.
func (l *layout) planShardPurge(shards []state.Shard) (*Purge, time.Time) {
	dueAt, recheckAt := l.getPurgeTime(), time.Time{}
	// A rewrite, a repair or a restart may be under way.
	if !dueAt.IsZero() && (l.needsRewriteToPurge() || l.stripe != nil && len(shards) < l.nominalCount) {
		dueAt = dueAt.Add(l.Policy.getLatePurgeDelay())
	}
	isDue := !dueAt.IsZero() && !l.Now.Before(dueAt)
	if !isDue {
		recheckAt = dueAt
	}
	markCount := l.countMarkedNeedles()
	unpurged := slices.DeleteFunc(slices.Clone(shards), func(stored state.Shard) bool { return !l.hasUnpurged(stored, l.purgeable) })
	isRequested := l.hasPendingErasure(shards, markCount)
	isRepeated := slices.ContainsFunc(shards, l.Volume.NeedsRepeatedPurge)
	purge := &Purge{IsFull: isRepeated || isDue && len(unpurged) > 0, Priority: metadata.PriorityRewrite}
	if !purge.IsFull && !isRequested {
		if (isDue || markCount > 0 || slices.ContainsFunc(l.kept, l.Volume.NeedsRepeatedPurge)) && slices.ContainsFunc(l.kept, l.isSettling) {
			recheckAt = GetEarliest(recheckAt, l.Now.Add(recheckDelay))
		}
		return nil, recheckAt
	}
	if isRepeated || isRequested || l.getPurgeUrgency() == UrgencyLatePurge {
		purge.Priority = metadata.PriorityRepair
	} else {
		purge.YieldsUntil = l.getLatePurgeTime()
	}
	for _, stored := range shards {
		if stored.IsParity() {
			purge.Parity = append(purge.Parity, stored)
		} else {
			purge.Data = append(purge.Data, stored)
		}
	}
	return purge, recheckAt
}

func (l *layout) hasAllParity(shards []state.Shard) bool {
	for fragment := l.getWidth(); fragment < l.getWidth()+cluster.ParityFragments; fragment++ {
		if !slices.ContainsFunc(shards, func(stored state.Shard) bool { return int(stored.Fragment) == fragment }) {
			return false
		}
	}
	return true
}

func (l *layout) isSettling(stored state.Shard) bool {
	disk := l.Disks[stored.Disk]
	return isAvailable(disk) && !disk.IsSettled
}

// hasStaleParity reports whether the inspections of a stripe's fragments, all of which have a report, contradict each other.
func hasStaleParity(fragments []state.Shard, inspections Inspections) bool {
	inspected := state.Volume{Shards: slices.Clone(fragments)}
	for index, stored := range fragments {
		inspected.Shards[index].Purged = inspections[stored.GetKey()].Report.Purged
	}
	return slices.ContainsFunc(inspected.Shards, inspected.IsStaleParity)
}
