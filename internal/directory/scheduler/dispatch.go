package scheduler

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/sys/panics"
)

const (
	// maxRefusals is how many jobs of one urgency in a row may find no capacity before a round gives up on it.
	maxRefusals = 32
	// dispatchInterval is how often the backlog is tried although no job has ended.
	dispatchInterval = 500 * time.Millisecond
)

// jobTable holds the jobs that run or wait.
type jobTable struct {
	running map[cluster.JobID]*runningJob
	load    jobLoad
	// backlogs holds entries, and waitingCounts also covers those that wait for a retry.
	backlogs      [planner.UrgencyCount]list.List
	waitingCounts map[planner.Purpose]int
	// dispatchAt is when starting a job may next succeed.
	dispatchAt time.Time

	completedCount, failedCount int64
	lastFailure                 string
}

func newJobTable() jobTable {
	return jobTable{running: map[cluster.JobID]*runningJob{}, load: newJobLoad(), waitingCounts: map[planner.Purpose]int{}}
}

func (t *jobTable) markWaiting(e *entry, job *planner.Job) {
	e.purpose, e.urgency = job.Purpose, job.Urgency
	t.waitingCounts[e.purpose]++
}

func (t *jobTable) enqueueJob(e *entry, job *planner.Job) {
	t.markWaiting(e, job)
	if e.queued = t.backlogs[e.urgency].PushBack(e); t.backlogs[e.urgency].Len() <= maxRefusals {
		t.dispatchAt = time.Time{}
	}
}

func (t *jobTable) clearWaiting(e *entry) {
	if e.queued != nil {
		t.backlogs[e.urgency].Remove(e.queued)
	}
	if e.purpose != "" {
		t.waitingCounts[e.purpose]--
	}
	e.queued, e.purpose = nil, ""
}

// dispatchJobs starts queued jobs, most urgent first, while their nodes have capacity.
func (s *Scheduler) dispatchJobs(view state.View, now time.Time) error {
	if now.Before(s.jobs.dispatchAt) {
		return nil
	}
	s.jobs.dispatchAt = now.Add(dispatchInterval)
	budget := maxExamined
	for urgency := range s.jobs.backlogs {
		backlog := &s.jobs.backlogs[urgency]
		for turnCount, refusalCount := backlog.Len(), 0; turnCount > 0 && refusalCount < maxRefusals; turnCount-- {
			if budget--; budget == 0 {
				s.jobs.dispatchAt = now
				s.inbox.signal.Notify()
				return nil
			}
			oldest := backlog.Front()
			backlog.MoveToBack(oldest)
			isRefused, err := s.dispatchJob(view, oldest.Value.(*entry))
			if err != nil {
				return err
			}
			if refusalCount++; !isRefused {
				refusalCount = 0
			}
		}
	}
	return nil
}

// dispatchJob decides again, because the volume may have changed in the backlog. A refused job stays there.
func (s *Scheduler) dispatchJob(view state.View, e *entry) (isRefused bool, err error) {
	assessed, err := s.assessVolume(view, e)
	if err != nil {
		return false, err
	}
	if assessed == nil || assessed.Job == nil || assessed.Revise != nil || assessed.Job.Urgency != e.urgency {
		s.jobs.clearWaiting(e)
		s.scheduleEntry(e, time.Now())
		s.inbox.signal.Notify()
		return false, nil
	}
	placed := s.placeJob(e.moveFrom, assessed, s.options.Fleet.ChooseTargets)
	if placed == nil {
		if assessed.Job.Purpose == planner.Rebalance { // the rebalancer proposes another volume next time
			s.rebalancer.endMove(e)
			s.jobs.clearWaiting(e)
			s.scheduleEntry(e, time.Now())
		}
		return true, nil
	}
	s.cancelSchedule(e)
	s.startJob(e, assessed, placed)
	return false, nil
}

func (s *Scheduler) startJob(e *entry, assessed *assessment, placed *jobPlacement) {
	job := newRunningJob(assessed, placed)
	s.jobs.running[job.record.ID] = job
	s.jobs.load.addJob(placed, 1)
	if job.purpose == planner.Rebalance {
		s.rebalancer.recordMove(job, e.moveFrom, assessed.Job.Placement.SizeBytes)
	}
	// Operations that arrive later may cover deletes that were committed after this job started.
	servedOperations := slices.Clone(e.operations)
	ctx, cancel := context.WithCancelCause(s.term)
	if job.purpose != planner.Repair {
		e.preemptJob = cancel
	}
	s.actions.Go(func() { cancel(s.watchJob(ctx, job)) })
	s.startAction(e, func() func() {
		err := panics.Catch("job", func() error { return s.runJob(ctx, job, assessed) })
		cancel(nil)
		return func() {
			delete(s.jobs.running, job.record.ID)
			s.jobs.load.addJob(placed, -1)
			s.jobs.dispatchAt = time.Time{}
			s.rebalancer.endMove(e)
			s.recordJobResult(e, job, err)
			s.creditOperations(e, servedOperations, job, err)
		}
	})
}

func (s *Scheduler) recordJobResult(e *entry, job *runningJob, err error) {
	logger := s.options.Logger.With("job", job.record.ID, "volume", e.volume, "purpose", job.purpose, "targets", job.listNodes())
	switch {
	case err == nil:
		e.clearFailures()
		e.history, e.removal = planner.History{}, removalProgress{isTrashRewritten: e.history.HasStrandedTrash && job.record.Compacts}
		for _, target := range job.record.Targets {
			e.removal.verified = append(e.removal.verified, state.ShardKey{Shard: target.Shard, Disk: target.Disk})
		}
		if job.purpose == planner.Rebalance {
			s.rebalancer.scheduleFollowUp()
		}
		s.jobs.completedCount++
		s.options.FinishedJobs.WithLabelValues(string(job.purpose), "completed").Inc()
		logger.Info("job completed", "duration", time.Since(job.startedAt).Round(time.Millisecond))
	case s.term.Err() == nil && !errors.Is(err, errStaleDecision):
		e.recordFailure(err, job.purpose == planner.Repair)
		e.history.RecordFailure(job.plan, errcode.GetCode(err))
		s.jobs.failedCount++
		s.jobs.lastFailure = string(job.purpose) + " of volume " + e.volume.String() + ": " + err.Error()
		s.options.FinishedJobs.WithLabelValues(string(job.purpose), "failed").Inc()
		logger.Warn("job failed", "failure_count", e.failureCount, "error", err)
	}
}
