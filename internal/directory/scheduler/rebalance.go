package scheduler

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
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
	// completedMoves has those whose source may still count the shard.
	completedMoves []completedMove
}

type completedMove struct {
	source    cluster.DiskID
	sizeBytes int64
	expiresAt time.Time
}

func (r *rebalancer) recordMove(job *runningJob, source cluster.DiskID, sizeBytes int64) {
	job.movedFrom, job.movedBytes = source, sizeBytes
	r.balance.RecordMove(source, job.targets[0].ID, sizeBytes)
}

func (r *rebalancer) endMove(e *entry) {
	delete(r.moves, e.moveFrom)
	e.moveFrom = 0
}

func (r *rebalancer) recordCompletion(job *runningJob, removalDelay time.Duration) {
	r.completedMoves = append(r.completedMoves, completedMove{job.movedFrom, job.movedBytes, time.Now().Add(removalDelay + protocol.HeartbeatInterval)})
	r.scheduleFollowUp()
}

// recordRefusal has the disk's next volume proposed soon, as long as some moves succeed.
func (r *rebalancer) recordRefusal() {
	if len(r.completedMoves) > 0 {
		r.scheduleFollowUp()
	}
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
			r.balance.AddBytes(job.movedFrom, -job.movedBytes) // the target's usage includes its grant
		}
	}
	r.completedMoves = slices.DeleteFunc(r.completedMoves, func(move completedMove) bool { return now.After(move.expiresAt) })
	for _, move := range r.completedMoves {
		r.balance.AddBytes(move.source, -move.sizeBytes)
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
