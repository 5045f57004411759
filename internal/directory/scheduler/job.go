package scheduler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	jobWatchInterval = time.Second
	// jobStallTimeout ends a job that reports no progress although its stores are up.
	jobStallTimeout = 10 * time.Minute
)

var errStaleDecision = errors.New("the volume changed after the decision")

// runningJob is not changed once its action has started.
type runningJob struct {
	*jobPlacement
	plan      *planner.Job
	record    state.Job
	volume    cluster.VolumeID
	purpose   planner.Purpose
	startedAt time.Time
	// movedFrom and movedBytes describe a job that rebalances.
	movedFrom  cluster.DiskID
	movedBytes int64
}

func newRunningJob(assessed *assessment, placed *jobPlacement) *runningJob {
	plan := assessed.Job
	record := state.Job{
		ID: cluster.NewRandomID[cluster.JobID](), Kind: plan.Kind, Generation: plan.Generation, NeedleCount: plan.NeedleCount, Compacts: plan.Compacts,
	}
	if plan.Kind == metadata.BuildStripe && plan.Width != cluster.NarrowWidth {
		record.Width = plan.Width
	}
	if assessed.HasTrash() {
		record.TrashSinceUnix = max(assessed.GetTrashSinceUnix(), assessed.Volume.GarbageSinceUnix)
	}
	for index, target := range placed.targets {
		record.Replaces = append(record.Replaces, plan.Targets[index].Replaces...)
		record.Targets = append(record.Targets, metadata.JobTarget{
			Endpoint: target.Endpoint, Process: target.Process, Disk: target.ID,
			Shard: cluster.NewRandomID[cluster.ShardID](), Fragment: plan.Targets[index].Fragment,
		})
	}
	return &runningJob{
		plan: plan, record: record, volume: assessed.Volume.Volume.ID, purpose: plan.Purpose, jobPlacement: placed, startedAt: time.Now(),
	}
}

func (j *runningJob) listNodes() (names []string) {
	for _, target := range j.targets {
		names = append(names, target.Node)
	}
	return names
}

// runJob commits the intent, has the first target coordinate the job, and commits its result or aborts it.
// ctx covers only the coordinator's work.
func (s *Scheduler) runJob(ctx context.Context, job *runningJob, assessed *assessment) error {
	local := s.options.State
	_, err := local.Propose(s.term, state.StartJob{Volume: job.volume, Revision: assessed.Volume.Revision, Job: job.record})
	if errcode.GetCode(err) == errcode.Conflict {
		return errStaleDecision
	}
	if err != nil {
		return err
	}
	method, request := protocol.RunJob, s.buildRequest(job, assessed)
	if job.purpose == planner.Resync { // on the disks of both sites, repairs go first
		method, request.Priority = protocol.RunResyncJob, metadata.PriorityRewrite
	}
	result, err := rpc.Call(ctx, s.options.Client, job.targets[0].Endpoint, method, request)
	if err == nil {
		_, err = local.Propose(s.term, state.CommitJob{
			Volume: job.volume, Job: job.record.ID, Shards: result.Shards, SuspectedTail: result.SuspectedTail, PurgesTrash: assessed.PurgesTrash() && job.record.Compacts,
		})
	}
	if err != nil {
		// If this fails too, the next examination finds the job without a driver.
		_, _ = local.Propose(s.term, state.AbortJob{Volume: job.volume, Job: job.record.ID})
	}
	return err
}

func (s *Scheduler) buildRequest(job *runningJob, assessed *assessment) protocol.Job {
	volume, record := assessed.Volume, job.record
	sources, hasBothSites := s.listSources(volume)
	if index := slices.IndexFunc(sources, func(source protocol.JobSource) bool { return source.Report.Info.Shard == job.source }); index > 0 {
		sources[0], sources[index] = sources[index], sources[0]
	}
	request := protocol.Job{
		ID: record.ID, Kind: record.Kind, Priority: assessed.Job.Urgency.GetPriority(),
		Volume: job.volume, Salt: volume.Volume.Salt, ExpiresUnix: volume.Volume.ExpiresUnix, NeedleCount: record.NeedleCount, Generation: record.Generation,
		StoredWriter: volume.Volume.StoredWriter, ReadQuorums: [2]int{volume.Volume.GetReadQuorum(cluster.SiteA), volume.Volume.GetReadQuorum(cluster.SiteB)},
		Tombstones: metadata.EncodeBitmap(assessed.ListPurgeable()), Targets: record.Targets, Width: record.Width,
		Sources: sources, MayOmit: job.plan.MayOmit && (hasBothSites || len(sources) > 0),
	}
	if assessed.HasTrash() {
		request.Trash = metadata.NewNeedleSet(assessed.Trash)
	}
	if record.Kind == metadata.RebuildFragments {
		request.Stripe = volume.FindStripe().ID
	}
	return request
}

// listSources returns the volume's shards in this site, and then those in the other site if that answers.
func (s *Scheduler) listSources(volume *state.Volume) (sources []protocol.JobSource, hasBothSites bool) {
	remote, hasAnswered := s.describeRemotely(volume.Volume)
	return append(s.describeLocally(volume).Sources, remote.Sources...), hasAnswered
}

// watchJob returns once the job cannot commit any more or has stalled, or ctx ends. A paused store would
// otherwise hold the volume and the slots for ever.
func (s *Scheduler) watchJob(ctx context.Context, job *runningJob) error {
	doneBytes, progressAt := int64(0), time.Now()
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, jobWatchInterval) {
		for _, target := range job.targets {
			if disk := s.options.Fleet.GetDisk(target.ID); disk.Availability != planner.Available || disk.Process != target.Process {
				return fmt.Errorf("disk %s of node %s is down or its store has restarted", target.ID, target.Node)
			}
		}
		if progress := s.options.Fleet.GetJobProgress(job.targets[0].Node, job.record.ID); progress.DoneBytes+progress.PrecedingBytes != doneBytes {
			doneBytes, progressAt = progress.DoneBytes+progress.PrecedingBytes, time.Now()
		} else if time.Since(progressAt) > jobStallTimeout {
			return fmt.Errorf("node %s has reported no progress for %s", job.targets[0].Node, jobStallTimeout)
		}
	}
	return nil
}
