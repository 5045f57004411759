package scheduler

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
)

const (
	// The sweep examines at least minSweepBatch volumes a second, and enough to cover all within maxSweepDuration. An
	// erasure that only the sweep finds may be late by two passes, and has a tenth of its deadline to spare.
	minSweepBatch    = 500
	maxSweepDuration = 8 * time.Hour
	sweepInterval    = time.Hour
	// timerHorizon is how far ahead a timer is kept. The sweep finds the volume again before a later one is due,
	// or, in the largest sites, a few hours after.
	timerHorizon = 2 * sweepInterval
)

// scan examines a set of volumes over several rounds.
type scan struct {
	list func(view state.View, start cluster.VolumeID, limit int) ([]cluster.VolumeID, error)
	next cluster.VolumeID
	// disk is set for the scan of a disk, and operation for one that enumerates an operation's volumes.
	disk      cluster.DiskID
	operation *operation
}

func (s *scan) isRunnable() bool {
	return s.operation == nil || s.operation.pendingCount < maxPendingPerOperation
}

// sweep examines all volumes in turn. It catches up with what an earlier leader knew only in memory.
type sweep struct {
	next    cluster.VolumeID
	stepAt  time.Time
	startAt time.Time
	// isPartial is set if the present pass did not begin at the first volume.
	isPartial bool
}

type scans struct {
	queue []*scan
	sweep sweep
}

func (s *scans) hasRunnable() bool { return slices.ContainsFunc(s.queue, (*scan).isRunnable) }

// isCounting reports whether volumes that may be short of shards remain to be examined.
func (s *scans) isCounting() bool {
	return slices.ContainsFunc(s.queue, func(queued *scan) bool { return queued.operation == nil })
}

func (s *scans) addDiskScan(disk cluster.DiskID) {
	s.queue = slices.DeleteFunc(s.queue, func(queued *scan) bool { return queued.disk == disk })
	s.queue = append(s.queue, &scan{disk: disk, list: func(view state.View, start cluster.VolumeID, limit int) ([]cluster.VolumeID, error) {
		return view.ListDiskVolumeIDs(disk, start, limit)
	}})
}

func (s *Scheduler) startScans() {
	s.scans.queue = append(s.scans.queue, &scan{list: state.View.ListPendingWorkIDs})
	// A random start keeps frequent elections from starving the same volumes.
	if s.options.State.GetMeta().CountVolumes() > minSweepBatch {
		s.scans.sweep = sweep{next: s.options.State.DrawVolumeID(), isPartial: true}
	}
}

// advanceScans runs the runnable scans round-robin until the round's budget is spent.
func (s *Scheduler) advanceScans(view state.View, now time.Time) error {
	for budget := maxExamined; budget > 0 && s.actionCount < maxActions; {
		index := slices.IndexFunc(s.scans.queue, (*scan).isRunnable)
		if index < 0 {
			break
		}
		current := s.scans.queue[index]
		ids, err := current.list(view, current.next, budget)
		if err != nil {
			return err
		}
		for _, id := range ids {
			if current.operation != nil {
				s.attachOperation(current.operation, id)
			} else if err := s.examineVolume(view, id); err != nil {
				return err
			}
			current.next = id + 1
		}
		s.scans.queue = slices.Delete(s.scans.queue, index, index+1)
		if len(ids) == budget {
			s.scans.queue = append(s.scans.queue, current)
		} else if current.operation != nil {
			current.operation.isEnumerated = true
		}
		budget -= max(len(ids), 1)
	}
	return s.advanceSweep(view, now)
}

func (s *Scheduler) advanceSweep(view state.View, now time.Time) error {
	pass := &s.scans.sweep
	if now.Before(pass.stepAt) || s.actionCount >= maxActions {
		return nil
	}
	if pass.next == 0 {
		pass.startAt = now
	}
	var volumeCount int64
	for _, count := range s.options.State.GetMeta().VolumeCounts {
		volumeCount += count
	}
	sweepBatch := getSweepBatch(volumeCount)
	ids, err := view.ListVolumeIDs(pass.next, sweepBatch)
	if err != nil {
		return err
	}
	for _, id := range ids {
		if err := s.examineVolume(view, id); err != nil {
			return err
		}
		pass.next = id + 1
	}
	switch {
	case len(ids) == sweepBatch:
		pass.stepAt = now.Add(time.Second)
	case pass.isPartial:
		*pass = sweep{}
	default:
		*pass = sweep{stepAt: pass.startAt.Add(sweepInterval)}
	}
	return nil
}

func getSweepBatch(volumeCount int64) int {
	return max(int(volumeCount/int64(maxSweepDuration/time.Second)), minSweepBatch)
}
