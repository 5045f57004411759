package scheduler

import (
	"maps"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/protocol"
)

const maxListedJobs = 100

// FillStatus sets the fields of status that concern redundancy and jobs.
func (s *Scheduler) FillStatus(status *protocol.SiteStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status.Volumes.Surveying = s.scans.isSurveying()
	for _, shortfall := range s.shortfalls {
		status.Volumes.AddShortfall(shortfall)
	}
	summary := protocol.JobSummary{
		RunningCounts: map[string]int{}, BacklogCounts: map[string]int{},
		CompletedCount: s.jobs.completedCount, FailedCount: s.jobs.failedCount, LastFailure: s.jobs.lastFailure,
	}
	for _, purpose := range planner.Purposes {
		summary.RunningCounts[string(purpose)], summary.BacklogCounts[string(purpose)] = 0, s.jobs.waitingCounts[purpose]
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
	for _, o := range s.operations {
		status.Operations = append(status.Operations, o.getProgress())
	}
}

// ListShortfalls returns up to limit of the volumes from start on that are short of copies.
func (s *Scheduler) ListShortfalls(start cluster.VolumeID, limit int) (response protocol.AuditVolumesResponse) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(s.shortfalls)), func(id cluster.VolumeID) bool { return id < start })
	slices.Sort(ids)
	if len(ids) > limit {
		ids, response.PageEnd = ids[:limit], protocol.PageEnd{Next: ids[limit], More: true}
	}
	for _, id := range ids {
		shortfall := s.shortfalls[id]
		switch e := s.entries[id]; {
		case e == nil:
		case e.isBusy:
			shortfall.Repair = "running"
		case e.lastFailure != "":
			shortfall.Repair = e.lastFailure
		case e.queued != nil:
			shortfall.Repair = "queued"
		}
		response.Volumes = append(response.Volumes, shortfall)
	}
	return response
}
