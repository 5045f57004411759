package scheduler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/fleet"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// maxRemovals is separate from maxActions, because a removal may wait minutes for the verification of a shard.
	maxRemovals = 256
	// shardCallTimeout bounds an inspection or the removal of a file.
	shardCallTimeout = 30 * time.Second
)

// removalProgress is the part of an entry that concerns the volume's surplus shards.
type removalProgress struct {
	// dueAt is RemovalDelay after the route reached feedVersion, or the time of the next attempt.
	dueAt        time.Time
	feedVersion  uint64
	attemptCount int
	// verified lists the shards that the latest job has just read back. It serves one attempt, unless that has to
	// wait for a store.
	verified []state.ShardKey
	// blocker is planner.Proof.Blocker of the latest attempt.
	blocker string
	// isTrashRewritten is set if the latest job should have copied any stranded trash, so that another would not help.
	isTrashRewritten bool
}

// scheduleRemoval returns when to attempt the decision's removal, or zero if there is none.
func (s *Scheduler) scheduleRemoval(e *entry, assessed *assessment) time.Time {
	progress := &e.removal
	if !assessed.HasSurplus {
		*progress = removalProgress{}
	}
	if assessed.Removal == nil || assessed.Volume.Job != nil {
		progress.verified = nil // a holder may return hours later, and with other bytes
		return time.Time{}
	}
	if progress.feedVersion != assessed.Volume.FeedVersion {
		progress.feedVersion, progress.dueAt, progress.attemptCount = assessed.Volume.FeedVersion, assessed.Now.Add(s.options.RemovalDelay), 0
	}
	if s.removalCount >= maxRemovals && !assessed.Now.Before(progress.dueAt) {
		progress.postponeAttempt(assessed.Now)
	}
	return progress.dueAt
}

func (p *removalProgress) postponeAttempt(now time.Time) {
	p.dueAt = now.Add(getBackoff(p.attemptCount, maxRepairBackoff))
	p.attemptCount++
}

func (s *Scheduler) startRemoval(e *entry, assessed *assessment) {
	ctx, cancel := context.WithCancelCause(s.term)
	attempt := removalAttempt{Scheduler: s, assessed: assessed, verified: e.removal.verified}
	e.cancelRemoval = cancel
	s.removalCount++
	s.startAction(e, func() func() {
		blocker, err := attempt.removeShards(ctx)
		cancel(nil)
		return func() {
			s.removalCount--
			if err != nil && s.term.Err() == nil || blocker != "" && blocker != e.removal.blocker {
				s.options.Logger.Warn("surplus copies were not removed", "volume", e.volume, "blocker", blocker, "error", err)
			}
			e.removal.verified, e.removal.blocker = nil, blocker
			e.history.HasStrandedTrash = attempt.hasStrandedTrash && !e.removal.isTrashRewritten
			e.removal.postponeAttempt(time.Now())
		}
	})
}

// removalAttempt carries out one planner.Removal, without the scheduler's mutex.
type removalAttempt struct {
	*Scheduler
	assessed *assessment
	verified []state.ShardKey
	// hasStrandedTrash is that of the final proof, if every store has answered.
	hasStrandedTrash bool
}

func (a *removalAttempt) removeShards(ctx context.Context) (blocker string, err error) {
	proof, inspections, inspectErr := a.proveRemoval(ctx)
	if unverified := a.listUnverified(proof); len(unverified) > 0 {
		if err := a.callHolders(unverified, func(stored state.Shard, disk fleet.Disk) error {
			_, err := rpc.Call(ctx, a.options.Client, disk.Endpoint, protocol.VerifyShard, a.assessed.getAddress(stored, disk))
			return err
		}); err != nil {
			return "", err
		}
		a.verified = append(a.verified, state.ListShardKeys(unverified)...)
		if proof, inspections, inspectErr = a.proveRemoval(ctx); len(a.listUnverified(proof)) > 0 {
			return "", errStaleDecision
		}
	}
	err = a.callHolders(proof.Removable, func(stored state.Shard, disk fleet.Disk) error {
		ctx, cancel := context.WithTimeout(ctx, shardCallTimeout)
		defer cancel()
		request := protocol.RemoveShardRequest{Shard: a.assessed.getAddress(stored, disk), Permit: inspections[stored.GetKey()].Permit}
		if _, err := rpc.Call(ctx, a.options.Client, disk.Endpoint, protocol.RemoveShard, request); err != nil {
			return err
		}
		return a.recordShard(stored, disk, nil)
	})
	if inspectErr != nil {
		return "", errors.Join(inspectErr, err)
	}
	a.hasStrandedTrash = proof.HasStrandedTrash
	return proof.Blocker, err
}

