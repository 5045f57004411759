package planner

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/needle"
)

// measurementTolerance is the share of a volume's bytes that may have become garbage without a new measurement.
const measurementTolerance = 0.01

// trashChecksPerRetention is how often a volume is examined for trash that has become garbage.
const trashChecksPerRetention = 16

// GetRetention limits TrashRetention to what leaves time for the erasure.
func (p Policy) GetRetention() time.Duration { return min(p.TrashRetention, p.EraseDeadline/2) }

// getPurgeCycle leaves a tenth of the deadline for a job to be dispatched and run. Merged tombstones may stay trash for
// another half of the retention, and then at least a twentieth is left.
func (p Policy) getPurgeCycle() time.Duration {
	retention := p.GetRetention()
	margin := max(p.EraseDeadline/10, p.EraseDeadline/20+retention/2)
	return (p.EraseDeadline - retention - margin).Truncate(time.Second)
}

// getLatePurgeDelay is a third of the margin of getPurgeCycle.
func (p Policy) getLatePurgeDelay() time.Duration { return p.EraseDeadline / 30 }

// PurgesTrash reports whether an administrator has ended the retention of the volume's trash.
func (i *Input) PurgesTrash() bool { return i.ForceCompact && !i.KeepsTrash }

// listCompactable returns the deleted needles that a requested compaction drops.
func (l *layout) listCompactable() *roaring.Bitmap {
	if l.KeepsTrash {
		return l.purgeable
	}
	return l.Tombstones
}

// GetTrashSinceUnix returns the time from which deletes belong in Input.Trash.
func (i *Input) GetTrashSinceUnix() int64 {
	if i.PurgesTrash() || i.Policy.GetRetention() == 0 {
		return math.MaxInt64
	}
	return i.Now.Add(i.ClockCorrection - i.Policy.GetRetention()).Unix()
}

// HasTrash reports whether Trash has an element.
func (i *Input) HasTrash() bool { return i.Trash != nil && !i.Trash.IsEmpty() }

// ListPurgeable returns the deleted needles that a job drops. The result is read-only.
func (i *Input) ListPurgeable() *roaring.Bitmap {
	if !i.HasTrash() {
		return i.Tombstones
	}
	return roaring.AndNot(i.Tombstones, i.Trash)
}

// GetPurgeTime returns when to start erasing a volume's deleted needles, or zero if it has none. Each volume has a fixed
// phase in the cycle, so a burst of deletes causes an even rate of rewrites.
func (p Policy) GetPurgeTime(volume *state.Volume) time.Time {
	if volume.GarbageSinceUnix == 0 {
		return time.Time{}
	}
	// Like the stored time, the result is in whole seconds, so a job never starts before its own phase.
	since, cycle := time.Unix(volume.GarbageSinceUnix, 0).Add(p.GetRetention()), p.getPurgeCycle()
	// Fibonacci hashing spaces consecutive IDs evenly.
	phase, _ := bits.Mul64(uint64(volume.Volume.ID)*0x9e3779b97f4a7c15, uint64(cycle))
	offset := time.Duration(phase).Truncate(time.Second)
	return since.Add(-offset).Truncate(cycle).Add(cycle).Add(offset)
}

// getPurgeTime converts Policy.GetPurgeTime to the clock of Now. The trash that a job keeps is dated by the corrected one.
func (i *Input) getPurgeTime() time.Time {
	purgeAt := i.Policy.GetPurgeTime(i.Volume)
	if purgeAt.IsZero() {
		return purgeAt
	}
	return purgeAt.Add(-min(i.ClockCorrection, 0))
}

// ListGarbage returns the needles that a rewrite drops.
func ListGarbage(volume *state.Volume, tombstones *roaring.Bitmap) *roaring.Bitmap {
	garbage := tombstones.Clone()
	if volume.IsExact {
		garbage.AddRange(uint64(volume.FinalLength), cluster.MaxNeedleCount)
	}
	return garbage
}

