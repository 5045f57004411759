package scheduler

import (
	"cmp"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/fleet"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/directory/state"
)

const (
	// targetPasses counts how often a target's disk transfers its shard: it writes it and reads it back.
	targetPasses = 2
	// idleStripeFactor multiplies the limit on jobs per node for the fragments of new stripes on idle disks. Such a job
	// takes six slots but mostly waits for one disk, so the plain limit leaves half of the disks' time unused. On a busy
	// disk, more jobs would only wait longer for I/O permits.
	idleStripeFactor = 3
	// A node has that limit on new stripes once for each disksPerStripeLimit disks, because erasure rewrites them all every month.
	disksPerStripeLimit = 6
	// repairSourceFactor multiplies the limit for the source of a repair. All sources of a lost disk's replicas are on the
	// partners of its machine, a 25th of the site, while the targets are anywhere.
	repairSourceFactor = 2
	// urgentRewriteFactor multiplies the limits for a late purge or an urgent demotion. A rewrite needs slots on six nodes at
	// once, and would otherwise lose each free slot of a busy node to a job that needs fewer.
	urgentRewriteFactor = 2
	// wideningsPerNode keeps a backlog of years from occupying more than one disk of a node with writes.
	wideningsPerNode = 1
	// A site runs one widening for each machinesPerWidening machines. That leaves a quarter of them free, so that the
	// placement of the next one needs no search of all disks.
	machinesPerWidening = cluster.WideFragments * 4 / 3
)

// slot counts the jobs of one class on one node. Repairs, resyncs and widenings have their own, so no class waits for another.
type slot struct {
	node string
	// class is empty for all other purposes.
	class planner.Purpose
	// isSource is also set for the coordinator of a resync.
	isSource bool
}

// siteWideningSlot counts all running widenings.
var siteWideningSlot = slot{class: planner.Widen}

func newSlot(job *planner.Job, node string, isSource bool) slot {
	if !job.Purpose.RestoresRedundancy() && job.Purpose != planner.Widen {
		return slot{node: node, isSource: isSource}
	}
	return slot{node: node, class: job.Purpose, isSource: isSource}
}

// jobPlacement says where a job reads and writes.
type jobPlacement struct {
	// source is the replica to read. It is zero for a stripe, which spreads the reads by itself.
	source  cluster.ShardID
	targets []fleet.Target
	slots   []slot
	// diskBytes estimates what each disk transfers for the job.
	diskBytes map[cluster.DiskID]int64
}

// jobLoad is the sum of the running jobs' placements.
type jobLoad struct {
	slotCounts map[slot]int64
	diskBytes  map[cluster.DiskID]int64
}

func newJobLoad() jobLoad {
	return jobLoad{slotCounts: map[slot]int64{}, diskBytes: map[cluster.DiskID]int64{}}
}

// addJob adds a job if sign is 1, and removes it if sign is -1.
func (l jobLoad) addJob(placed *jobPlacement, sign int64) {
	for _, occupied := range placed.slots {
		addToCounter(l.slotCounts, occupied, sign)
	}
	for disk, byteCount := range placed.diskBytes {
		addToCounter(l.diskBytes, disk, sign*byteCount)
	}
}

func addToCounter[Key comparable](counters map[Key]int64, key Key, amount int64) {
	if counters[key] += amount; counters[key] == 0 {
		delete(counters, key)
	}
}

// chooseSource returns a placement without targets, or nil if no source has a free slot.
func (l jobLoad) chooseSource(assessed *assessment, slotLimit int64) *jobPlacement {
	job := assessed.Job
	readBytes := job.Placement.SizeBytes
	if job.Kind != metadata.BuildReplicas {
		readBytes *= int64(job.Width)
	}
	placed := &jobPlacement{diskBytes: map[cluster.DiskID]int64{}}
	var replicas, fragments []state.Shard
	for _, stored := range assessed.Volume.Shards {
		switch {
		case !assessed.Volume.IsComplete(stored) || assessed.Disks[stored.Disk].Availability != planner.Available:
		case stored.Stripe == nil:
			replicas = append(replicas, stored)
		default:
			fragments = append(fragments, stored)
		}
	}
	if job.Kind == metadata.RebuildFragments && len(job.Targets) == 1 { // a fragment that still exists is copied
		if index := slices.IndexFunc(fragments, func(stored state.Shard) bool { return stored.Fragment == job.Targets[0].Fragment }); index >= 0 {
			placed.diskBytes[fragments[index].Disk] = job.Placement.SizeBytes
			return placed
		}
	}
	if len(replicas) == 0 {
		// A coordinator reads the first fragments that exist.
		slices.SortFunc(fragments, func(left, right state.Shard) int { return cmp.Compare(left.Fragment, right.Fragment) })
		for index, stored := range fragments {
			if width := stored.Stripe.GetWidth(); index < width {
				placed.diskBytes[stored.Disk] += readBytes / int64(width)
			}
		}
		return placed
	}
	if assessed.isRepairDue() {
		slotLimit *= repairSourceFactor
	}
	slices.SortStableFunc(replicas, func(left, right state.Shard) int { return cmp.Compare(l.diskBytes[left.Disk], l.diskBytes[right.Disk]) })
	for _, stored := range replicas {
		if occupied := newSlot(job, assessed.Disks[stored.Disk].Node, true); l.slotCounts[occupied] < slotLimit {
			placed.source, placed.slots, placed.diskBytes[stored.Disk] = stored.ID, []slot{occupied}, readBytes
			return placed
		}
	}
	return nil
}

