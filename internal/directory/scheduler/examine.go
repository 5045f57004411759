package scheduler

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	minBackoff        = 500 * time.Millisecond
	maxBackoff        = 5 * time.Minute
	commandRetryDelay = 2 * time.Second
	maxRepairBackoff  = 30 * time.Second
	// maxQueuedWidenings bounds the leader's memory when all old volumes become due at once. The sweep finds the others again.
	maxQueuedWidenings = 20_000
)

// assessment is a volume's record with the planner's decision on it.
type assessment struct {
	planner.Input
	planner.Decision
	// redating is nil unless trash has a date in the future.
	redating state.Command
}

func (a *assessment) isRepairDue() bool { return a.Job != nil && a.Job.Purpose.RestoresRedundancy() }

// examineVolume replaces whatever was scheduled for a volume by what it needs now.
func (s *Scheduler) examineVolume(view state.View, id cluster.VolumeID) error {
	e := s.getEntry(id)
	assessed, err := s.assessVolume(view, e)
	if err != nil {
		return err
	}
	s.cancelSchedule(e)
	if assessed == nil {
		s.failOperations(e, "does not exist")
		s.resync.RemoveVolume(id)
		s.lostVolumes.setRepairBytes(id, 0)
		delete(s.keptStripes, id)
		delete(s.demoter.chosen, id)
		delete(s.entries, id)
		return nil
	}
	s.recordAssessment(e, assessed)
	if e.isBusy {
		if e.preemptJob != nil && assessed.isRepairDue() {
			e.preemptJob(errStaleDecision)
		}
		if e.cancelResync != nil && !assessed.isResyncDue() { // reused disks have brought the volume
			e.cancelResync(errStaleDecision)
		}
		if e.cancelRemoval != nil && assessed.UnderReplicatedVolume != nil && assessed.Removal == nil {
			e.cancelRemoval(errStaleDecision)
		}
		return nil
	}
	s.settleOperations(e, assessed)
	nextAt := s.startWork(e, assessed)
	switch {
	case e.isBusy:
	case len(e.operations) > 0:
		s.scheduleEntry(e, planner.GetEarliest(nextAt, assessed.Now.Add(operationRecheckDelay)))
	case !nextAt.IsZero() && nextAt.Sub(assessed.Now) < timerHorizon:
		s.scheduleEntry(e, nextAt)
	case assessed.isResyncDue() && e.history != planner.History{}: // the next job needs that history
	case e.queued == nil:
		delete(s.entries, id)
	}
	return nil
}

func (s *Scheduler) cancelSchedule(e *entry) {
	if e.heapIndex >= 0 {
		heap.Remove(&s.timers, e.heapIndex)
	}
	s.jobs.clearWaiting(e)
}

// assessVolume returns nil for an unknown volume.
func (s *Scheduler) assessVolume(view state.View, e *entry) (*assessment, error) {
	volume, err := view.GetVolume(e.volume)
	if volume == nil || err != nil {
		return nil, err
	}
	input := s.options.Fleet.NewPlannerInput(volume)
	input.Policy, input.History, input.MoveFrom = s.options.Policy, e.history, e.moveFrom
	input.ForceConvert, input.ForceCompact = e.hasOperation(protocol.OperationConvert), e.needsCompaction()
	input.KeepsTrash = e.keepsTrash()
	earlier, later := s.options.State.GetClockCorrection(input.Now)
	input.ClockCorrection, input.ClockSpread = earlier, later-earlier
	if input.Tombstones, input.Trash, err = view.GetTrash(e.volume, input.GetTrashSinceUnix(), math.MaxInt64); err != nil {
		return nil, err
	}
	input.Trash.AndNot(state.ListEraseMarks(input.Tombstones))
	input.RepairsHeldUntil, input.Resync = s.getRepairHoldEnd(volume, input.Now), s.newResyncInput(e.volume, s.options.State.GetMeta())
	if input.ImportedGarbageUnix, err = s.findImportedGarbageUnix(view, &input); err != nil {
		return nil, err
	}
	if input.KeepsRecord, err = s.needsCopyLinks(view, volume); err != nil {
		return nil, err
	}
	input.LostVolumesExceedSpace = s.lostVolumes.exceedsFreeSpace()
	s.demoter.fillInput(&input)
	redating, err := s.planRedating(view, &input)
	return &assessment{Input: input, Decision: planner.Decide(input), redating: redating}, err
}

