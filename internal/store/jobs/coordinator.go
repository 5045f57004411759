package jobs

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/sys/panics"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// runningJob is a job that this store coordinates. Runner.mutex guards outputs.
type runningJob struct {
	ended <-chan struct{}
	// slots is that of the job's jobResources.
	slots   *semaphore.Weighted
	hasSlot atomic.Bool
	// outputs parallels the job's targets. It is empty until the job is planned.
	outputs []*output
	// scannedBytes counts what a job that may omit needles reads before it is planned.
	scannedBytes atomic.Int64
}

func (j *runningJob) getProgress(id cluster.JobID) protocol.JobProgress {
	doneBytes, totalBytes := sumProgress(j.outputs)
	scannedBytes := j.scannedBytes.Load()
	return protocol.JobProgress{ID: id, DoneBytes: scannedBytes + doneBytes, TotalBytes: scannedBytes + totalBytes}
}

func sumProgress(outputs []*output) (doneBytes, totalBytes int64) {
	for _, destination := range outputs {
		doneBytes += destination.doneBytes.Load() / 2
		totalBytes += destination.areaBytes
	}
	return min(doneBytes, totalBytes), totalBytes
}

func (r *Runner) serveJob(ctx context.Context, job protocol.Job) (protocol.JobResult, error) {
	return r.runJob(ctx, job, r.getResources(job.Priority))
}

// serveResyncJob has its own resources, so that it delays no demotion, which frees flash for uploads.
func (r *Runner) serveResyncJob(ctx context.Context, job protocol.Job) (protocol.JobResult, error) {
	return r.runJob(ctx, job, r.resyncs)
}

func (r *Runner) runJob(ctx context.Context, job protocol.Job, resources jobResources) (protocol.JobResult, error) {
	if err := validateJob(job, r.endpoint.Site); err != nil {
		return protocol.JobResult{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	running := &runningJob{ended: ctx.Done(), slots: resources.slots}
	if err := r.addJob(job.ID, running); err != nil {
		return protocol.JobResult{}, err
	}
	defer r.removeJob(job.ID)
	if err := resources.slots.Acquire(ctx, 1); err != nil {
		return protocol.JobResult{}, err
	}
	defer resources.slots.Release(1)
	running.hasSlot.Store(true)

	start := time.Now()
	result, err := r.executeJob(ctx, job, running, resources)
	r.metrics.countJob(job.Kind, err)
	logger := r.logger.With("job", job.ID, "kind", kindLabels[job.Kind], "volume", job.Volume, "duration", time.Since(start))
	if err != nil {
		logger.Warn("job failed", "error", err)
		return protocol.JobResult{}, err
	}
	logger.Info("job finished", "missing_count", result.Shards[0].Info.MissingCount)
	return result, nil
}

// getResources keeps a repair from queueing behind rewrites, which may take hours under load.
func (r *Runner) getResources(priority metadata.JobPriority) jobResources {
	if priority <= metadata.PriorityRepair {
		return r.repairs
	}
	return r.rewrites
}

func (r *Runner) addJob(id cluster.JobID, running *runningJob) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.jobs[id] != nil {
		return errcode.Errorf(errcode.Conflict, "job %s is already running", id)
	}
	r.jobs[id] = running
	r.metrics.runningJobs.Inc()
	return nil
}

func (r *Runner) removeJob(id cluster.JobID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.jobs, id)
	r.metrics.runningJobs.Dec()
}

func (r *Runner) executeJob(ctx context.Context, job protocol.Job, running *runningJob, resources jobResources) (protocol.JobResult, error) {
	var holders []cluster.Endpoint
	for _, existing := range job.Sources {
		holders = append(holders, existing.Endpoint)
	}
	options := source.Options{Volume: job.Volume, Salt: job.Salt, Priority: job.Priority, Holders: holders, ReportBadNeedle: r.sources.ReportBadNeedle}
	if resources.linkThrottle != nil {
		options.AwaitLinkBytes, options.DecodesRemotely = resources.linkThrottle.awaitBytes, true
	}
	sources := r.sources.OpenSet(options)
	planned, err := makePlan(ctx, job, sources, &running.scannedBytes)
	if err != nil {
		return protocol.JobResult{}, fmt.Errorf("plan: %w", err)
	}
	grant, depth, err := acquireJobMemory(ctx, resources.memory, planned, sources)
	if err != nil {
		return protocol.JobResult{}, err
	}
	defer grant.Release()
	outputs := make([]*output, len(job.Targets))
	for position, target := range job.Targets {
		info := planned.getInfo(target)
		outputs[position] = &output{info: info, areaBytes: getAreaBytes(planned.getIndexes(info)), pieces: make(chan piece, depth)}
	}
	r.mutex.Lock()
	running.outputs = outputs
	r.mutex.Unlock()

	shards, err := r.buildTargets(ctx, planned, sources, outputs)
	if err == nil && job.Kind == metadata.BuildStripe {
		err = DecodeSamples(ctx, r.sources, planned.job, planned.stripe, planned.indexes)
	}
	return protocol.JobResult{Shards: shards, SuspectedTail: planned.suspectedTail}, err
}

// buildTargets runs the producer and every target until all have finished, or one fails and cancels the others.
func (r *Runner) buildTargets(ctx context.Context, planned *plan, sources *source.Set, outputs []*output) ([]metadata.ShardReport, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go r.cancelWhenStalled(ctx, cancel, sources, outputs)

	job := planned.job
	shards := make([]metadata.ShardReport, len(outputs))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		defer panics.Recover("job", &err)
		return produceOutputs(ctx, planned, sources, outputs)
	})
	for position, target := range job.Targets {
		request := BuildRequest{
			Job: job.ID, Priority: job.Priority, Coordinator: r.endpoint,
			Process: target.Process, Disk: target.Disk, Info: outputs[position].info, Purged: planned.purged,
		}
		for _, kept := range planned.getIndexes(request.Info) {
			request.Indexes = append(request.Indexes, kept.AppendTo(nil))
		}
		// A target in this process is called through its socket too, so that its hung disk cannot hang the job.
		group.Go(func() (err error) {
			shards[position], err = rpc.Call(ctx, r.client, target.Endpoint, BuildShard, request)
			return err
		})
	}
	return shards, group.Wait()
}

// cancelWhenStalled watches the sum of the targets' progress, and the reads across the link, which a small budget may
// keep from completing a window for minutes. One stalled target soon stops both.
func (r *Runner) cancelWhenStalled(ctx context.Context, cancel context.CancelCauseFunc, sources *source.Set, outputs []*output) {
	timeout := r.stallTimeout
	lastBytes, changedAt := int64(0), time.Now()
	for ctx.Err() == nil {
		wakeup.Sleep(ctx, r.getReportInterval())
		doneBytes, totalBytes := sumProgress(outputs)
		if byteCount := doneBytes + sources.CountLinkBytes(); byteCount != lastBytes {
			lastBytes, changedAt = byteCount, time.Now()
		} else if time.Since(changedAt) > timeout {
			cancel(fmt.Errorf("no progress for %v at %d of %d bytes", timeout, doneBytes, totalBytes))
		}
	}
}
