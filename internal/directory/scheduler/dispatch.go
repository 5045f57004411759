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
	// backlogs holds entries. Those that have found no space move to spaceBacklogs, where they delay no other job.
	backlogs, spaceBacklogs [planner.UrgencyCount]list.List
	// waitingCounts also covers the entries that wait for a retry. noSpaceCounts is the part that has lacksSpace.
	waitingCounts, noSpaceCounts map[planner.Purpose]int
	// dispatchAt is when starting a job may next succeed, and spaceDispatchAt when spaceBacklogs are tried again.
	dispatchAt, spaceDispatchAt time.Time
	// completedAt is the end of the latest successful job.
	completedAt time.Time

	completedCount, failedCount int64
	lastFailure                 string
}

func newJobTable() jobTable {
	return jobTable{
		running: map[cluster.JobID]*runningJob{}, load: newJobLoad(),
		waitingCounts: map[planner.Purpose]int{}, noSpaceCounts: map[planner.Purpose]int{},
	}
}

func (t *jobTable) markWaiting(e *entry, job *planner.Job) {
	e.purpose, e.urgency = job.Purpose, job.Urgency
	if t.waitingCounts[e.purpose]++; e.lacksSpace {
		t.noSpaceCounts[e.purpose]++
	}
}

func (t *jobTable) enqueueJob(e *entry, job *planner.Job) {
	t.markWaiting(e, job)
	if e.queued = t.backlogs[e.urgency].PushBack(e); t.backlogs[e.urgency].Len() <= maxRefusals {
		t.dispatchAt = time.Time{}
	}
}

// requeueJob puts a refused job at the end of the backlog for its cause.
func (t *jobTable) requeueJob(e *entry, job *planner.Job, lacksSpace bool) {
	t.clearWaiting(e)
	backlog := &t.backlogs[job.Urgency]
	if e.lacksSpace = lacksSpace; lacksSpace {
		backlog = &t.spaceBacklogs[job.Urgency]
	}
	t.markWaiting(e, job)
	e.queued = backlog.PushBack(e)
}

func (t *jobTable) clearWaiting(e *entry) {
	if e.queued != nil { // Remove ignores an element of another list
		t.backlogs[e.urgency].Remove(e.queued)
		t.spaceBacklogs[e.urgency].Remove(e.queued)
	}
	if e.purpose != "" {
		if t.waitingCounts[e.purpose]--; e.lacksSpace {
			t.noSpaceCounts[e.purpose]--
		}
	}
	e.queued, e.purpose = nil, ""
}

// getUrgencyLimit returns the first urgency whose work does not start.
func getUrgencyLimit(isYielding bool) planner.Urgency {
	if isYielding {
		return planner.UrgencyScheduled
	}
	return planner.UrgencyCount
}

// dispatchJobs starts queued jobs, most urgent first, while their nodes have capacity.
func (s *Scheduler) dispatchJobs(view state.View, now time.Time) error {
	t := &s.jobs
	if now.Before(t.dispatchAt) {
		return nil
	}
	t.dispatchAt = now.Add(dispatchInterval)
	isSpaceRetryDue := !now.Before(t.spaceDispatchAt)
	if isSpaceRetryDue {
		t.spaceDispatchAt = t.dispatchAt
	}
	if s.lostVolumes.totalBytes > 0 {
		s.lostVolumes.freeBytes = s.options.Fleet.MeasureSpace().FreeBytes
	}
	budget := maxExamined
	urgencyLimit := getUrgencyLimit(s.options.Fleet.ShouldJobsYield())
	if s.options.Fleet.AwaitsFirstReports() {
		urgencyLimit = planner.UrgencyAtRisk + 1
	}
	for urgency := range urgencyLimit {
		spaceBacklog := &t.spaceBacklogs[urgency]
		if previousCount := spaceBacklog.Len(); isSpaceRetryDue {
			if err := s.dispatchBacklog(view, spaceBacklog, &budget); err != nil {
				return err
			}
			if spaceBacklog.Len() < previousCount { // space has returned
				t.spaceDispatchAt = now
			}
		}
		previousCount := spaceBacklog.Len()
		if err := s.dispatchBacklog(view, &t.backlogs[urgency], &budget); err != nil {
			return err
		}
		if budget == 0 || spaceBacklog.Len() > previousCount {
			t.dispatchAt = now
			s.inbox.signal.Notify()
		}
	}
	return s.dispatchResyncs(view, now)
}

