package planner

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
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
		return l.planRepair(), time.Time{}
	case l.HasFoundMissing && !l.missing.IsZero():
		return l.planRewrite(metadata.BuildReplicas, Repair, UrgencyUnreadable), time.Time{}
	case !l.isReachable():
		return l.planDegradedErasure()
	}
	job, recheckAt := l.chooseMaintenanceJob()
	if job != nil && !l.isSettled() {
		return nil, l.Now.Add(recheckDelay)
	}
	if job != nil && job.Purpose != Compact {
		job.Fallback = l.planFallbackCompaction(job.Urgency)
	}
	return job, recheckAt
}

// planFallbackCompaction returns nil unless a compaction is due. It needs only the reserve of the volume's own disks.
func (l *layout) planFallbackCompaction(urgency Urgency) *Job {
	if measured := l.getMeasurement(); !l.isErasureDue() && !l.isWorthCompacting(measured.GarbageBytes, measured.TotalBytes) {
		return nil
	}
	job := l.planCompaction(urgency)
	job.MayUseFlash = len(l.listFlashShards()) > 0
	return job
}

func (l *layout) isErasureDue() bool {
	eraseAt := l.getEraseTime()
	return (l.ForceCompact || !eraseAt.IsZero() && !l.Now.Before(eraseAt)) && l.countGarbage(l.kept, l.erasable) > 0
}

// planDegradedErasure keeps the erase deadline while a holder is unreachable. Other work waits until it returns or is lost.
func (l *layout) planDegradedErasure() (*Job, time.Time) {
	eraseAt := l.getEraseTime()
	// An unreachable shard stays kept after the job if it alone has some needle, so its garbage would repeat the job for ever.
	available := l.filterKept(func(stored state.Shard) bool { return isAvailable(l.Disks[stored.Disk]) })
	switch {
	case eraseAt.IsZero() || l.countGarbage(available, l.erasable) == 0 || l.countShards(isAvailable) < l.requiredCount:
		return nil, time.Time{}
	case l.Now.Before(eraseAt):
		return nil, eraseAt
	}
	return l.planCompaction(UrgencyRequested), time.Time{}
}

// planRepair restores the nominal number of shards.
func (l *layout) planRepair() *Job {
	urgency := Urgency(min(max(l.countShards(isAvailable)-l.requiredCount+1, 0), int(UrgencyDegraded)))
	if l.stripe == nil {
		job := l.newJob(metadata.BuildReplicas, Repair, urgency, l.kept)
		job.Targets, job.MinTargetCount = make([]Target, l.nominalCount-len(l.kept)), 1
		job.Targets[len(job.Targets)-1].Replaces = listIDs(l.surplus)
		return job
	}
	if !l.canRebuildFragments() {
		return l.planRewrite(metadata.BuildReplicas, Repair, urgency)
	}
	job := l.newJob(metadata.RebuildFragments, Repair, urgency, l.kept)
	for fragment := range uint8(cluster.StripeFragments) {
		if slices.ContainsFunc(l.kept, func(stored state.Shard) bool { return stored.Fragment == fragment }) {
			continue
		}
		target := Target{Fragment: fragment}
		for _, stored := range l.surplus {
			if stored.IsInLayout(l.stripe) && stored.Fragment == fragment {
				target.Replaces = append(target.Replaces, stored.ID)
			}
		}
		job.Targets = append(job.Targets, target)
	}
	job.MinTargetCount = 1
	return job
}

func (l *layout) canRebuildFragments() bool {
	return !l.CannotRebuild && l.MachineCount >= cluster.StripeFragments &&
		l.countShards(func(Disk) bool { return true }) >= cluster.DataFragments
}

