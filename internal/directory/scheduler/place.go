package scheduler

import (
	"cmp"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/fleet"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/planner"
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
)

// slot counts the jobs of one class on one node. Repairs have their own, so they never wait for a rewrite.
type slot struct {
	node               string
	isRepair, isSource bool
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
		readBytes *= cluster.DataFragments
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
	if len(replicas) == 0 {
		// A coordinator reads the first four fragments that exist.
		slices.SortFunc(fragments, func(left, right state.Shard) int { return cmp.Compare(left.Fragment, right.Fragment) })
		for _, stored := range fragments[:min(len(fragments), cluster.DataFragments)] {
			placed.diskBytes[stored.Disk] += readBytes / cluster.DataFragments
		}
		return placed
	}
	if assessed.isRepairDue() {
		slotLimit *= repairSourceFactor
	}
	slices.SortStableFunc(replicas, func(left, right state.Shard) int { return cmp.Compare(l.diskBytes[left.Disk], l.diskBytes[right.Disk]) })
	for _, stored := range replicas {
		if occupied := (slot{node: assessed.Disks[stored.Disk].Node, isRepair: assessed.isRepairDue(), isSource: true}); l.slotCounts[occupied] < slotLimit {
			placed.source, placed.slots, placed.diskBytes[stored.Disk] = stored.ID, []slot{occupied}, readBytes
			return placed
		}
	}
	return nil
}

func getTargetLimit(kind metadata.JobKind, disk *placement.Disk, slotLimit int64) int64 {
	if kind != metadata.BuildStripe {
		return slotLimit
	}
	factor := max(disk.NodeDiskCount/disksPerStripeLimit, 1)
	if disk.IsIdle {
		factor = max(factor, idleStripeFactor)
	}
	return int64(factor) * slotLimit
}

// placeJob returns nil if the job cannot start now. It replaces assessed.Job by its fallback if even an idle site has no
// room for it.
func (s *Scheduler) placeJob(moveFrom cluster.DiskID, assessed *assessment, chooseTargets func(placement.Request) []fleet.Target) *jobPlacement {
	placed := s.placeJobUnderLoad(s.jobs.load, moveFrom, assessed, chooseTargets)
	if placed != nil || assessed.Job.Fallback == nil || s.placeJobUnderLoad(newJobLoad(), moveFrom, assessed, chooseTargets) != nil {
		return placed
	}
	assessed.Job = assessed.Job.Fallback
	return s.placeJobUnderLoad(s.jobs.load, moveFrom, assessed, chooseTargets)
}

// placeJobUnderLoad chooses the source and the targets whose disks have the least work.
func (s *Scheduler) placeJobUnderLoad(load jobLoad, moveFrom cluster.DiskID, assessed *assessment, chooseTargets func(placement.Request) []fleet.Target) *jobPlacement {
	job, slotLimit, isRepair := assessed.Job, int64(s.options.JobsPerNode), assessed.isRepairDue()
	placed := load.chooseSource(assessed, slotLimit)
	if placed == nil {
		return nil
	}
	request := job.Placement
	targetBytes := targetPasses * max(request.SizeBytes, 1)
	request.Count = len(job.Targets)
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
		return load.slotCounts[slot{node: disk.Node, isRepair: isRepair}] >= getTargetLimit(job.Kind, disk, slotLimit)
	}
	request.IsEligible = func(disk *placement.Disk) bool {
		if job.Purpose == planner.Rebalance && !s.rebalancer.balance.IsUsefulMove(moveFrom, disk.ID, request.SizeBytes) {
			return false
		}
		if disk.IsFlash && !job.MayUseFlash {
			return false
		}
		canWait := job.Urgency > planner.UrgencyRequested
		return (!canWait || !disk.Degraded) && (!isRepair || !request.IsBusy(disk))
	}
	if placed.targets = chooseTargets(request); len(placed.targets) < job.MinTargetCount {
		return nil
	}
	for _, target := range placed.targets {
		placed.slots = append(placed.slots, slot{node: target.Node, isRepair: isRepair})
		placed.diskBytes[target.ID] += targetBytes
	}
	return placed
}
