package scheduler

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/fleet"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/resync"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// This file connects package resync. A volume that only waits in its queue has no entry, since all volumes may wait there.

const (
	surveyInterval = time.Second
	surveyTimeout  = 20 * time.Second
)

func (a *assessment) isResyncDue() bool { return a.Job != nil && a.Job.Purpose == planner.Resync }

func (s *Scheduler) newResyncInput(id cluster.VolumeID, meta state.Meta) planner.ResyncInput {
	input := planner.ResyncInput{IsEnabled: meta.RebuiltUnix != 0, MayUseFlash: s.resync.MayUseFlash()}
	input.SizeBytes, input.IsStriped = s.resync.GetSource(id)
	return input
}

func (s *Scheduler) dispatchResyncs(view state.View, now time.Time) (err error) {
	if s.resync.CountVolumes() == 0 {
		return nil
	}
	var wideBeforeUnix int64
	if age := s.options.Policy.WideStripesAfter; age > 0 {
		wideBeforeUnix = now.Add(-age).Unix()
	}
	s.resync.ObserveSite(resync.Site{
		Site: s.options.Fleet.MeasureSpace(), Limits: s.options.State.GetMeta().ResyncLimits, WideBeforeUnix: wideBeforeUnix,
		IsLinkUp: s.options.IsLinkUp(), IsHeld: now.Before(s.getAdoptionEnd(now)), IsScanning: s.scans.isCounting(),
	}, time.Now())
	attemptCount := 0
	s.resync.DispatchJobs(time.Now(), func(id cluster.VolumeID) (outcome resync.Outcome) {
		if attemptCount++; attemptCount > maxExamined {
			return resync.Busy
		}
		outcome, err = s.startResync(view, s.getEntry(id))
		return outcome
	})
	return err
}

// startResync decides again, because the volume may have changed in the queue.
func (s *Scheduler) startResync(view state.View, e *entry) (resync.Outcome, error) {
	assessed, err := s.assessVolume(view, e)
	if err != nil {
		return resync.Busy, err
	}
	if e.isBusy || assessed == nil || !assessed.isResyncDue() || e.chooseCommand(assessed) != nil {
		s.scheduleEntry(e, time.Now())
		return resync.Skipped, nil
	}
	placed, outcome := s.placeResync(assessed, s.options.Fleet.ChooseTargets)
	if placed != nil {
		s.cancelSchedule(e)
		s.startJob(e, assessed, placed)
	}
	return outcome, nil
}

func (s *Scheduler) placeResync(assessed *assessment, chooseTargets func(placement.Request) []fleet.Target) (*jobPlacement, resync.Outcome) {
	switch placed, lacksSpace := s.placeJob(0, assessed, chooseTargets); {
	case lacksSpace:
		return nil, resync.NoSpace
	case placed == nil:
		return nil, resync.Busy
	default:
		return placed, resync.Started
	}
}

// runSurveys keeps the queue informed about the other site until the term ends.
func (s *Scheduler) runSurveys() {
	var request protocol.VolumeList
	for s.term.Err() == nil {
		s.mutex.Lock()
		if request.Volumes == nil {
			request.Volumes = s.resync.TakeSurveyBatch()
		}
		isNeeded := s.resync.CountVolumes() > 0 && s.options.IsLinkUp()
		s.mutex.Unlock()
		delay := surveyInterval
		if isNeeded && s.surveyPeer(request) {
			if len(request.Volumes) == protocol.MaxSurveyedVolumes {
				delay = minRoundInterval
			}
			request.Volumes = nil
		}
		wakeup.Sleep(s.term, delay)
	}
}

func (s *Scheduler) surveyPeer(request protocol.VolumeList) (hasAnswered bool) {
	ctx, cancel := context.WithTimeout(s.term, surveyTimeout)
	defer cancel()
	response, err := rpc.CallDirectory(ctx, s.options.Peer, protocol.SurveyVolumes, request)
	if err != nil {
		s.options.Logger.Debug("the other site did not answer a survey", "volume_count", len(request.Volumes), "error", err)
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.resync.RecordSurvey(response)
	s.inbox.signal.Notify()
	return true
}

// SurveyVolumes serves protocol.SurveyVolumes.
func (s *Scheduler) SurveyVolumes(_ context.Context, request protocol.VolumeList) (response protocol.SurveyResponse, err error) {
	if len(request.Volumes) > protocol.MaxSurveyedVolumes {
		return response, errcode.Errorf(errcode.Invalid, "the survey has %d volumes, expected at most %d", len(request.Volumes), protocol.MaxSurveyedVolumes)
	}
	if _, err := s.options.State.GetUsableMeta(); err != nil {
		return response, err
	}
	response.Degraded = s.sampleDegradedVolumes()
	err = s.options.State.View(func(view state.View) error {
		for _, id := range request.Volumes {
			volume, err := view.GetVolume(id)
			if err != nil {
				return err
			}
			if volume == nil {
				volume = &state.Volume{}
				volume.Volume.ID = id
			}
			response.Volumes = append(response.Volumes, planner.SurveyVolume(s.options.Fleet.NewPlannerInput(volume), s.options.MaxOpenDuration))
		}
		return nil
	})
	return response, err
}

func (s *Scheduler) sampleDegradedVolumes() (sample []protocol.VolumeRedundancy) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, underReplication := range s.underReplicated { // in random order
		if len(sample) == protocol.MaxSurveyedVolumes {
			break
		}
		sample = append(sample, underReplication.GetRedundancy())
	}
	return sample
}

// AcquireLinkBytes serves protocol.AcquireLinkBytes. It does not wait for a round.
func (s *Scheduler) AcquireLinkBytes(context.Context, protocol.Empty) (protocol.LinkGrant, error) {
	return s.resync.Throttle.GrantBytes(time.Now()), nil
}

// SetResyncLimits serves protocol.SetResyncLimits. Running jobs follow within a second.
func (s *Scheduler) SetResyncLimits(ctx context.Context, request protocol.SetResyncLimitsRequest) (protocol.Empty, error) {
	err := resync.ValidateLimits(request.ResyncLimits)
	if err == nil {
		_, err = s.options.State.Propose(ctx, state.SetResyncLimits(request))
	}
	return protocol.Empty{}, err
}

// fillResyncStatus adds the queued volumes to the counts of status.
func (s *Scheduler) fillResyncStatus(status *protocol.SiteStatus) {
	if status.Resync = s.resync.GetStatus(s.options.Clock.GetWallTime()); status.Resync == nil {
		return
	}
	const purpose = string(planner.Resync)
	status.Volumes.Unreadable += int64(status.Resync.VolumeCount)
	status.Jobs.BacklogCounts[purpose] = max(status.Resync.VolumeCount-status.Jobs.RunningCounts[purpose], 0)
	if status.Resync.State == protocol.ResyncWaitingForSpace {
		status.Jobs.NoSpaceCounts[purpose] = status.Jobs.BacklogCounts[purpose]
	}
}