// countShardGarbage returns how many needles of ListGarbage a shard stores.
func (l *layout) countShardGarbage(stored state.Shard, deleted *roaring.Bitmap) int64 {
	start, end := stored.GetRange()
	storedCount := int64(end-start) - int64(stored.DroppedCount)
	if l.Volume.IsExact {
		end = max(start, min(end, l.Volume.FinalLength))
	}
	absent := deleted
	if !stored.Omitted.IsZero() {
		absent = roaring.Or(absent, stored.Omitted.ToBitmap())
	}
	liveCount := int64(end-start) - int64(countBelow(absent, end)-countBelow(absent, start))
	return max(storedCount-liveCount, 0)
}

// countGarbage counts the garbage needles in all fragments, or in the replica that has most.
func (l *layout) countGarbage(shards []state.Shard, deleted *roaring.Bitmap) (count int64) {
	for _, stored := range shards {
		if stored.Stripe != nil {
			count += l.countShardGarbage(stored, deleted)
		} else {
			count = max(count, l.countShardGarbage(stored, deleted))
		}
	}
	return count
}

// CountUnpurgedDeletes returns how many deleted needles the shards that are not retired may hold.
func CountUnpurgedDeletes(input *Input) int64 {
	active := slices.DeleteFunc(slices.Clone(input.Volume.Shards), func(stored state.Shard) bool { return stored.Retired })
	if slices.ContainsFunc(active, func(stored state.Shard) bool { return stored.Open }) {
		return int64(input.Tombstones.GetCardinality())
	}
	return (&layout{Input: input}).countUnpurged(active, input.Tombstones)
}

// findParityForLostData returns a kept parity fragment if a data fragment is lost. It has the indexes of all.
func (l *layout) findParityForLostData() (_ state.Shard, isFound bool) {
	index := slices.IndexFunc(l.kept, state.Shard.IsParity)
	if index < 0 || l.hasAllDataFragments() {
		return state.Shard{}, false
	}
	return l.kept[index], true
}

// countKeptGarbage returns how many needles a rewrite of the kept shards drops, including those that only parity encodes.
func (l *layout) countKeptGarbage() int64 {
	if parity, isFound := l.findParityForLostData(); isFound {
		return l.countEncodedGarbage(parity, l.purgeable)
	}
	return l.countGarbage(l.kept, l.purgeable)
}

// countEncodedGarbage is countShardGarbage, but also covers parity, which encodes the needles of all data fragments.
func (l *layout) countEncodedGarbage(stored state.Shard, deleted *roaring.Bitmap) int64 {
	if stored.IsParity() {
		stored.Stripe, stored.End = nil, stored.GetVolumeLength()
	}
	return l.countShardGarbage(stored, deleted)
}

// getMeasurement returns what is known about the bytes of the kept shards.
func (l *layout) getMeasurement() metadata.GarbageMeasurement {
	// A greater count is that of a replica which a repair or move has replaced.
	if measured := l.Volume.Garbage; measured.GarbageCount > 0 && measured.GarbageCount <= l.countKeptGarbage() {
		return measured
	}
	return metadata.GarbageMeasurement{TotalBytes: l.getSizeBytes(), MaxRecordBytes: needle.MaxContentLength}
}

func (l *layout) isWorthCompacting(garbageBytes, totalBytes int64) bool {
	return garbageBytes > 0 && float64(garbageBytes)/float64(max(totalBytes, 1)) >= l.Policy.CompactGarbageShare
}

// listShardsToMeasure returns the data fragments or the replica with most garbage, once the deletes since the last
// measurement may have made a compaction worthwhile. The directory knows no needle's size. A stripe that has lost
// a data fragment is measured at a parity fragment.
func (l *layout) listShardsToMeasure() []state.Shard {
	measured, garbageCount := l.getMeasurement(), l.countKeptGarbage()
	parity, hasLostData := l.findParityForLostData()
	maxNewBytes := (garbageCount - measured.GarbageCount) * measured.MaxRecordBytes
	switch {
	case len(l.kept) < l.requiredCount || !l.isSettled() || float64(maxNewBytes) < max(measurementTolerance*float64(measured.TotalBytes), 1) ||
		!l.isWorthCompacting(measured.GarbageBytes+maxNewBytes, measured.TotalBytes):
		return nil
	case hasLostData:
		return []state.Shard{parity}
	case l.stripe != nil:
		return l.listDataFragments()
	}
	return l.filterKept(func(stored state.Shard) bool { return l.countShardGarbage(stored, l.purgeable) == garbageCount })[:1]
}
