package scheduler

import (
	"context"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/sealing"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
)

const (
	fenceTimeout       = 2 * time.Second
	describeTimeout    = 1500 * time.Millisecond
	maxRecoveryBackoff = 30 * time.Second
	// warningRecoveryCount attempts take about a minute.
	warningRecoveryCount = 7
)

// scheduleRecovery returns when the volume needs seal recovery, or zero for never.
func (s *Scheduler) scheduleRecovery(e *entry, assessed *assessment) time.Time {
	volume, now := assessed.Volume, assessed.Now
	deadline := sealing.GetDeadline(volume, s.options.MaxOpenDuration)
	need := sealing.AssessVolume(volume, sealing.Situation{
		IsWriterGone:    !volume.Sealed && s.options.Fleet.IsWriterGone(volume.Volume),
		IsReachable:     func(id cluster.DiskID) bool { return assessed.Disks[id].Availability == planner.Available },
		IsDraining:      func(id cluster.DiskID) bool { return assessed.Disks[id].Draining },
		IsOverdue:       !now.Before(deadline) || e.hasOperation(rpc.OperationSeal),
		HasRepairFailed: e.hasRepairFailed,
	})
	switch {
	case need == sealing.NotNeeded:
		e.recoverAt, e.recoveryCount = time.Time{}, 0
		if !volume.Sealed {
			return deadline
		}
	case need == sealing.NeededNow && e.recoveryCount == 0:
		e.recoverAt = now
	case e.recoverAt.IsZero():
		e.recoverAt = now.Add(s.options.SealDelay)
	}
	return e.recoverAt
}

func (s *Scheduler) startRecovery(e *entry, volume *state.Volume) {
	s.actionCount++
	s.startAction(e, func() func() {
		testimonies, records := s.fenceOriginals(volume)
		result := s.commitTestimonies(volume, testimonies, records)
		s.options.Recoveries.WithLabelValues(result).Inc()
		return func() {
			s.actionCount--
			// The length may fall, because no repair could reach that of an original which has since been lost.
			if length, isFound := testimonies.FindLongestLength(records); isFound {
				e.fencedLength = &length
			}
			e.silentNodes = testimonies.ListSilentNodes(volume.Volume)
			if e.recoveryCount == warningRecoveryCount && !volume.Sealed && result != "sealed" {
				s.options.Logger.Warn("volume cannot be sealed, so it is not compacted or moved", "volume", e.volume, "silent_nodes", e.silentNodes)
			}
			e.recoverAt = time.Now().Add(getBackoff(e.recoveryCount, maxRecoveryBackoff))
			e.recoveryCount++
		}
	})
}

// fenceOriginals asks all originals that it can locate. A dark site delays it, but does not stop it.
func (s *Scheduler) fenceOriginals(record *state.Volume) (testimonies sealing.Testimonies, records sealing.Records) {
	volume := record.Volume
	var fences sync.WaitGroup
	fenceSite := func(site cluster.Site, description rpc.DescribeVolumeResponse) {
		records[site] = description
		for index, endpoint := range description.Originals {
			if endpoint.Address == "" {
				continue
			}
			fences.Go(func() {
				ctx, cancel := context.WithTimeout(s.term, fenceTimeout)
				defer cancel()
				request := rpc.FenceRequest{Volume: volume.ID, Original: volume.Originals[site][index]}
				if response, err := rpc.FenceCopy.Call(ctx, s.options.Client, endpoint, request); err == nil {
					testimonies[site][index] = response
				}
			})
		}
	}
	fenceSite(s.options.Site, s.describeLocally(volume, record))
	fenceSite(s.options.Site.GetPeer(), s.describeRemotely(volume))
	fences.Wait()
	return testimonies, records
}

func (s *Scheduler) describeLocally(created cluster.Volume, volume *state.Volume) (description rpc.DescribeVolumeResponse) {
	s.options.State.ReadTopology(func(topology *replicated.Topology) {
		description = topology.DescribeVolume(created.Originals[s.options.Site], volume)
	})
	return description
}

// describeRemotely returns an empty description if the other site does not answer.
func (s *Scheduler) describeRemotely(volume cluster.Volume) rpc.DescribeVolumeResponse {
	if !s.options.IsLinkUp() {
		return rpc.DescribeVolumeResponse{}
	}
	ctx, cancel := context.WithTimeout(s.term, describeTimeout)
	defer cancel()
	description, err := rpc.DescribeVolume.CallDirectory(ctx, s.options.Peer, volume)
	if err != nil {
		s.options.Logger.Debug("the other site did not describe a volume", "volume", volume.ID, "error", err)
	}
	return description
}

// commitTestimonies returns the result label of the recovery.
func (s *Scheduler) commitTestimonies(volume *state.Volume, testimonies sealing.Testimonies, records sealing.Records) string {
	command := state.SealVolume{Volume: volume.Volume.ID}
	length, isFinal := testimonies.DecideFinalLength(records)
	isFinal = isFinal || !volume.Sealed && testimonies.ProveUnwritten(records)
	if isFinal = isFinal && (!volume.Sealed || testimonies.MayShorten(volume.FinalLength, records)); isFinal {
		command.FinalLength = &length
	}
	for index, response := range testimonies[s.options.Site] {
		stored := volume.FindCopy(volume.Volume.Originals[s.options.Site][index].Copy)
		if response.Testimony != rpc.NoTestimony && stored != nil && stored.Open {
			command.Fenced = append(command.Fenced, state.FencedCopy{Copy: stored.ID, End: response.NeedleCount})
		}
	}
	if isFinal || len(command.Fenced) > 0 {
		if _, err := s.options.State.Propose(s.term, command); err != nil {
			return "failed"
		}
	}
	if !isFinal {
		s.options.Logger.Debug("too few originals testified", "volume", command.Volume, "testimonies", testimonies)
		return "insufficient"
	}
	s.options.Logger.Debug("sealed volume by recovery", "volume", command.Volume, "final_length", length)
	return "sealed"
}
