package scheduler

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

const (
	// The balance is computed every rebalanceInterval, and followUpDelay after a move has completed.
	rebalanceInterval = 2 * time.Second
	followUpDelay     = 100 * time.Millisecond
	// maxProposedMoves bounds the moves that one computation of the balance proposes.
	maxProposedMoves = 64
)

// rebalancer proposes one volume at a time from each disk that is too full.
type rebalancer struct {
	balance planner.Balance
	nextAt  time.Time
	// cursors rotates through the volumes of each disk, so that one which cannot move blocks nothing.
	cursors map[cluster.DiskID]cluster.VolumeID
	// moves holds the entry whose moveFrom is each disk.
	moves map[cluster.DiskID]*entry
}

func (r *rebalancer) recordMove(job *runningJob, source cluster.DiskID, sizeBytes int64) {
	job.movedFrom, job.movedBytes = source, sizeBytes
	r.balance.RecordMove(source, job.targets[0].ID, sizeBytes)
}

func (r *rebalancer) endMove(e *entry) {
	delete(r.moves, e.moveFrom)
	e.moveFrom = 0
}

func (r *rebalancer) scheduleFollowUp() {
	r.nextAt = planner.GetEarliest(r.nextAt, time.Now().Add(followUpDelay))
}

func (s *Scheduler) proposeMoves(view state.View, now time.Time) error {
	r := &s.rebalancer
	if s.options.RebalanceTolerance == 0 || now.Before(r.nextAt) {
		return nil
	}
	r.nextAt = now.Add(rebalanceInterval)
	r.balance = planner.NewBalance(s.options.Fleet.ListDiskUsage(), s.options.RebalanceTolerance)
	for _, job := range s.jobs.running {
		if job.purpose == planner.Rebalance {
			r.balance.RecordMove(job.movedFrom, job.targets[0].ID, job.movedBytes)
		}
	}
	proposedCount := 0
	for _, disk := range r.balance.ListSources() {
		if r.moves[disk] != nil {
			continue
		}
		ids, err := view.ListDiskVolumeIDs(disk, r.cursors[disk], 1)
		if err == nil && len(ids) == 0 {
			ids, err = view.ListDiskVolumeIDs(disk, 0, 1)
		}
		if err != nil {
			return err
		}
		if len(ids) == 0 {
			continue
		}
		r.cursors[disk] = ids[0] + 1
		if e := s.getEntry(ids[0]); !e.isBusy && e.moveFrom == 0 {
			e.moveFrom, r.moves[disk] = disk, e
			s.scheduleEntry(e, now)
		}
		if proposedCount++; proposedCount == maxProposedMoves {
			break
		}
	}
	return nil
}
