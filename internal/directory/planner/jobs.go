package planner

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/directory/state"
)

// planJob returns the job that a sealed volume needs now, or else when it may need one.
func (l *layout) planJob() (*Job, time.Time) {
	switch {
	case l.isEmpty:
		return nil, time.Time{}
	case !l.isFull() && l.Now.Before(l.RepairsHeldUntil):
		return nil, l.RepairsHeldUntil
	case !l.isFull():
		if purgeAt := l.getPurgeTime(); l.Now.Before(purgeAt) { // from when the repair is more urgent
			return l.planRepair(), purgeAt
		}
		return l.planRepair(), time.Time{}
	case l.HasFoundMissing && !l.missing.IsZero():
		return l.planRewrite(metadata.BuildReplicas, Repair, UrgencyUnreadable), time.Time{}
	case !l.isReachable():
		return l.planDegradedPurge()
	}
	job, recheckAt := l.chooseMaintenanceJob()
	if job != nil && !l.isSettled() {
		return nil, l.Now.Add(recheckDelay)
	}
	if job != nil && job.Purpose != Compact {
		job.Fallback = l.planFallbackCompaction(job.Urgency)
	}
	if job != nil && job.Purpose == Demote { // the move may find space on flash
		if move := l.planRequiredMove(); move != nil {
			move.Fallback, job.Fallback = job.Fallback, move
		}
	}
	l.addDrainFallback(job)
	return job, recheckAt
}

// addDrainFallback lets a stripe whose drain finds space only on its other holders become replicas, as its last fallback.
func (l *layout) addDrainFallback(job *Job) {
	for movesFragments := false; job != nil; job = job.Fallback {
		if movesFragments = movesFragments || job.Purpose == Drain && job.Kind == metadata.RebuildFragments; movesFragments && job.Fallback == nil {
			replicas := l.planRewrite(metadata.BuildReplicas, Drain, job.Urgency)
			// Replicas take many times the space of a fragment, so not even a forced drain gives them that of uploads.
			replicas.Placement.Priority, replicas.RequiresLackOfSpace, job.Fallback = space.Background, true, replicas
			return
		}
	}
}

// planFallbackCompaction returns nil unless a compaction is due. It needs only the reserve of the volume's own disks.
func (l *layout) planFallbackCompaction(urgency Urgency) *Job {
	if !l.isCompactionDue() {
		return nil
	}
	job := l.planCompaction(urgency)
	job.MayUseFlash = len(l.listFlashShards()) > 0
	return job
}

func (l *layout) isCompactionDue() bool {
	measured := l.getMeasurement()
	return l.isPurgeDue() || l.isWorthCompacting(measured.GarbageBytes, measured.TotalBytes)
}

// isPurgeDue reports whether a job has to purge the volume now.
func (l *layout) isPurgeDue() bool {
	if l.ForceCompact || l.CannotPatch {
		return l.countGarbage(l.listDecodableShards(), l.purgeable) > 0 || l.hasFailedUrgentPurge(l.kept)
	}
	purgeAt := l.getPurgeTime()
	return !purgeAt.IsZero() && !l.Now.Before(purgeAt) && l.needsRewriteToPurge() && l.countUnpurged(l.listDecodableShards(), l.purgeable) > 0
}

// listDecodableShards returns the kept shards and the lost fragments of a degraded stripe, whose bytes the parity still has.
func (l *layout) listDecodableShards() []state.Shard {
	if l.stripe == nil || l.isFull() {
		return l.kept
	}
	return slices.DeleteFunc(slices.Clone(l.Volume.Shards), func(stored state.Shard) bool { return !stored.IsInLayout(l.stripe) })
}

// getLatePurgeTime returns when a purge has used a third of the margin of getPurgeCycle, or zero without garbage.
func (l *layout) getLatePurgeTime() time.Time {
	purgeAt := l.getPurgeTime()
	if purgeAt.IsZero() {
		return purgeAt
	}
	return purgeAt.Add(l.Policy.getLatePurgeDelay())
}