// getAdoptionEnd returns until when a rebuilt directory builds no shard that a store may still report.
func (s *Scheduler) getAdoptionEnd(now time.Time) time.Time {
	rebuiltAt := time.Unix(s.options.State.GetMeta().RebuiltUnix, 0)
	if rebuiltAt.After(now) { // by a wrong clock
		return time.Time{}
	}
	return rebuiltAt.Add(s.options.AdoptionDelay)
}

// getRepairHoldEnd also lets the other reused disks of volume arrive, as if their nodes had been down since the last one did.
func (s *Scheduler) getRepairHoldEnd(volume *state.Volume, now time.Time) time.Time {
	end, reusedAt := s.getAdoptionEnd(now), time.Unix(volume.ReusedUnix, 0)
	if graceEnd := reusedAt.Add(s.options.RepairGrace); volume.ReusedUnix != 0 && !reusedAt.After(now) && graceEnd.After(end) {
		return graceEnd
	}
	return end
}

// needsCopyLinks reports whether a drop would delete the links to copies that an absent disk may still have. The sweep
// drops the volume later.
func (s *Scheduler) needsCopyLinks(view state.View, volume *state.Volume) (bool, error) {
	if !volume.CanBeDropped() || !volume.IsExpired() {
		return false, nil
	}
	if hasCopies, err := view.HasExpiringCopies(volume.Volume.ID); !hasCopies {
		return false, err
	}
	blocker, err := s.options.FindPurgeBlocker(view, volume)
	return blocker != "", err
}

func (s *Scheduler) recordAssessment(e *entry, assessed *assessment) {
	created := assessed.Volume.Volume
	s.garbageAges.recordVolume(assessed.Volume)
	s.keptStripes.recordVolume(&assessed.Input)
	s.lostVolumes.setRepairBytes(created.ID, assessed.LostVolumeBytes)
	if assessed.isResyncDue() {
		s.resync.AddVolume(created.ID)
	} else {
		s.resync.RemoveVolume(created.ID)
	}
	if assessed.UnderReplicatedVolume != nil && (!assessed.isResyncDue() || e.isBusy || e.lastFailure != "") {
		s.underReplicated[created.ID] = *assessed.UnderReplicatedVolume
	} else {
		delete(s.underReplicated, created.ID)
	}
	if created.ID.GetIncarnation().GetSite() != s.options.Site {
		return
	}
	if assessed.Volume.Sealed {
		delete(s.writers[created.WriterNode], created.ID)
		return
	}
	if s.writers[created.WriterNode] == nil {
		s.writers[created.WriterNode] = map[cluster.VolumeID]struct{}{}
	}
	s.writers[created.WriterNode][created.ID] = struct{}{}
}

