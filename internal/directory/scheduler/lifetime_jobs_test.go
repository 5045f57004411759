package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	// backgroundBytesPerDiskSecond is 200 MB/s, less a seek for each 6 MiB.
	backgroundBytesPerDiskSecond = 144e6
	// jobBytesPerSecond is what a disk gives to jobs under load, which the simulated disks always have.
	jobBytesPerSecond                 = 50e6
	scrubPeriod                       = 30 * day
	scrubPurpose      planner.Purpose = "scrub"
	// statetestNeedleBytes is the size that package statetest assumes.
	statetestNeedleBytes = 1 << 20
)

func (s *lifetimeSite) assessRecord(v *lifetimeVolume) *assessment {
	input := planner.Input{
		Policy: s.options.Policy, Now: s.now, Volume: v.Volume, Tombstones: v.listTombstones(s.now), Disks: map[cluster.DiskID]planner.Disk{},
		MachineCount: len(s.nodes), RackMachines: s.rackMachines, MoveFrom: v.moveFrom, WideSupport: planner.WideAllowed,
	}
	s.demoter.fillInput(&input)
	input.Trash = roaring.New()
	input.Trash.AddRange(uint64(v.countDeletes(s.now.Add(-trashRetention))), uint64(v.countDeletes(s.now)))
	for _, stored := range v.Shards {
		input.Disks[stored.Disk] = s.disks[stored.Disk].Disk
	}
	return &assessment{Input: input, Decision: planner.Decide(input)}
}

// examineRecord stands for Scheduler.examineVolume. Every action but a job takes no time.
func (s *lifetimeSite) examineRecord(v *lifetimeVolume) {
	for v.Sealed && v.Job == nil {
		switch assessed := s.assessRecord(v); {
		case assessed.Revise != nil:
			s.applyCommand(v, *assessed.Revise)
		case assessed.Removal != nil:
			var removals []state.Command
			for _, stored := range assessed.Removal.Candidates {
				removals = append(removals, state.UpdateShard{Volume: v.getID(), Shard: stored.GetKey(), Process: lifetimeProcess, IsRemoved: true})
			}
			s.applyCommand(v, removals...)
			s.observeDelays(v)
			v.oldestDeleteAt = v.getDeleteTime(s.countErased(v)) // the next job may wait for space
		case assessed.Measure != nil:
			s.applyCommand(v, state.RecordGarbage{Volume: v.getID(), Revision: v.Revision, Garbage: v.measureGarbage(assessed)})
		case assessed.Purge != nil && !s.arePurgesStopped:
			s.purgeRecord(v, assessed)
		case assessed.Job == nil:
			s.observeDelays(v)
			v.queuedAt, v.oldestDeleteAt = time.Time{}, v.getDeleteTime(s.countErased(v))
			s.scheduleExamination(v, s.getExaminationTime(v, assessed))
			return
		default:
			job := assessed.Job
			if job.Purpose == planner.Rebalance {
				s.tryJob(v, assessed)
				return
			}
			if v.queuedAt.IsZero() || v.queuedUrgency != job.Urgency {
				v.queuedAt, v.queuedUrgency, s.backlogs[job.Urgency] = planner.GetEarliest(v.queuedAt, s.now), job.Urgency, append(s.backlogs[job.Urgency], v)
				s.scheduleEvent(s.now, s.dispatchBacklogs)
			}
			// A queued volume keeps the planner's timer, as in Scheduler.startWork.
			s.scheduleExamination(v, s.getExaminationTime(v, assessed))
			return
		}
	}
}

func (v *lifetimeVolume) measureGarbage(assessed *assessment) (measured metadata.GarbageMeasurement) {
	for _, stored := range assessed.Measure {
		measured = measured.Add(statetest.MeasureGarbage(v.GetReport(stored), assessed.ListPurgeable()))
	}
	for _, byteCount := range []*int64{&measured.GarbageBytes, &measured.TotalBytes, &measured.MaxRecordBytes} {
		*byteCount = *byteCount * v.volumePool.needleBytes / statetestNeedleBytes
	}
	return measured
}

