package scheduler

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	maxOperations          = 64
	maxPendingPerOperation = 2048
	maxProblems            = 10
	maxScrubbingStores     = 64
	operationRecheckDelay  = 2 * time.Second
	operationRetention     = 10 * time.Minute
	failureRetention       = 24 * time.Hour
	// An operation fails for a volume after maxJobFailures consecutive job failures, or blockedTimeout after entry.blockedAt.
	maxJobFailures = 5
	blockedTimeout = 30 * time.Second
)

// operation is an administrator's request in progress.
type operation struct {
	keepsTrash   bool
	progress     protocol.Operation
	pendingCount int
	isEnumerated bool
	startedAt    time.Time
	// endedAt is set once no volume is pending.
	endedAt time.Time
}

func (o *operation) recordProblem(counter *int, subject any, problem string) {
	*counter++
	if len(o.progress.Problems) < maxProblems {
		o.progress.Problems = append(o.progress.Problems, fmt.Sprintf("%v: %s", subject, problem))
	}
}

// StartOperation serves protocol.StartOperation.
func (s *Scheduler) StartOperation(ctx context.Context, request protocol.StartOperationRequest) (protocol.Operation, error) {
	if !s.options.State.GetMeta().IsImported() {
		return protocol.Operation{}, state.ErrNotImported
	}
	kinds := []protocol.OperationKind{
		protocol.OperationSeal, protocol.OperationConvert, protocol.OperationCompact, protocol.OperationScrub, protocol.OperationAcceptLoss,
		protocol.OperationConfirmTails,
	}
	if !slices.Contains(kinds, request.Kind) {
		return protocol.Operation{}, errcode.Errorf(errcode.Invalid, "operation kind is %q, expected seal, convert, compact, scrub, accept-loss or confirm-tails", request.Kind)
	}
	var volume *state.Volume
	if request.Volume != nil {
		var err error
		if volume, err = s.options.State.GetVolume(*request.Volume); err != nil {
			return protocol.Operation{}, err
		} else if volume == nil {
			return protocol.Operation{}, errcode.Errorf(errcode.Invalid, "volume %s does not exist", *request.Volume)
		}
	}
	if err := s.addOperation(request, volume); err != nil {
		return protocol.Operation{}, err
	}
	return s.GetOperation(ctx, request.ID)
}

func (s *Scheduler) addOperation(request protocol.StartOperationRequest, volume *state.Volume) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.operations[request.ID] != nil {
		return nil
	}
	runningCount := 0
	for _, other := range s.operations {
		if other.endedAt.IsZero() {
			runningCount++
		}
	}
	if runningCount >= maxOperations {
		return errcode.Errorf(errcode.Overloaded, "%d operations are running", runningCount)
	}
	added := &operation{progress: protocol.Operation{ID: request.ID, Kind: request.Kind}, keepsTrash: request.KeepsTrash, startedAt: time.Now()}
	if volume != nil {
		added.progress.Subject = volume.Volume.ID.String()
	}
	s.operations[request.ID] = added
	switch {
	case request.Kind == protocol.OperationScrub:
		s.startScrub(added, volume)
	case volume != nil:
		s.attachOperation(added, volume.Volume.ID)
		added.isEnumerated = true
	case request.Kind == protocol.OperationCompact:
		go s.startFullCompaction(added, request.IsForced)
	case request.Kind == protocol.OperationSeal, request.Kind == protocol.OperationConfirmTails:
		s.scans.queue = append(s.scans.queue, &scan{list: state.View.ListPendingWorkIDs, operation: added})
	default:
		s.scans.queue = append(s.scans.queue, &scan{list: state.View.ListVolumeIDs, operation: added})
	}
	s.inbox.signal.Notify()
	return nil
}

// GetOperation serves protocol.GetOperation.
func (s *Scheduler) GetOperation(_ context.Context, id protocol.OperationID) (protocol.Operation, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found := s.operations[id]
	if found == nil {
		return protocol.Operation{}, errcode.Errorf(errcode.Conflict, "this leader has no operation %016x", uint64(id))
	}
	return found.getProgress(), nil
}

func (o *operation) getProgress() protocol.Operation {
	progress := o.progress
	progress.Problems, progress.Age = slices.Clone(progress.Problems), time.Since(o.startedAt)
	return progress
}

func (s *Scheduler) expireOperations(now time.Time) {
	maps.DeleteFunc(s.operations, func(_ protocol.OperationID, o *operation) bool {
		if o.endedAt.IsZero() && o.isEnumerated && o.pendingCount == 0 {
			o.endedAt, o.progress.Finished = now, true
		}
		retention := operationRetention
		if o.progress.FailedCount > 0 {
			retention = failureRetention
		}
		return !o.endedAt.IsZero() && now.Sub(o.endedAt) > retention
	})
}

func (s *Scheduler) attachOperation(o *operation, id cluster.VolumeID) {
	e := s.getEntry(id)
	e.operations = append(e.operations, o)
	e.clearFailures()
	e.recoveryCount, e.removal.feedVersion = 0, 0
	o.pendingCount++
	o.progress.TotalCount++
	s.scheduleEntry(e, time.Now())
}

func (e *entry) hasOperation(kind protocol.OperationKind) bool {
	return slices.ContainsFunc(e.operations, func(o *operation) bool { return o.progress.Kind == kind })
}

func (e *entry) needsCompaction() bool {
	return slices.ContainsFunc(e.operations, func(o *operation) bool {
		return o.progress.Kind == protocol.OperationCompact && !slices.Contains(e.compacted, o)
	})
}