// chooseCoordinator moves the target that coordinates the fewest resyncs to the front. All bytes of a job cross its network.
func (l jobLoad) chooseCoordinator(job *planner.Job, placed *jobPlacement) {
	targets := placed.targets
	for index := range targets {
		if l.slotCounts[newSlot(job, targets[index].Node, true)] < l.slotCounts[newSlot(job, targets[0].Node, true)] {
			targets[0], targets[index] = targets[index], targets[0]
		}
	}
	placed.slots = append(placed.slots, newSlot(job, targets[0].Node, true))
}

// getTargetLimit gives a demoted fragment the limit of a new stripe. With less, it would find slots only on the nodes
// with the fewest rewrites, and fill their smaller disks.
func getTargetLimit(job *planner.Job, disk *placement.Disk, slotLimit int64) int64 {
	if job.Purpose == planner.Widen {
		return wideningsPerNode
	}
	if job.Kind != metadata.BuildStripe && (job.Kind != metadata.RebuildFragments || job.Purpose != planner.Demote) {
		return slotLimit
	}
	factor := max(disk.NodeDiskCount/disksPerStripeLimit, 1)
	if disk.IsIdle || job.Purpose == planner.Resync { // which mostly waits for the link
		factor = max(factor, idleStripeFactor)
	}
	return int64(factor) * slotLimit
}

// placeJob returns nil if the job cannot start now, and lacksSpace if only more free space would change that. It replaces
// assessed.Job by the first of its fallbacks that an idle site has room for, if there is none for the job itself.
func (s *Scheduler) placeJob(moveFrom cluster.DiskID, assessed *assessment, chooseTargets func(placement.Request) []fleet.Target) (_ *jobPlacement, lacksSpace bool) {
	preferred := assessed.Job
	lacksOnlySpace := func() bool {
		unlimited := *assessed
		unlimited.Job = preferred
		return s.placeJobUnderLoad(jobLoad{}, moveFrom, &unlimited, func(request placement.Request) []fleet.Target {
			request.Priority = space.Unlimited
			return chooseTargets(request)
		}) != nil
	}
	for ; assessed.Job != nil && (!assessed.Job.RequiresLackOfSpace || lacksOnlySpace()); assessed.Job = assessed.Job.Fallback {
		placed := s.placeJobUnderLoad(s.jobs.load, moveFrom, assessed, chooseTargets)
		if job := assessed.Job; placed == nil && job.Purpose == planner.Repair && job.Urgency <= planner.UrgencyAtRisk && job.Placement.Priority == space.Background && job.Fallback != nil {
			continue // a stripe without redundancy does not queue for the few disks that have most space
		}
		if placed != nil || preferred.Purpose == planner.Rebalance || s.placeJobUnderLoad(jobLoad{}, moveFrom, assessed, chooseTargets) != nil {
			return placed, false
		}
	}
	assessed.Job = preferred
	return nil, lacksOnlySpace()
}

// placeJobUnderLoad chooses the source and the targets whose disks have the least work.
func (s *Scheduler) placeJobUnderLoad(load jobLoad, moveFrom cluster.DiskID, assessed *assessment, chooseTargets func(placement.Request) []fleet.Target) *jobPlacement {
	job, slotLimit, isRepair := assessed.Job, int64(s.options.JobsPerNode), assessed.Job.Purpose == planner.Repair
	if job.Urgency == planner.UrgencyLatePurge || job.Purpose == planner.Demote && job.Urgency == planner.UrgencyRequested {
		slotLimit *= urgentRewriteFactor
	}
	placed := load.chooseSource(assessed, slotLimit)
	if placed == nil {
		return nil
	}
	if job.Purpose == planner.Widen {
		if int(load.slotCounts[siteWideningSlot])*machinesPerWidening >= assessed.MachineCount {
			return nil
		}
		placed.slots = append(placed.slots, siteWideningSlot)
	}
	request := job.Placement
	targetBytes := targetPasses * max(request.SizeBytes, 1)
	request.Count, request.FlashFreeShare, request.ForbidsFlashFallback = len(job.Targets), s.options.FlashFreeShare, !job.MayUseFlash
	// The first target coordinates the job, and reads its own replica if it has one.
	if placed.source != 0 {
		if index := slices.Index(request.Prefer, placed.slots[0].node); index > 0 {
			request.Prefer[0], request.Prefer[index] = request.Prefer[index], request.Prefer[0]
		}
	}
	request.GetLoad = func(disk *placement.Disk) float64 {
		return float64(load.diskBytes[disk.ID]+placed.diskBytes[disk.ID]) / float64(targetBytes)
	}
	// Only a repair passes over a busy node of the right rack. Any other job waits, or its shard would have to move again.
	request.IsBusy = func(disk *placement.Disk) bool {
		return load.slotCounts[newSlot(job, disk.Node, false)] >= getTargetLimit(job, disk, slotLimit)
	}
	request.IsEligible = func(disk *placement.Disk) bool {
		if job.Purpose == planner.Rebalance && !s.rebalancer.balance.IsUsefulMove(moveFrom, disk.ID, request.SizeBytes) {
			return false
		}
		canWait := job.Urgency > planner.UrgencyScheduled
		return (!canWait || !disk.Degraded) && (!isRepair || !request.IsBusy(disk))
	}
	if placed.targets = chooseTargets(request); len(placed.targets) < job.MinTargetCount {
		return nil
	}
	if job.Purpose == planner.Resync {
		load.chooseCoordinator(job, placed)
	}
	for _, target := range placed.targets {
		placed.slots = append(placed.slots, newSlot(job, target.Node, false))
		placed.diskBytes[target.ID] += targetBytes
	}
	return placed
}