// getExaminationTime returns the earlier of the next delete and the planner's timer.
func (s *lifetimeSite) getExaminationTime(v *lifetimeVolume, assessed *assessment) time.Time {
	deleteAt, recheckAt := v.getDeleteTime(v.countDeletes(s.now)), assessed.RecheckAt
	if withoutTrash := assessed.Input; assessed.HasTrash() { // the periodic checks of trash are skipped, like the deletes below
		withoutTrash.Trash, withoutTrash.Policy.WideStripesAfter = nil, 0 // a distant widening would hide those checks
		recheckAt = cmp.Or(planner.Decide(withoutTrash).RecheckAt, recheckAt)
	}
	if recheckAt.Sub(s.now) >= timerHorizon { // so that only a delete or the sweep finds it
		volumeCount := int64(len(s.volumes)) * s.sampleFactor * fleetNodeCount / int64(s.nodeCount)
		passDuration := time.Duration(volumeCount/int64(getSweepBatch(volumeCount))) * time.Second
		// An election starts the sweep at a random volume, so two passes may lie between visits.
		sweepAt := recheckAt.Add(time.Duration(s.random.Float64() * float64(2*passDuration)))
		recheckAt = planner.GetEarliest(sweepAt, v.getDeleteTime(v.countDeletes(recheckAt)))
	}
	// The later deletes of a volume with garbage matter only to its share, so most of them are skipped.
	if skipUntil := s.now.Add(day + s.now.Sub(time.Unix(v.SealedUnix, 0))); v.GarbageSinceUnix != 0 && deleteAt.Before(skipUntil) {
		deleteAt = skipUntil
	}
	return planner.GetEarliest(deleteAt, recheckAt)
}

func (s *lifetimeSite) scheduleExamination(v *lifetimeVolume, at time.Time) {
	if v.examineAt = at; !at.IsZero() {
		s.scheduleEvent(at, func() {
			if v.examineAt.Equal(at) {
				s.examineRecord(v)
			}
		})
	}
}

// dispatchBacklogs stands for Scheduler.dispatchJobs, with one refusal for each urgency.
func (s *lifetimeSite) dispatchBacklogs() {
	for urgency := range getUrgencyLimit(s.isAtPeak) {
		for backlog := &s.backlogs[urgency]; len(*backlog) > 0; {
			v := (*backlog)[0]
			if *backlog = (*backlog)[1:]; v.queuedAt.IsZero() || v.queuedUrgency != urgency {
				continue
			}
			if assessed := s.assessRecord(v); assessed.Job == nil || assessed.Job.Urgency != urgency {
				v.queuedUrgency = planner.UrgencyCount // it has left the backlog, and a measurement may restore its urgency
				s.examineRecord(v)
			} else if !s.tryJob(v, assessed) {
				*backlog = append(*backlog, v)
				break
			}
		}
	}
}

func (s *lifetimeSite) tryJob(v *lifetimeVolume, assessed *assessment) (isStarted bool) {
	placed, _ := s.placeJob(v.moveFrom, assessed, s.chooseTargets)
	if placed == nil {
		return false
	}
	s.observeDelays(v)
	v.queuedAt = time.Time{}
	job, shardBytes := newRunningJob(assessed, placed), assessed.Job.Placement.SizeBytes
	s.applyCommand(v, state.StartJob{Volume: v.getID(), Revision: v.Revision, Job: job.record})
	if job.purpose == planner.Rebalance {
		s.rebalancer.recordMove(job, v.moveFrom, shardBytes)
		s.disks[v.moveFrom].isMoveSource = true
	}
	duration, restartAt := time.Second, time.Time{}
	for disk, byteCount := range placed.diskBytes {
		if !s.disks[disk].IsFlash { // the disk's other jobs are half done on average, and get no more turns than this one
			duration = max(duration, time.Duration((byteCount+min(byteCount, s.jobs.load.diskBytes[disk]/2))/jobBytesPerSecond)*time.Second)
			s.totals.transferBytes[job.purpose] += byteCount
		}
	}
	for _, target := range placed.targets {
		restartAt = planner.GetEarliest(restartAt, s.getRestartTime(0, s.disks[target.ID].nodeIndex))
		s.addUsage(target.ID, shardBytes, 0)
		if target.IsFlash {
			s.totals.flashWriteBytes += shardBytes
		}
	}
	if s.totals.jobCount++; s.isAtPeak {
		s.totals.peakJobCount++
	}
	s.totals.networkBytes += countNetworkBytes(placed, shardBytes)
	s.jobs.load.addJob(placed, 1)
	s.scheduleEvent(s.now.Add(duration*time.Duration(s.sampleFactor)), func() {
		s.jobs.load.addJob(placed, -1)
		s.dispatchBacklogs()
		if job.purpose == planner.Rebalance {
			s.completeMove(job.movedFrom)
		}
	})
	deletedCount := v.countDeletes(s.now.Add(-trashRetention))
	s.scheduleEvent(s.now.Add(duration), func() { s.finishJob(v, job, deletedCount, restartAt.Before(s.now)) })
	return true
}