// dispatchBacklog tries each job once at most, and deducts the attempts from budget.
func (s *Scheduler) dispatchBacklog(view state.View, backlog *list.List, budget *int) error {
	for turnCount, refusalCount := backlog.Len(), 0; turnCount > 0 && refusalCount < maxRefusals && *budget > 0; turnCount-- {
		*budget--
		isRefused, err := s.dispatchJob(view, backlog.Front().Value.(*entry))
		if err != nil {
			return err
		}
		if refusalCount++; !isRefused {
			refusalCount = 0
		}
	}
	return nil
}

// dispatchJob decides again, because the volume may have changed in the backlog. A refused job is queued again.
func (s *Scheduler) dispatchJob(view state.View, e *entry) (isRefused bool, err error) {
	assessed, err := s.assessVolume(view, e)
	if err != nil {
		return false, err
	}
	if assessed == nil || assessed.Job == nil || assessed.Revise != nil || assessed.Job.Urgency != e.urgency || assessed.isResyncDue() {
		s.jobs.clearWaiting(e)
		s.scheduleEntry(e, time.Now())
		s.inbox.signal.Notify()
		return false, nil
	}
	s.lostVolumes.setRepairBytes(e.volume, assessed.LostVolumeBytes) // a holder may have responded since the examination
	placed, lacksSpace := s.placeJob(e.moveFrom, assessed, s.options.Fleet.ChooseTargets)
	if placed == nil {
		if assessed.Job.Purpose == planner.Rebalance { // the rebalancer proposes another volume next time
			s.rebalancer.endMove(e)
			s.jobs.clearWaiting(e)
			s.scheduleEntry(e, time.Now())
			s.rebalancer.recordRefusal()
		} else {
			s.jobs.requeueJob(e, assessed.Job, lacksSpace)
			if e.needsMeasurement(assessed) {
				s.scheduleEntry(e, time.Now().Add(max(time.Until(e.measureAt), 0)))
			}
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
	e.lacksSpace = false
	endGrant := s.options.Fleet.GrantSpace(placed.targets, assessed.Job.Placement.SizeBytes)
	if job.purpose == planner.Rebalance {
		s.rebalancer.recordMove(job, e.moveFrom, assessed.Job.Placement.SizeBytes)
	}
	// Operations that arrive later may cover deletes that were committed after this job started.
	servedOperations := slices.Clone(e.operations)
	ctx, cancel := context.WithCancelCause(s.term)
	if !job.purpose.RestoresRedundancy() {
		e.preemptJob = cancel
	} else if job.purpose == planner.Resync {
		e.cancelResync = cancel
	}
	s.actions.Go(func() { cancel(s.watchJob(ctx, job)) })
	s.startAction(e, func() func() {
		err := panics.Catch("job", func() error { return s.runJob(ctx, job, assessed) })
		cancel(nil)
		endGrant()
		return func() {
			delete(s.jobs.running, job.record.ID)
			s.jobs.load.addJob(placed, -1)
			s.jobs.dispatchAt = time.Time{}
			s.rebalancer.endMove(e)
			s.resync.EndJob(e.volume)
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
			s.rebalancer.recordCompletion(job, s.options.RemovalDelay)
		}
		s.jobs.completedCount, s.jobs.completedAt = s.jobs.completedCount+1, time.Now()
		s.options.FinishedJobs.WithLabelValues(string(job.purpose), "completed").Inc()
		logger.Info("job completed", "duration", time.Since(job.startedAt).Round(time.Millisecond))
	case errcode.GetCode(err) == errcode.NoSpace: // the shard exceeds its estimate, or an upload or other data took the space
		e.retryAt, e.hasRepairFailed = time.Now().Add(getBackoff(e.history.NoSpaceCount, maxRepairBackoff)), job.purpose.RestoresRedundancy()
		e.lacksSpace = true
		e.history.RecordFailure(job.plan, errcode.NoSpace)
		s.options.FinishedJobs.WithLabelValues(string(job.purpose), "no_space").Inc()
		logger.Info("job waits for space", "error", err)
	case s.term.Err() == nil && !errors.Is(err, errStaleDecision):
		e.recordFailure(err, job.purpose.RestoresRedundancy())
		e.history.RecordFailure(job.plan, errcode.GetCode(err))
		s.jobs.failedCount++
		s.jobs.lastFailure = string(job.purpose) + " of volume " + e.volume.String() + ": " + err.Error()
		s.options.FinishedJobs.WithLabelValues(string(job.purpose), "failed").Inc()
		logger.Warn("job failed", "failure_count", e.failureCount, "error", err)
	}
}
