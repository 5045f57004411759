package scheduler

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/sealing"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	fenceTimeout       = 2 * time.Second
	describeTimeout    = 1500 * time.Millisecond
	maxRecoveryBackoff = 30 * time.Second
	// warningRecoveryCount attempts take about a minute.
	warningRecoveryCount = 7
)

// getSealDeadline returns when an open volume is sealed for its age, or to erase its deleted needles.
func (s *Scheduler) getSealDeadline(volume *state.Volume) time.Time {
	return planner.GetEarliest(time.Unix(volume.GetCreatedUnix()+1, 0).Add(s.options.MaxOpenDuration), s.options.Policy.GetPurgeTime(volume))
}

// scheduleRecovery returns when the volume needs seal recovery, or zero for never.
func (s *Scheduler) scheduleRecovery(e *entry, assessed *assessment) time.Time {
	volume, now := assessed.Volume, assessed.Now
	deadline := s.getSealDeadline(volume)
	if assessed.ViolatesRackSpread && assessed.Revise == nil { // a revision may correct the time of creation
		deadline = planner.GetEarliest(deadline, s.confinements.scheduleSeal(volume, s.options.SealDelay))
	}
	need := sealing.AssessVolume(volume, sealing.SealInput{
		Site:            s.options.Site,
		HasWriterExited: !volume.Sealed && s.options.Fleet.HasWriterExited(volume.Volume),
		IsReachable:     func(id cluster.DiskID) bool { return assessed.Disks[id].Availability == planner.Available },
		IsDraining:      func(id cluster.DiskID) bool { return assessed.Disks[id].Draining },
		IsOverdue:       !now.Before(deadline) || e.hasOperation(protocol.OperationSeal) || !volume.Sealed && !assessed.ListMarkedNeedles().IsEmpty(),
	})
	switch {
	case need == sealing.NotNeeded:
		e.recoverAt, e.recoveryCount = time.Time{}, 0
		if !volume.Sealed {
			return deadline
		}
	case need != sealing.NeededUnlessResolved && e.recoveryCount == 0:
		e.recoverAt = now
	case need == sealing.NeededOnce:
		e.recoverAt = time.Time{}
	case e.recoverAt.IsZero():
		e.recoverAt = now.Add(s.options.SealDelay)
	}
	return e.recoverAt
}

func (s *Scheduler) startRecovery(e *entry, volume *state.Volume) {
	s.actionCount++
	s.startAction(e, func() func() {
		results := s.fenceWriteReplicas(volume, true)
		command := sealing.DecideSeal(volume, s.options.Site, results)
		if command != nil {
			command.Tail, command.MayHaveTail = results.AssessTail(&volume.Volume), !volume.IsExact
		}
		result := s.commitSeal(volume, command)
		s.options.Recoveries.WithLabelValues(result).Inc()
		return func() {
			s.actionCount--
			if e.recoveryCount == warningRecoveryCount && !volume.IsLengthConfirmed() {
				s.options.Logger.Warn("length of volume is unconfirmed", "volume", e.volume, "result", result, "silent_nodes", volume.ListUnansweredNodes())
			}
			e.recoverAt = time.Now().Add(getBackoff(e.recoveryCount, maxRecoveryBackoff))
			e.recoveryCount++
		}
	})
}

// VerifyWriterSeal compares a writer's length with the counts of the stores. Those of this site normally suffice.
func (s *Scheduler) VerifyWriterSeal(volume *state.Volume, request protocol.SealVolumeRequest) (command state.SealVolume) {
	for _, includesPeer := range []bool{false, true} {
		if command = sealing.DecideWriterSeal(volume, s.options.Site, s.fenceWriteReplicas(volume, includesPeer), request); command.IsExact {
			break
		}
	}
	command.Tail, command.MayHaveTail = metadata.TailVerified, request.AppendedCount > *command.FinalLength
	return command
}

// fenceWriteReplicas asks every claimant that it can locate. A dark site delays it, but does not stop it.
func (s *Scheduler) fenceWriteReplicas(record *state.Volume, includesPeer bool) (results sealing.FenceResults) {
	volume := record.Volume
	var fences sync.WaitGroup
	fenceSite := func(site cluster.Site, description protocol.DescribeVolumeResponse) {
		for index, writeReplica := range volume.ListWriteReplicas(site) {
			if index >= min(len(description.Claimants), len(description.IsGivenUp)) { // the site has not answered
				break
			}
			claimants := description.Claimants[index]
			responses := make([]protocol.FenceResponse, len(claimants))
			results[site][index] = sealing.FenceResult{Responses: responses, IsGivenUp: description.IsGivenUp[index]}
			for position, endpoint := range claimants {
				fences.Go(func() {
					ctx, cancel := context.WithTimeout(s.term, fenceTimeout)
					defer cancel()
					request := protocol.FenceRequest{Volume: volume.ID, WriteReplica: writeReplica}
					if response, err := rpc.Call(ctx, s.options.Client, endpoint, protocol.FenceShard, request); err == nil {
						responses[position] = response
					}
				})
			}
		}
	}
	fenceSite(s.options.Site, s.describeLocally(record))
	if includesPeer {
		remote, _ := s.describeRemotely(volume)
		fenceSite(s.options.Site.GetPeer(), remote)
	}
	fences.Wait()
	return results
}

func (s *Scheduler) describeLocally(volume *state.Volume) (description protocol.DescribeVolumeResponse) {
	s.options.State.ReadTopology(func(topology *replicated.Topology) {
		description = topology.DescribeVolume(volume.Volume.ListWriteReplicas(s.options.Site), volume)
	})
	return description
}

// describeRemotely returns an empty description if the other site does not answer.
func (s *Scheduler) describeRemotely(volume cluster.Volume) (_ protocol.DescribeVolumeResponse, hasAnswered bool) {
	return s.requestDescription(protocol.DescribeVolumeRequest{Volume: volume})
}

// describeLinearizably is describeRemotely for a decision that rests on the absence of a shard, which a lagging member may not know.
func (s *Scheduler) describeLinearizably(volume cluster.Volume) (_ protocol.DescribeVolumeResponse, hasAnswered bool) {
	return s.requestDescription(protocol.DescribeVolumeRequest{Volume: volume, IsLinearizable: true})
}

func (s *Scheduler) requestDescription(request protocol.DescribeVolumeRequest) (_ protocol.DescribeVolumeResponse, hasAnswered bool) {
	if !s.options.IsLinkUp() {
		return protocol.DescribeVolumeResponse{}, false
	}
	ctx, cancel := context.WithTimeout(s.term, describeTimeout)
	defer cancel()
	description, err := rpc.CallDirectory(ctx, s.options.Peer, protocol.DescribeVolume, request)
	if err != nil {
		s.options.Logger.Debug("the other site did not describe a volume", "volume", request.ID, "error", err)
	}
	return description, err == nil
}

// commitSeal proposes command if it changes the record, and returns the result label of the recovery.
func (s *Scheduler) commitSeal(volume *state.Volume, command *state.SealVolume) string {
	if command == nil {
		return "insufficient"
	}
	edited := *volume
	edited.Shards = slices.Clone(volume.Shards)
	if command.EditVolume(&edited, 0); edited.VolumeSyncRecord != volume.VolumeSyncRecord || !slices.Equal(edited.Shards, volume.Shards) {
		if _, err := s.options.State.Propose(s.term, *command); err != nil {
			return "failed"
		}
	}
	if !edited.IsExact {
		return "provisional"
	}
	return "sealed"
}