func (a *removalAttempt) listUnverified(proof planner.Proof) []state.Shard {
	return slices.DeleteFunc(slices.Clone(proof.ToVerify), func(stored state.Shard) bool { return slices.Contains(a.verified, stored.GetKey()) })
}

// proveRemoval returns a valid proof even with an error, which describes the stores that did not answer.
func (a *removalAttempt) proveRemoval(ctx context.Context) (planner.Proof, planner.Inspections, error) {
	removal, inspections := *a.assessed.Removal, planner.Inspections{}
	isTrashPurged := a.assessed.Volume.Empty && a.hasCompactionMark(a.assessed)
	if !isTrashPurged {
		removal.Trash = a.assessed.Trash
	}
	// planner.Removal explains why the order matters.
	candidateErr := a.inspectShards(ctx, removal.Candidates, protocol.InspectShardRequest{IsCandidate: true, Check: a.assessed.Missing}, inspections)
	witnessErr := a.inspectShards(ctx, removal.Witnesses, protocol.InspectShardRequest{}, inspections)
	return planner.ProveRemoval(a.assessed.Volume, a.assessed.Tombstones, removal, inspections), inspections, errors.Join(candidateErr, witnessErr)
}

// inspectShards adds to inspections, and corrects the record where a store contradicts it.
func (a *removalAttempt) inspectShards(ctx context.Context, shards []state.Shard, template protocol.InspectShardRequest, inspections planner.Inspections) error {
	ctx, cancel := context.WithTimeout(ctx, shardCallTimeout)
	defer cancel()
	var mutex sync.Mutex
	return a.callHolders(shards, func(stored state.Shard, disk fleet.Disk) error {
		request := template
		request.Shard = a.assessed.getAddress(stored, disk)
		inspection, err := rpc.Call(ctx, a.options.Client, disk.Endpoint, protocol.InspectShard, request)
		if err != nil {
			return err
		}
		mutex.Lock()
		inspections[stored.GetKey()] = inspection
		mutex.Unlock()
		if report, isChanged := a.assessed.Volume.CompareInspection(stored, inspection); isChanged {
			return a.recordShard(stored, disk, &report)
		}
		return nil
	})
}

func (a *removalAttempt) recordShard(stored state.Shard, disk fleet.Disk, report *metadata.ShardReport) error {
	command := state.UpdateShard{Volume: a.assessed.Volume.Volume.ID, Shard: stored.GetKey(), Process: disk.Process, Report: report, IsRemoved: report == nil}
	_, err := a.options.State.Propose(a.term, command)
	return err
}

func (a *assessment) getAddress(stored state.Shard, disk fleet.Disk) metadata.ShardAddress {
	return metadata.ShardAddress{Disk: disk.LabelID, Volume: a.Volume.Volume.ID, Shard: stored.ID}
}

// callHolders runs call for all shards at once.
func (s *Scheduler) callHolders(shards []state.Shard, call func(state.Shard, fleet.Disk) error) error {
	errs := make([]error, len(shards))
	var calls sync.WaitGroup
	for index, stored := range shards {
		calls.Go(func() {
			disk := s.options.Fleet.GetDisk(stored.Disk)
			if err := call(stored, disk); err != nil {
				errs[index] = fmt.Errorf("copy %s on node %s: %w", stored.ID, disk.Node, err)
			}
		})
	}
	calls.Wait()
	return errors.Join(errs...)
}
