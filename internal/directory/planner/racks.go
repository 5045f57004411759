package planner

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
)

// RackMachine is a machine that a spread may move a shard to.
type RackMachine struct {
	Name string
	// HardDiskBytes and AnyDiskBytes are the sizes of the largest shard that it has space for.
	HardDiskBytes, AnyDiskBytes int64
}

// countShardsByRack returns the number of kept shards in each labelled rack, and a shard of the rack that has most.
func (l *layout) countShardsByRack() (counts map[string]int, crowded state.Shard, maxCount int) {
	counts = map[string]int{}
	for _, stored := range l.kept {
		if rack := l.Disks[stored.Disk].Rack; rack != "" {
			if counts[rack]++; counts[rack] > maxCount {
				crowded, maxCount = stored, counts[rack]
			}
		}
	}
	return counts, crowded, maxCount
}

// violatesRackSpread reports whether a rack that can take a shard has at least two fewer than another. Each move
// between such racks lowers the sum of the squared counts, so the moves end. It is also true for a wide stripe that only a
// narrow one can make survive the loss of a rack.
func (l *layout) violatesRackSpread() bool {
	counts, crowded, maxCount := l.countShardsByRack()
	if maxCount < 2 || !l.isFull() || l.isTooWide() && maxCount <= cluster.ParityFragments {
		return false
	}
	if l.isTooWide() && maxCount > cluster.ParityFragments {
		return true
	}
	shardBytes := l.getSizeBytes()
	if l.stripe != nil {
		shardBytes /= int64(l.getWidth())
	}
	canTakeShard := func(machine RackMachine) bool {
		usableBytes := machine.HardDiskBytes
		if l.Disks[crowded.Disk].IsFlash {
			usableBytes = machine.AnyDiskBytes
		}
		return usableBytes > shardBytes && !slices.ContainsFunc(l.kept, func(stored state.Shard) bool { return l.Disks[stored.Disk].Machine == machine.Name })
	}
	for rack, machines := range l.RackMachines {
		if counts[rack] < maxCount-1 && slices.ContainsFunc(machines, canTakeShard) {
			return true
		}
	}
	return false
}

// getMaxPerRack bounds the fragments of a wide stripe in each rack. A compaction may keep the present holders.
func (l *layout) getMaxPerRack() int {
	if _, _, maxCount := l.countShardsByRack(); l.isWide() {
		return max(maxCount, cluster.ParityFragments)
	}
	return cluster.ParityFragments
}

// CanSpreadOverRacks reports whether a move would spread the volume better. It ignores deletes.
func CanSpreadOverRacks(input Input) bool {
	input.Tombstones, input.Trash = roaring.New(), nil
	return newLayout(&input).violatesRackSpread()
}

func (l *layout) planSpread() *Job {
	_, crowded, maxCount := l.countShardsByRack()
	job := l.planMove([]state.Shard{crowded}, Spread, UrgencyRequested)
	if len(job.Targets) == 1 { // not a stripe that goes back to replicas
		job.Placement.MaxPerRack, job.MayUseFlash = maxCount-1, l.Disks[crowded.Disk].IsFlash
	}
	return job
}

// planRebalance never undoes a spread.
func (l *layout) planRebalance(leaving []state.Shard) *Job {
	job := l.planMove(leaving, Rebalance, UrgencyRebalance)
	counts, _, _ := l.countShardsByRack()
	job.Placement.MaxPerRack = max(counts[l.Disks[leaving[0].Disk].Rack], 1)
	return job
}