// getPurgeUrgency returns the urgency of a purge that is due.
func (l *layout) getPurgeUrgency() Urgency {
	switch lateAt := l.getLatePurgeTime(); {
	case !lateAt.IsZero() && !l.Now.Before(lateAt):
		return UrgencyLatePurge
	case l.ForceCompact, l.hasFailedUrgentPurge(l.kept):
		return UrgencyRequested
	}
	return l.getScheduledUrgency()
}

// getScheduledUrgency keeps a drain or a spread from waiting behind a job that yields to a peak.
func (l *layout) getScheduledUrgency() Urgency {
	if l.violatesRackSpread() || slices.ContainsFunc(l.kept, func(stored state.Shard) bool { return l.Disks[stored.Disk].Draining }) {
		return UrgencyRequested
	}
	return UrgencyScheduled
}

// planDegradedPurge keeps the erase deadline while a holder is unreachable. Other work waits until it returns or is lost.
func (l *layout) planDegradedPurge() (*Job, time.Time) {
	purgeAt := l.getPurgeTime()
	// An unreachable shard stays kept after the job if it alone has some needle, so its garbage would repeat the job for ever.
	unpurged := l.filterKept(func(stored state.Shard) bool {
		return isAvailable(l.Disks[stored.Disk]) && l.hasUnpurged(stored, l.purgeable)
	})
	switch {
	case l.countShards(isAvailable) < l.requiredCount:
		return nil, time.Time{}
	case l.hasFailedUrgentPurge(l.filterKept(func(stored state.Shard) bool { return isAvailable(l.Disks[stored.Disk]) })):
	case purgeAt.IsZero() || !l.needsRewriteToPurge() || len(unpurged) == 0:
		return nil, time.Time{}
	case l.Now.Before(purgeAt):
		return nil, purgeAt
	}
	return l.planCompaction(l.getPurgeUrgency()), time.Time{}
}

func (l *layout) canRebuildFragments() bool {
	return !l.CannotRebuild && l.MachineCount >= l.nominalCount && l.countShards(func(Disk) bool { return true }) >= l.requiredCount
}

// chooseMaintenanceJob returns the most urgent job that is due, or else when the next may be.
func (l *layout) chooseMaintenanceJob() (*Job, time.Time) {
	hasGarbage, measured := l.countUnpurged(l.kept, l.purgeable) > 0, l.getMeasurement()
	var purgeAt time.Time
	if hasGarbage && l.needsRewriteToPurge() {
		purgeAt = l.getPurgeTime()
	}
	convertAt, widenAt := l.getConversionTime(), time.Time{}
	if l.stripe != nil && !l.isWide() {
		widenAt = l.getWideningTime()
	}
	isDue := func(at time.Time) bool { return !at.IsZero() && !l.Now.Before(at) }
	requiredMove := l.planRequiredMove()
	moving := l.filterKept(func(stored state.Shard) bool { return stored.Disk == l.MoveFrom })
	mustPurge := l.isPurgeDue()
	switch {
	case l.ForceConvert && isDue(convertAt):
		return l.planRewrite(metadata.BuildStripe, Convert, UrgencyRequested), time.Time{}
	case len(l.listDemotedShards()) > 0:
		return l.planDemotion(mustPurge), time.Time{}
	case mustPurge:
		return l.planCompaction(l.getPurgeUrgency()), time.Time{}
	case requiredMove != nil:
		return requiredMove, time.Time{}
	case isDue(convertAt):
		return l.planRewrite(metadata.BuildStripe, Convert, UrgencyRoutine), time.Time{}
	case l.isWorthCompacting(measured.GarbageBytes, measured.TotalBytes):
		return l.planCompaction(UrgencyRoutine), time.Time{}
	case l.HasStrandedTrash && l.HasTrash() && len(l.surplus) > 0: // that shard may have older deleted needles too
		return l.planCompaction(UrgencyRoutine), time.Time{}
	case len(moving) > 0 && l.Volume.MissingCount == 0:
		return l.planRebalance(moving), time.Time{}
	case isDue(widenAt):
		return l.planRewrite(metadata.BuildStripe, Widen, UrgencyWiden), purgeAt
	}
	return nil, GetEarliest(purgeAt, GetEarliest(convertAt, widenAt))
}