// chooseMaintenanceJob returns the most urgent job that is due, or else when the next may be.
func (l *layout) chooseMaintenanceJob() (*Job, time.Time) {
	hasGarbage, measured := l.countGarbage(l.kept, l.erasable) > 0, l.getMeasurement()
	var eraseAt time.Time
	if hasGarbage {
		eraseAt = l.getEraseTime()
	}
	convertAt := l.getConversionTime()
	isDue := func(at time.Time) bool { return !at.IsZero() && !l.Now.Before(at) }
	draining := l.filterKept(func(stored state.Shard) bool { return l.Disks[stored.Disk].Draining })
	moving := l.filterKept(func(stored state.Shard) bool { return stored.Disk == l.MoveFrom })
	isOnFlash, mustErase := len(l.listFlashShards()) > 0, l.isErasureDue()
	switch {
	case l.ForceConvert && isDue(convertAt):
		return l.planRewrite(metadata.BuildStripe, Convert, UrgencyRequested), time.Time{}
	case isOnFlash && (mustErase || l.IsLeavingFlash):
		return l.planDemotion(mustErase), time.Time{}
	case mustErase:
		return l.planCompaction(UrgencyRequested), time.Time{}
	case len(draining) > 0:
		return l.planMove(draining, Drain, UrgencyRequested), time.Time{}
	case l.violatesRackSpread() && l.Volume.MissingCount == 0:
		return l.planSpread(), time.Time{}
	case isDue(convertAt):
		return l.planRewrite(metadata.BuildStripe, Convert, UrgencyRoutine), time.Time{}
	case l.isWorthCompacting(measured.GarbageBytes, measured.TotalBytes) && !isOnFlash: // the demotion will compact it
		return l.planCompaction(UrgencyRoutine), time.Time{}
	case l.HasStrandedTrash && l.HasTrash() && len(l.surplus) > 0: // that shard may have older deleted needles too
		return l.planCompaction(UrgencyRoutine), time.Time{}
	case len(moving) > 0 && l.Volume.MissingCount == 0:
		return l.planRebalance(moving), time.Time{}
	}
	return nil, GetEarliest(eraseAt, convertAt)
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

func (l *layout) planCompaction(urgency Urgency) *Job {
	if l.stripe != nil && l.MachineCount >= cluster.StripeFragments {
		return l.planRewrite(metadata.BuildStripe, Compact, urgency)
	}
	return l.planRewrite(metadata.BuildReplicas, Compact, urgency)
}

// planRewrite replaces all shards by a new generation. It prefers the present holders, which read locally.
func (l *layout) planRewrite(kind metadata.JobKind, purpose Purpose, urgency Urgency) *Job {
	job := l.newJob(kind, purpose, urgency, nil)
	job.Targets = make([]Target, cluster.ReplicasPerSite)
	if kind == metadata.BuildStripe {
		job.Targets = make([]Target, cluster.StripeFragments)
		for fragment := range job.Targets {
			job.Targets[fragment].Fragment = uint8(fragment)
		}
	}
	job.Targets[len(job.Targets)-1].Replaces = listIDs(l.Volume.Shards)
	job.MinTargetCount, job.Compacts = len(job.Targets), true
	for _, stored := range slices.SortedStableFunc(slices.Values(l.kept), func(left, right state.Shard) int {
		return int(left.Fragment) - int(right.Fragment)
	}) {
		if l.FailureCount < maxShardFailures { // otherwise a holder's disk may be the cause of the failures
			job.Placement.Prefer = append(job.Placement.Prefer, l.Disks[stored.Disk].Node)
		}
		job.Placement.Replaced = append(job.Placement.Replaced, stored.Disk)
	}
	return job
}

// planMove rebuilds some of the kept shards on other disks. It moves all or none, because a target may take the
// machine of any shard that leaves.
func (l *layout) planMove(leaving []state.Shard, purpose Purpose, urgency Urgency) *Job {
	kind := metadata.BuildReplicas
	if l.stripe != nil {
		if !l.canRebuildFragments() {
			return l.planRewrite(metadata.BuildReplicas, purpose, urgency)
		}
		kind = metadata.RebuildFragments
	}
	job := l.newJob(kind, purpose, urgency, l.filterKept(func(stored state.Shard) bool { return !slices.Contains(leaving, stored) }))
	for _, stored := range leaving {
		job.Targets = append(job.Targets, Target{Fragment: stored.Fragment, Replaces: []cluster.ShardID{stored.ID}})
	}
	job.MinTargetCount = len(job.Targets)
	return job
}

// newJob returns a job without targets, which will avoid the machines of the staying shards.
func (l *layout) newJob(kind metadata.JobKind, purpose Purpose, urgency Urgency, staying []state.Shard) *Job {
	volume := l.Volume
	job := &Job{Kind: kind, Purpose: purpose, Urgency: urgency, Generation: volume.Generation + 1, NeedleCount: volume.FinalLength}
	job.Placement.SizeBytes, job.Placement.IsReplicated = l.getSizeBytes(), kind == metadata.BuildReplicas
	if kind != metadata.RebuildFragments {
		job.MayOmit = l.LacksSource || !l.missing.IsZero()
		job.Placement.SizeBytes = max(job.Placement.SizeBytes-l.getMeasurement().GarbageBytes, 0)
	}
	if kind != metadata.BuildReplicas {
		job.Placement.SizeBytes /= cluster.DataFragments
	}
	if kind == metadata.RebuildFragments {
		job.Generation, job.NeedleCount = l.kept[0].Generation, l.stripe.Bounds[cluster.DataFragments]
	}
	job.MayUseFlash = purpose == Repair
	for _, stored := range staying {
		job.Placement.Existing = append(job.Placement.Existing, l.Disks[stored.Disk].Location)
	}
	return job
}
