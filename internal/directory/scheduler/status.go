package scheduler

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	maxListedJobs   = 100
	waitingForSpace = "waiting for space"
)

// FillStatus sets the fields of status that concern redundancy and jobs.
func (s *Scheduler) FillStatus(status *protocol.SiteStatus) {
	status.Operations = append(status.Operations, s.ListOperations()...)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status.Volumes.IsCounting = s.scans.isCounting()
	for id, underReplication := range s.underReplicated {
		if !s.resync.HasVolume(id) {
			status.Volumes.AddUnderReplication(underReplication)
		}
	}
	summary := protocol.JobSummary{
		RunningCounts: map[string]int{}, BacklogCounts: map[string]int{}, NoSpaceCounts: map[string]int{},
		CompletedCount: s.jobs.completedCount, FailedCount: s.jobs.failedCount, LastFailure: s.jobs.lastFailure, IsYielding: s.options.Fleet.ShouldJobsYield(),
	}
	for _, purpose := range planner.Purposes {
		summary.RunningCounts[string(purpose)], summary.BacklogCounts[string(purpose)] = 0, s.jobs.waitingCounts[purpose]
		summary.NoSpaceCounts[string(purpose)] = s.jobs.noSpaceCounts[purpose]
	}
	for index, o := range status.Operations {
		for _, purpose := range []planner.Purpose{planner.Drain, planner.Repair, planner.Demote, planner.Compact} { // each can precede a volume's drain
			if count := s.jobs.noSpaceCounts[purpose]; count > 0 && o.Kind == protocol.OperationDrain && !o.Finished {
				status.Operations[index].Problems = append(status.Operations[index].Problems, fmt.Sprintf("%d of the site's %s jobs are %s", count, purpose, waitingForSpace))
			}
		}
	}
	oldestFirst := func(left, right *runningJob) int { return left.startedAt.Compare(right.startedAt) }
	for _, job := range slices.SortedFunc(maps.Values(s.jobs.running), oldestFirst) {
		summary.RunningCounts[string(job.purpose)]++
		if len(summary.Running) < maxListedJobs {
			progress := s.options.Fleet.GetJobProgress(job.targets[0].Node, job.record.ID)
			summary.Running = append(summary.Running, protocol.JobStatus{
				ID: job.record.ID, Volume: job.volume, Purpose: string(job.purpose), Targets: job.listNodes(),
				Age: time.Since(job.startedAt), DoneBytes: progress.DoneBytes, TotalBytes: progress.TotalBytes,
			})
		}
	}
	status.Jobs = summary
	s.keptStripes.addWarnings(status)
	s.fillResyncStatus(status)
}

// ListOperations returns the running and recent operations of this term.
func (s *Scheduler) ListOperations() (operations []protocol.Operation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, o := range s.operations {
		operations = append(operations, o.getProgress())
	}
	return operations
}

// ListUnderReplicated returns up to limit of the volumes from start on that are short of shards.
func (s *Scheduler) ListUnderReplicated(start cluster.VolumeID, limit int) (response protocol.AuditVolumesResponse) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(s.underReplicated)), func(id cluster.VolumeID) bool { return id < start })
	slices.Sort(ids)
	if len(ids) > limit {
		ids, response.PageEnd = ids[:limit], protocol.PageEnd{Next: ids[limit], More: true}
	}
	for _, id := range ids {
		underReplication := s.underReplicated[id]
		switch e := s.entries[id]; {
		case e == nil:
		case e.isBusy:
			underReplication.Repair = "running"
		case e.lacksSpace:
			underReplication.Repair = waitingForSpace
		case e.lastFailure != "":
			underReplication.Repair = e.lastFailure
		case e.queued != nil:
			underReplication.Repair = "queued"
		}
		response.Volumes = append(response.Volumes, underReplication)
	}
	return response
}