// countNetworkBytes assumes that the coordinator holds no source.
func countNetworkBytes(placed *jobPlacement, shardBytes int64) (byteCount int64) {
	for _, diskBytes := range placed.diskBytes {
		byteCount += diskBytes
	}
	return byteCount - int64(len(placed.targets)+1)*shardBytes // the targets read back, and the first is the coordinator
}

func (s *lifetimeSite) finishJob(v *lifetimeVolume, job *runningJob, deletedCount cluster.Sequence, hasFailed bool) {
	defer s.demoteExcess(v)
	defer s.examineRecord(v)
	for _, target := range job.targets {
		s.addUsage(target.ID, -job.plan.Placement.SizeBytes, 0)
		hasFailed = hasFailed || s.disks[target.ID].Availability == planner.Lost
	}
	if hasFailed {
		s.totals.abortCount++
		s.applyCommand(v, state.AbortJob{Volume: v.getID(), Job: job.record.ID})
		return
	}
	for _, stored := range v.Shards {
		if failedAt := s.disks[stored.Disk].failedAt; !failedAt.IsZero() {
			s.totals.maxRebuild = max(s.totals.maxRebuild, s.now.Sub(failedAt))
		}
	}
	if job.record.Compacts {
		s.chargeScrubs(v)
		v.verifiedAt = s.now
	}
	s.applyCommand(v, state.CommitJob{Volume: v.getID(), Job: job.record.ID, Shards: v.buildOutput(job.record, deletedCount)})
}

func (v *lifetimeVolume) buildOutput(record state.Job, deletedCount cluster.Sequence) []metadata.ShardReport {
	reports := statetest.NewJobOutput(protocol.Job{
		ID: record.ID, Kind: record.Kind, Volume: v.getID(), Salt: v.Volume.Volume.Salt, NeedleCount: record.NeedleCount,
		Generation: record.Generation, Width: record.Width, Targets: record.Targets, Sources: []protocol.JobSource{{Report: v.GetReport(v.Shards[0])}},
	}, func(start, end cluster.Sequence) uint32 {
		return uint32(min(end, deletedCount) - min(start, deletedCount))
	})
	for index := range reports {
		report := &reports[index]
		if report.SizeBytes = report.SizeBytes * v.volumePool.needleBytes / statetestNeedleBytes; record.Kind == metadata.RebuildFragments {
			rebuilt := v.Shards[slices.IndexFunc(v.Shards, func(stored state.Shard) bool { return stored.Fragment == report.Info.Fragment })]
			report.SizeBytes, report.DroppedCount, report.Purged = rebuilt.SizeBytes, rebuilt.DroppedCount, rebuilt.Purged
		}
	}
	return reports
}

// chargeScrubs accounts for the scrubs since the last call or rewrite.
func (s *lifetimeSite) chargeScrubs(v *lifetimeVolume) {
	passCount := s.now.Sub(v.verifiedAt) / scrubPeriod
	v.verifiedAt = v.verifiedAt.Add(passCount * scrubPeriod)
	for _, stored := range v.Shards {
		if !s.disks[stored.Disk].IsFlash {
			s.totals.transferBytes[scrubPurpose] += int64(passCount) * stored.SizeBytes
		}
	}
}