// keepsTrash reports whether the volume has a compaction, and none that has yet to purge its trash.
func (e *entry) keepsTrash() bool {
	return e.hasOperation(protocol.OperationCompact) && !slices.ContainsFunc(e.operations, func(o *operation) bool {
		return o.progress.Kind == protocol.OperationCompact && !o.keepsTrash && !slices.Contains(e.compacted, o)
	})
}

// detachOperations ends the operations for which record, which has to count the outcome, returns true.
func (e *entry) detachOperations(record func(*operation) bool) {
	e.operations = slices.DeleteFunc(e.operations, func(o *operation) bool {
		isEnded := record(o)
		if isEnded {
			o.pendingCount--
		}
		return isEnded
	})
}

func (s *Scheduler) failOperations(e *entry, problem string) {
	e.detachOperations(func(o *operation) bool {
		o.recordProblem(&o.progress.FailedCount, "volume "+e.volume.String(), problem)
		return true
	})
}

// settleOperations ends the operations for which the volume is as requested, or cannot become so.
func (s *Scheduler) settleOperations(e *entry, assessed *assessment) {
	e.detachOperations(func(o *operation) bool {
		isDone, blocker := evaluateOperation(o.progress.Kind, slices.Contains(e.compacted, o), assessed)
		if isDone {
			o.progress.DoneCount++
		} else if blocker != "" {
			o.recordProblem(&o.progress.SkippedCount, "volume "+e.volume.String(), blocker)
		}
		return isDone || blocker != ""
	})
	areJobsAdvancing := len(s.jobs.running) > 0 || !e.blockedAt.IsZero() && s.jobs.completedAt.After(e.blockedAt)
	if e.lastFailure != "" && e.hasOperation(protocol.OperationAcceptLoss) { // its job has had its turn, and a resync runs for days
		areJobsAdvancing = false
	}
	switch {
	case len(e.operations) == 0:
		e.blockedAt, e.compacted = time.Time{}, nil
	case assessed.Job != nil && areJobsAdvancing, e.removal.attemptCount == 0 && assessed.Now.Before(e.removal.dueAt),
		assessed.UnderReplicatedVolume != nil && assessed.Volume.Sealed && assessed.Now.Before(assessed.RepairsHeldUntil):
		e.blockedAt = time.Time{}
	case e.blockedAt.IsZero():
		e.blockedAt = assessed.Now
	case assessed.Now.Sub(e.blockedAt) > blockedTimeout:
		s.failOperations(e, explainBlockage(e, assessed))
	}
}

func evaluateOperation(kind protocol.OperationKind, wasCompacted bool, assessed *assessment) (isDone bool, blocker string) {
	class := assessed.Volume.GetClass()
	switch {
	case kind == protocol.OperationSeal:
		return class != state.Unsealed, ""
	case kind == protocol.OperationConfirmTails:
		return !assessed.Volume.HasUnverifiedTail(), ""
	case assessed.Revise != nil:
		return false, ""
	case kind == protocol.OperationAcceptLoss:
		// Only the repair of an unreadable volume finds out which needles are missing.
		return assessed.planLossAcceptance() == nil && (assessed.Job == nil || assessed.Job.Urgency != planner.UrgencyUnreadable), ""
	case class == state.Unsealed:
		return false, "is not sealed"
	case kind == protocol.OperationCompact:
		return assessed.IsCompact || wasCompacted && !assessed.HasSurplus, ""
	case class == state.Replicated && assessed.MachineCount < planner.MinStripeMachines:
		return false, fmt.Sprintf("the site has %d machines, and conversion needs %d", assessed.MachineCount, planner.MinStripeMachines)
	}
	return class != state.Replicated && !assessed.HasSurplus, ""
}

// planLossAcceptance returns nil if the volume raises no alarm that an acceptance would end.
func (a *assessment) planLossAcceptance() *state.SealVolume {
	volume := a.Volume
	hasAlarm := a.UnderReplicatedVolume != nil && (!volume.Sealed || a.UnderReplicatedVolume.MissingCount > 0 || a.UnderReplicatedVolume.IsUnconfirmed)
	if !hasAlarm && !volume.HasUnverifiedTail() {
		return nil
	}
	command := planner.PlanLossAcceptance(a.Input)
	if command == nil || volume.IsLengthConfirmed() && volume.AcceptedLoss.Union(command.AcceptedLoss) == volume.AcceptedLoss {
		return nil
	}
	return command
}

func explainBlockage(e *entry, assessed *assessment) string {
	switch {
	case !assessed.Volume.Sealed:
		return "none of its write replicas answers"
	case assessed.UnderReplicatedVolume != nil:
		return assessed.UnderReplicatedVolume.Reason
	case e.removal.blocker != "":
		return e.removal.blocker
	case assessed.Job != nil:
		return "too few healthy machines have room for it"
	}
	return "one of its stores does not respond"
}

// creditOperations applies a job's result to its operations. One compaction suffices even if deletes continue, and
// maxJobFailures consecutive failures fail the operation for the volume.
func (s *Scheduler) creditOperations(e *entry, served []*operation, job *runningJob, err error) {
	if !e.lacksSpace {
		e.blockedAt = time.Time{}
	}
	if e.failureCount >= maxJobFailures {
		s.failOperations(e, e.lastFailure)
	}
	if err == nil && job.record.Compacts {
		e.compacted = served
	}
}