// startWork starts an action or queues a job. It returns when to examine the volume again, or zero.
func (s *Scheduler) startWork(e *entry, assessed *assessment) time.Time {
	volume, now := assessed.Volume, assessed.Now
	if assessed.Job == nil || assessed.Job.Purpose != planner.Rebalance {
		s.rebalancer.endMove(e)
	}
	isDue := func(at time.Time) bool { return !at.IsZero() && !now.Before(at) }
	command, recoverAt, removeAt, searchAt := e.chooseCommand(assessed), s.scheduleRecovery(e, assessed), s.scheduleRemoval(e, assessed), e.scheduleSearch(assessed)
	nextAt := planner.GetEarliest(planner.GetEarliest(assessed.RecheckAt, recoverAt), planner.GetEarliest(removeAt, searchAt))
	if mark := s.planCompactionMark(assessed); mark != nil {
		command = mark
	}
	if voteAt := s.getExpiryVoteTime(assessed); isDue(voteAt) {
		command = state.VoteForExpiry{Volume: e.volume}
	} else {
		nextAt = planner.GetEarliest(nextAt, voteAt)
	}
	if e.needsMeasurement(assessed) {
		nextAt = planner.GetEarliest(nextAt, e.measureAt)
	}
	purgeAt := s.schedulePurge(e, assessed)
	nextAt = planner.GetEarliest(nextAt, purgeAt)
	acceptance, isSeal := command.(state.SealVolume)
	switch {
	case isDue(recoverAt):
		s.startRecovery(e, volume)
	case command != nil && now.Before(e.commandRetryAt):
		return planner.GetEarliest(recoverAt, e.commandRetryAt)
	case isSeal && acceptance.Tail != metadata.TailVerified:
		s.startLossAcceptance(e, volume, acceptance)
	case command != nil:
		s.startCommand(e, command)
	case isDue(searchAt):
		s.startSearch(e, assessed)
	case isDue(removeAt):
		s.startRemoval(e, assessed)
	case e.needsMeasurement(assessed) && !now.Before(e.measureAt):
		s.startMeasurement(e, assessed)
	case isDue(purgeAt):
		s.startPurge(e, assessed)
	case assessed.Job == nil:
		e.clearFailures()
		e.lacksSpace = false
	case !removeAt.IsZero() && e.removal.attemptCount == 0 && !assessed.isRepairDue():
		// The next job waits until the previous one has freed its space.
	case now.Before(e.retryAt) && (e.hasRepairFailed || !assessed.isRepairDue()):
		s.jobs.markWaiting(e, assessed.Job)
		return planner.GetEarliest(nextAt, e.retryAt)
	case assessed.Job.Purpose == planner.Widen && s.jobs.waitingCounts[planner.Widen] >= maxQueuedWidenings:
	case assessed.isResyncDue():
		s.resync.MarkReady(e.volume)
	default:
		s.jobs.enqueueJob(e, assessed.Job)
	}
	return nextAt
}

// chooseCommand returns the change that the record needs before any other work, or nil.
func (e *entry) chooseCommand(assessed *assessment) state.Command {
	switch job := assessed.Volume.Job; {
	case job != nil:
		return state.AbortJob{Volume: e.volume, Job: job.ID} // an earlier leader started the job
	case assessed.Revise != nil:
		return *assessed.Revise
	case assessed.redating != nil:
		return assessed.redating
	case e.hasOperation(protocol.OperationConfirmTails) && assessed.Volume.HasUnverifiedTail():
		return state.SealVolume{Volume: e.volume, FinalLength: new(assessed.Volume.FinalLength), Unanswered: assessed.Volume.Unanswered, Tail: metadata.TailVerified}
	case e.hasOperation(protocol.OperationAcceptLoss):
		if acceptance := assessed.planLossAcceptance(); acceptance != nil {
			return *acceptance
		}
	}
	return nil
}

func (s *Scheduler) startCommand(e *entry, command state.Command) {
	s.actionCount++
	s.startAction(e, func() func() {
		_, err := s.options.State.Propose(s.term, command)
		return func() {
			s.actionCount--
			// A conflict only means that the volume changed after the decision.
			if err != nil && errcode.GetCode(err) != errcode.Conflict {
				e.commandRetryAt = time.Now().Add(commandRetryDelay)
			}
		}
	})
}

func (e *entry) recordFailure(err error, isRepair bool) {
	limit := maxBackoff
	if isRepair {
		limit = maxRepairBackoff
	}
	e.retryAt = time.Now().Add(getBackoff(e.failureCount, limit))
	e.failureCount++
	e.lastFailure, e.hasRepairFailed = err.Error(), isRepair
}

func (e *entry) clearFailures() {
	e.failureCount, e.lastFailure, e.retryAt, e.hasRepairFailed = 0, "", time.Time{}, false
}

// getBackoff doubles with each earlier attempt, and is shortened at random by up to a quarter.
func getBackoff(attemptCount int, limit time.Duration) time.Duration {
	backoff := min(minBackoff<<min(attemptCount, 16), limit)
	return backoff - rand.N(backoff/4)
}
