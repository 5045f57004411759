package planner

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/directory/state"
)

// lacksRedundancy reports whether the site is one loss away from lacking a needle, or can regain one. An unreachable
// shard counts until it is lost, so that a restart gives no repair the space that uploads need.
func (l *layout) lacksRedundancy() bool {
	return len(l.kept) <= l.requiredCount || l.HasFoundMissing && !l.missing.IsZero()
}

func (l *layout) getRepairUrgency() Urgency {
	switch spareCount := l.countShards(isAvailable) - l.requiredCount; {
	case spareCount < 0:
		return UrgencyUnreadable
	case spareCount == 0:
		return UrgencyAtRisk
	case l.isPurgeDue():
		return UrgencyBeforePurge
	}
	return UrgencyDegraded
}

// planRepair restores the nominal number of shards.
func (l *layout) planRepair() *Job {
	urgency := l.getRepairUrgency()
	if l.stripe == nil {
		job := l.newJob(metadata.BuildReplicas, 0, Repair, urgency, l.kept)
		job.Targets, job.MinTargetCount = make([]Target, l.nominalCount-len(l.kept)), 1
		job.Targets[len(job.Targets)-1].Replaces = listIDs(l.surplus)
		return job
	}
	if !l.canRebuildFragments() {
		job := l.planRewrite(metadata.BuildReplicas, Repair, urgency)
		if l.CannotRebuild || l.isPurgeDue() { // the fragments may be corrupt, or hold bytes that must be erased
			job.Placement.Priority = space.Critical
		}
		if l.needsCompactionBeforeRepair() {
			job.Fallback = chainFallbacks(l.planShrinkingReplicas(urgency), l.planPartialStripe(urgency))
		}
		return job
	}
	job := l.planFragmentRebuild(urgency)
	switch job.Fallback = l.planCriticalRepair(urgency); {
	case l.isPartialStripe(): // its compaction would have taken that space
		job.Placement.Priority = space.Critical
	case !l.hasForcedDrain():
		job.Placement.Priority = space.Background
	}
	return job
}

// planCriticalRepair returns the least work on a stripe that outranks uploads, or nil.
func (l *layout) planCriticalRepair(urgency Urgency) (job *Job) {
	if l.lacksRedundancy() { // if only machines within the stripe have space
		job = l.planRewrite(metadata.BuildReplicas, Repair, urgency)
	}
	if l.needsCompactionBeforeRepair() {
		if replicas := l.planShrinkingReplicas(urgency); replicas != nil {
			job = replicas
		}
		compaction := l.planRewrite(metadata.BuildStripe, Repair, urgency)
		compaction.Placement.Priority = space.Critical
		for _, stored := range l.surplus {
			if stored.IsInLayout(l.stripe) { // a damaged fragment is replaced too
				compaction.Placement.Replaced = append(compaction.Placement.Replaced, stored.Disk)
			}
		}
		job = chainFallbacks(compaction, job, l.planPartialStripe(urgency))
	}
	if l.lacksRedundancy() {
		rebuild := l.planFragmentRebuild(urgency)
		rebuild.Targets, rebuild.Fallback, job = rebuild.Targets[:1], job, rebuild
	}
	return job
}

// needsCompactionBeforeRepair reports whether a degraded stripe's compaction is due, or the removal of an earlier stripe
// waits only for a lost data fragment. Either would otherwise wait until the repair has space.
func (l *layout) needsCompactionBeforeRepair() bool {
	awaitsDataFragment := func(stored state.Shard) bool {
		return isAvailable(l.Disks[stored.Disk]) && l.isSupersededFragment(stored) && !l.hasMoreSparesThanKept(stored.Stripe)
	}
	return l.isSettled() && (l.isCompactionDue() || !l.hasAllDataFragments() && slices.ContainsFunc(l.surplus, awaitsDataFragment))
}

// planShrinkingReplicas returns nil unless two replicas are smaller than the kept fragments. They may then use the
// holders' reserves, so they need no space on a further machine.
func (l *layout) planShrinkingReplicas(urgency Urgency) *Job {
	job := l.planRewrite(metadata.BuildReplicas, Compact, urgency)
	if cluster.ReplicasPerSite*job.Placement.SizeBytes >= int64(len(l.kept))*l.getSizeBytes()/int64(l.getWidth()) {
		return nil
	}
	job.Purpose, job.MayUseFlash = Repair, true
	return job
}

// planPartialStripe compacts a degraded stripe into at least as many fragments as it has, which needs only its holders'
// reserves. It returns nil unless the old fragments could then be removed.
func (l *layout) planPartialStripe(urgency Urgency) *Job {
	if l.CannotRebuild || len(l.kept) < l.requiredCount || l.hasMoreSparesThanKept(l.stripe) {
		return nil
	}
	job := l.planRewrite(metadata.BuildStripe, Repair, urgency)
	job.Targets, job.MinTargetCount = job.Targets[:l.nominalCount-1], len(l.kept)
	job.Targets[job.MinTargetCount-1].Replaces, job.Placement.Priority = listIDs(l.Volume.Shards), space.Critical
	return job
}

// isPartialStripe reports whether the record has all data fragments of the stripe, and no trace of its last parity fragment.
func (l *layout) isPartialStripe() bool {
	return l.hasAllDataFragments() && !slices.ContainsFunc(l.Volume.Shards, func(stored state.Shard) bool {
		return stored.IsInLayout(l.stripe) && int(stored.Fragment) == l.nominalCount-1
	})
}

// chainFallbacks makes each job that is not nil the Fallback of the previous one, and returns the first.
func chainFallbacks(jobs ...*Job) (first *Job) {
	for _, job := range slices.Backward(jobs) {
		if job != nil {
			job.Fallback, first = first, job
		}
	}
	return first
}

func (l *layout) planFragmentRebuild(urgency Urgency) *Job {
	job := l.newJob(metadata.RebuildFragments, l.getWidth(), Repair, urgency, l.kept)
	for _, stored := range l.surplus {
		if l.isSupersededFragment(stored) { // its removal may wait for this job
			job.Placement.Replaced = append(job.Placement.Replaced, stored.Disk)
		}
	}
	for fragment := range uint8(l.nominalCount) {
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
