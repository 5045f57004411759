package planner

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
)

// maxClockSkew is how far a stored time may lie in the future before it is taken to come from a wrong clock.
const maxClockSkew = 5 * time.Second

// planRevision returns the command that brings the record up to date, or nil if it is.
func (l *layout) planRevision() *state.ReviseVolume {
	volume := l.Volume
	revision := state.ReviseVolume{Volume: volume.Volume.ID, Revision: volume.Revision, Empty: l.isEmpty}
	isRedundant := l.isFull() && l.isReachable() && l.countAlarmedNeedles(l.kept) == 0 && !slices.ContainsFunc(l.kept, volume.MayLag)
	var active, retired []state.Shard
	for _, stored := range volume.Shards {
		isRetired := volume.Sealed && !slices.Contains(l.kept, stored) && (isRedundant || l.isUselessToReaders(stored))
		switch {
		case l.isFull() && l.Disks[stored.Disk].IsAbandoned:
			revision.Forget = append(revision.Forget, stored.GetKey())
		case isRetired && !stored.Retired:
			revision.Retire = append(revision.Retire, stored.GetKey())
		case !isRetired && stored.Retired:
			revision.Adopt = append(revision.Adopt, stored.GetKey())
		}
		if isRetired {
			retired = append(retired, stored)
		} else {
			active = append(active, stored)
		}
	}
	// An audit may count any shard that is not retired, as soon as its disk returns.
	revision.MissingCount = l.countAlarmedNeedles(active) + l.countIncompleteManifests()
	latestUnix := l.Now.Add(maxClockSkew).Unix()
	revision.ClampsTimes = volume.SealedUnix > latestUnix || !volume.Sealed && volume.GetCreatedUnix() > latestUnix
	getGarbageTime := func(shards []state.Shard, sinceUnix int64) int64 {
		switch {
		case !l.mayHaveGarbage(shards):
			return 0
		case sinceUnix == 0 || sinceUnix > latestUnix:
			return l.Now.Unix()
		}
		return sinceUnix
	}
	revision.GarbageSinceUnix = getGarbageTime(active, volume.GarbageSinceUnix)
	if len(revision.Adopt) > 0 {
		revision.GarbageSinceUnix = getGarbageTime(active, volume.GetOldestGarbageUnix())
	}
	if l.ImportedGarbageUnix != 0 {
		revision.GarbageSinceUnix = min(revision.GarbageSinceUnix, l.ImportedGarbageUnix)
	}
	revision.RetiredGarbageSinceUnix = getGarbageTime(retired, volume.GetOldestGarbageUnix())
	revision.ViolatesRackSpread = volume.Sealed && l.violatesRackSpread()
	revision.Restored, revision.Drops = l.listRestoredNeedles(), volume.CanBeDropped() && !volume.IsDropped() && !l.KeepsRecord
	// Cluster version 1 recorded shards beyond the length. Any revision raises the length to theirs.
	isLonger := func(stored state.Shard) bool { return stored.GetVolumeLength() > volume.FinalLength }
	if revision.Drops || !revision.Restored.IsZero() || volume.Sealed && !volume.IsExact && slices.ContainsFunc(volume.Shards, isLonger) {
		return &revision
	}
	// Cluster version 4 did not record a shared machine. Any revision does.
	getMachine := func(disk cluster.DiskID) string { return l.Disks[disk].Machine }
	if !volume.SharesMachine && volume.HasShardsOnOneMachine(getMachine) {
		return &revision
	}
	if len(revision.Forget)+len(revision.Retire)+len(revision.Adopt) == 0 && !revision.ClampsTimes && revision.Empty == volume.Empty &&
		revision.MissingCount == volume.MissingCount && revision.GarbageSinceUnix == volume.GarbageSinceUnix &&
		revision.RetiredGarbageSinceUnix == volume.RetiredGarbageSinceUnix && revision.ViolatesRackSpread == volume.ViolatesRackSpread {
		return nil
	}
	return &revision
}

// isUselessToReaders reports whether a surplus shard stays out of the route although the volume lacks redundancy.
func (l *layout) isUselessToReaders(stored state.Shard) bool {
	// A route has one disk for each fragment.
	isTwin := func(kept state.Shard) bool {
		return kept.Stripe != nil && stored.IsInLayout(kept.Stripe) && kept.Fragment == stored.Fragment
	}
	return stored.Retired && (stored.IsBlank() || !isAvailable(l.Disks[stored.Disk])) || slices.ContainsFunc(l.kept, isTwin)
}

func (l *layout) mayHaveGarbage(shards []state.Shard) bool {
	// The record has no count for an open shard, or for parity whose data fragments may be gone.
	isUncounted := func(stored state.Shard) bool {
		return stored.Open || stored.HasUnreadTail || stored.IsParity() && !stored.IsInLayout(l.stripe)
	}
	hasUnpurged := func(stored state.Shard) bool { return l.hasUnpurged(stored, l.Tombstones) }
	return slices.ContainsFunc(shards, hasUnpurged) || !l.Tombstones.IsEmpty() && slices.ContainsFunc(shards, isUncounted)
}
