package planner

import (
	"github.com/mipic/haystore/internal/directory/state"
)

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

// violatesRackSpread reports whether a rack with a free machine has at least two shards fewer than another. Each move
// between such racks lowers the sum of the squared counts, so the moves end.
func (l *layout) violatesRackSpread() bool {
	counts, _, maxCount := l.countShardsByRack()
	if maxCount < 2 || !l.isFull() {
		return false
	}
	for rack, machineCount := range l.RackMachineCounts {
		if counts[rack] < min(machineCount, maxCount-1) {
			return true
		}
	}
	return false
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
