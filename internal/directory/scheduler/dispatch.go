package scheduler

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/fleet"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
)

const (
	// maxRefusals is how many jobs of one urgency in a row may find no capacity before a round gives up on it.
	maxRefusals = 32
	// maxRebuildFailures in a row make a stripe be rewritten, which needs no deleted needle. A rebuild that lacks
	// one cannot report rpc.CodeCorrupt while the holder of a lost fragment is silent.
	maxRebuildFailures = 5
	// dispatchInterval is how often the backlog is tried although no job has ended.
	dispatchInterval = 500 * time.Millisecond
)

// slot counts the jobs of one class on one node. Repairs have their own, so they never wait for a rewrite.
type slot struct {
	node               string
	isRepair, isSource bool
}

// jobTable holds the jobs that run or wait.
type jobTable struct {
	running    map[cluster.JobID]*runningJob
	slotCounts map[slot]int
	// backlogs holds entries, and waitingCounts also covers those that wait for a retry.
	backlogs      [planner.UrgencyCount]list.List
	waitingCounts map[planner.Purpose]int
	// dispatchAt is when starting a job may next succeed.
	dispatchAt time.Time

	completedCount, failedCount int64
	lastFailure                 string
}

func newJobTable() jobTable {
	return jobTable{running: map[cluster.JobID]*runningJob{}, slotCounts: map[slot]int{}, waitingCounts: map[planner.Purpose]int{}}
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
	if assessed == nil || assessed.Job == nil || assessed.Job.Urgency != e.urgency {
		s.jobs.clearWaiting(e)
		s.scheduleEntry(e, time.Now())
		s.inbox.signal.Notify()
		return false, nil
	}
	targets, slots := s.placeJob(e, assessed)
	if targets == nil {
		if assessed.Job.Purpose == planner.Rebalance { // the rebalancer proposes another volume next time
			s.rebalancer.endMove(e)
			s.jobs.clearWaiting(e)
			s.scheduleEntry(e, time.Now())
		}
		return true, nil
	}
	s.cancelSchedule(e)
	s.startJob(e, assessed, targets, slots)
	return false, nil
}

// placeJob returns a job's targets and the slots that it occupies, or nil if it cannot start now.
func (s *Scheduler) placeJob(e *entry, assessed *assessment) ([]fleet.Target, []slot) {
	job := assessed.Job
	isRepair := job.Purpose == planner.Repair
	var slots []slot
	// One replica supplies a whole job, whereas a stripe spreads the reads by itself.
	if index := slices.IndexFunc(assessed.Volume.Copies, func(stored state.Copy) bool {
		return stored.Stripe == nil && assessed.Volume.IsComplete(stored) && assessed.Disks[stored.Disk].Availability == planner.Available
	}); index >= 0 {
		slots = append(slots, slot{node: assessed.Disks[assessed.Volume.Copies[index].Disk].Node, isRepair: isRepair, isSource: true})
		if s.jobs.slotCounts[slots[0]] >= s.options.JobsPerNode {
			return nil, nil
		}
	}
	request := job.Placement
	request.Count, request.IgnoresLoad = len(job.Targets), true
	request.IsEligible = func(disk *placement.Disk) bool {
		if job.Purpose == planner.Rebalance && !s.rebalancer.balance.IsUsefulMove(e.moveFrom, disk.ID, request.SizeBytes) {
			return false
		}
		canWait := job.Urgency > planner.UrgencyRequested
		return (!canWait || !disk.Degraded) && s.jobs.slotCounts[slot{node: disk.Node, isRepair: isRepair}] < s.options.JobsPerNode
	}
	targets := s.options.Fleet.ChooseTargets(request)
	if len(targets) < job.MinTargetCount {
		return nil, nil
	}
	for _, target := range targets {
		slots = append(slots, slot{node: target.Node, isRepair: isRepair})
	}
	return targets, slots
}

func (s *Scheduler) startJob(e *entry, assessed *assessment, targets []fleet.Target, slots []slot) {
	job := newRunningJob(assessed, targets)
	s.jobs.running[job.record.ID] = job
	for _, occupied := range slots {
		s.jobs.slotCounts[occupied]++
	}
	if job.purpose == planner.Rebalance {
		s.rebalancer.recordMove(job, e.moveFrom, assessed.Job.Placement.SizeBytes)
	}
	// Operations that arrive later may concern deletes that this job does not know.
	servedOperations := slices.Clone(e.operations)
	ctx, cancel := context.WithCancelCause(s.term)
	if job.purpose != planner.Repair {
		e.preemptJob = cancel
	}
	s.actions.Go(func() { cancel(s.watchJob(ctx, job)) })
	s.startAction(e, func() func() {
		err := s.runJob(ctx, job, assessed)
		cancel(nil)
		return func() {
			delete(s.jobs.running, job.record.ID)
			for _, occupied := range slots {
				if s.jobs.slotCounts[occupied]--; s.jobs.slotCounts[occupied] == 0 {
					delete(s.jobs.slotCounts, occupied)
				}
			}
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
		e.cannotRebuild = false
		if job.purpose == planner.Rebalance {
			s.rebalancer.scheduleFollowUp()
		}
		s.jobs.completedCount++
		s.options.FinishedJobs.WithLabelValues(string(job.purpose), "completed").Inc()
		logger.Info("job completed", "duration", time.Since(job.startedAt).Round(time.Millisecond))
	case s.term.Err() == nil && !errors.Is(err, errStaleDecision):
		e.recordFailure(err, job.purpose == planner.Repair)
		if job.record.Kind == rpc.RebuildFragments && (rpc.GetCode(err) == rpc.CodeCorrupt || e.failureCount >= maxRebuildFailures) {
			e.cannotRebuild = true
		}
		s.jobs.failedCount++
		s.jobs.lastFailure = string(job.purpose) + " of volume " + e.volume.String() + ": " + err.Error()
		s.options.FinishedJobs.WithLabelValues(string(job.purpose), "failed").Inc()
		logger.Warn("job failed", "failure_count", e.failureCount, "error", err)
	}
}