// planRequiredMove returns the volume's drain or spread, or nil.
func (l *layout) planRequiredMove() *Job {
	switch draining := l.filterKept(func(stored state.Shard) bool { return l.Disks[stored.Disk].Draining }); {
	case len(draining) > 0:
		return l.planMove(draining, Drain, UrgencyRequested)
	case l.violatesRackSpread() && l.Volume.MissingCount == 0:
		return l.planSpread()
	}
	return nil
}

// GetEarliest returns the earlier of two times, of which a zero one means never.
func GetEarliest(left, right time.Time) time.Time {
	if left.IsZero() || !right.IsZero() && right.Before(left) {
		return right
	}
	return left
}

// getConversionTime returns when to convert the volume or to consider it again, or zero for never.
func (l *layout) getConversionTime() time.Time {
	switch {
	case l.stripe != nil || l.MachineCount < MinStripeMachines:
		return time.Time{}
	case l.ForceConvert:
		return l.Now
	case l.getSizeBytes() < l.Policy.ConvertMinBytes || l.Volume.MissingCount > 0 || l.expiresWithin(l.Policy.ConvertAfter):
		return time.Time{}
	}
	dueAt := time.Unix(l.Volume.SealedUnix, 0).Add(l.Policy.ConvertAfter)
	if !l.Now.Before(dueAt) && l.ReadRate > l.Policy.ConvertMaxReadRate {
		return l.Now.Add(hotRecheckDelay)
	}
	return dueAt
}

func (l *layout) expiresWithin(duration time.Duration) bool {
	expiresUnix := l.Volume.Volume.ExpiresUnix
	return expiresUnix != 0 && int64(expiresUnix) <= l.Now.Add(duration).Unix()
}

func (l *layout) filterKept(include func(state.Shard) bool) []state.Shard {
	return slices.DeleteFunc(slices.Clone(l.kept), func(stored state.Shard) bool { return !include(stored) })
}

func sortByFragment(shards []state.Shard) []state.Shard {
	return slices.SortedStableFunc(slices.Values(shards), func(left, right state.Shard) int { return int(left.Fragment) - int(right.Fragment) })
}

func (l *layout) planCompaction(urgency Urgency) *Job {
	if l.stripe != nil && l.MachineCount >= cluster.NarrowFragments {
		return l.planRewrite(metadata.BuildStripe, Compact, urgency)
	}
	return l.planRewrite(metadata.BuildReplicas, Compact, urgency)
}

// planRewrite replaces all shards by a new generation. It prefers the present holders, which read locally.
func (l *layout) planRewrite(kind metadata.JobKind, purpose Purpose, urgency Urgency) *Job {
	if kind == metadata.BuildStripe {
		return l.planEncoding(l.chooseWidth(purpose), purpose, urgency)
	}
	return l.planEncoding(0, purpose, urgency)
}

// planEncoding is planRewrite into a stripe of the given width, or into replicas if that is zero.
func (l *layout) planEncoding(width int, purpose Purpose, urgency Urgency) *Job {
	kind, targets := metadata.BuildReplicas, make([]Target, cluster.ReplicasPerSite)
	if width > 0 {
		kind, targets = metadata.BuildStripe, make([]Target, width+cluster.ParityFragments)
		for fragment := range targets {
			targets[fragment].Fragment = uint8(fragment)
		}
	}
	job := l.newJob(kind, width, purpose, urgency, nil)
	job.Targets = targets
	job.Targets[len(job.Targets)-1].Replaces = listIDs(l.Volume.Shards)
	job.MinTargetCount, job.Compacts = len(job.Targets), true
	for _, stored := range sortByFragment(l.kept) {
		if l.FailureCount+l.NoSpaceCount < maxShardFailures { // otherwise a holder's disk may be the cause of the failures
			job.Placement.Prefer = append(job.Placement.Prefer, l.Disks[stored.Disk].Node)
		}
		// A replica or narrower fragment is several times the fragment that it replaces, and would occupy the reserve for good.
		if l.stripe == nil || width >= l.getWidth() || purpose == Compact {
			job.Placement.Replaced = append(job.Placement.Replaced, stored.Disk)
		}
	}
	return job
}

// planMove rebuilds some of the kept shards on other disks. It moves all or none, because a target may take the
// machine of any shard that leaves.
func (l *layout) planMove(leaving []state.Shard, purpose Purpose, urgency Urgency) *Job {
	kind, width := metadata.BuildReplicas, 0
	if l.stripe != nil {
		if !l.canRebuildFragments() || l.isTooWide() {
			return l.planRewrite(metadata.BuildReplicas, purpose, urgency)
		}
		kind, width = metadata.RebuildFragments, l.getWidth()
	}
	job := l.newJob(kind, width, purpose, urgency, l.filterKept(func(stored state.Shard) bool { return !slices.Contains(leaving, stored) }))
	for _, stored := range sortByFragment(leaving) {
		job.Targets = append(job.Targets, Target{Fragment: stored.Fragment, Replaces: []cluster.ShardID{stored.ID}})
	}
	job.MinTargetCount = len(job.Targets)
	return job
}

// hasForcedDrain reports whether a forced drain waits for the volume. A shard moves only after the volume's repair.
func (l *layout) hasForcedDrain() bool {
	return slices.ContainsFunc(l.kept, func(stored state.Shard) bool { return l.Disks[stored.Disk].IsDrainForced })
}

func (l *layout) getSpacePriority(purpose Purpose) space.Priority {
	switch {
	case purpose == Compact, purpose == Repair && l.lacksRedundancy(), (purpose == Drain || purpose == Repair) && l.hasForcedDrain():
		return space.Critical
	case purpose == Convert, purpose == Widen, purpose == Demote:
		return space.Reclaim
	}
	return space.Background
}

// newJob returns a job without targets, which will avoid the machines of the staying shards.
func (l *layout) newJob(kind metadata.JobKind, width int, purpose Purpose, urgency Urgency, staying []state.Shard) *Job {
	volume := l.Volume
	job := &Job{Kind: kind, Width: width, Purpose: purpose, Urgency: urgency, Generation: volume.Generation + 1, NeedleCount: volume.FinalLength}
	job.Placement.SizeBytes, job.Placement.IsReplicated = l.getSizeBytes(), kind == metadata.BuildReplicas
	if kind != metadata.RebuildFragments {
		job.MayOmit = l.LacksSource || !l.missing.IsZero()
		job.Placement.SizeBytes = max(job.Placement.SizeBytes-l.getMeasurement().GarbageBytes, 0)
	}
	if kind != metadata.BuildReplicas {
		job.Placement.SizeBytes /= int64(job.Width)
	}
	if kind == metadata.RebuildFragments {
		job.Generation, job.NeedleCount = l.kept[0].Generation, l.stripe.GetLength()
	}
	// A third fragment in a rack is no worse than a lost one, but no other job may add one.
	if width > cluster.NarrowWidth && (purpose != Repair || kind == metadata.BuildStripe) {
		job.Placement.MaxPerRack = l.getMaxPerRack()
	}
	job.MayUseFlash, job.Placement.Priority = purpose == Repair, l.getSpacePriority(purpose)
	for _, stored := range staying {
		job.Placement.Existing = append(job.Placement.Existing, l.Disks[stored.Disk].Location)
	}
	return job
}
