// Package jobs is a store's background work: it builds copies for the directory's repair, compaction and conversion
// jobs, scrubs, and repairs bad needles in place. It also serves degraded reads.
//
// Every job is the same pipeline. The coordinator plans the targets' indexes, reads each planned needle from
// whichever copy has it intact (package source), lays the records out in windows and encodes parity. Each target
// reserves its space, pulls its record area, reads it back, verifies it and mounts it:
//
//	sources --ReadCopy--> coordinator: verify, lay out, encode --PullOutput--> targets: write, read back, mount
//
// No job changes or removes an existing copy. A target that fails, or loses its coordinator, removes its partial
// file; one that finished before the job failed stays until the directory orders its removal. Each disk access
// takes a turn from that disk's scheduler and bypasses the page cache.
package jobs

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/clock"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/hedge"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/sitelink"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/store/jobs/source"
	"github.com/mipic/haystore/internal/volume"
)

const (
	// maxPendingReports bounds the ReportBadNeedle calls in progress. A dropped report is made again by scrubbing.
	maxPendingReports = 16
	reportTimeout     = 5 * time.Second
)

// Options are the settings and dependencies of a Runner.
type Options struct {
	Clock clock.Clock
	// Config must be valid.
	Config     Config
	Store      *store.Store
	Client     *rpc.Client
	LinkBudget *sitelink.Budget
	// The directories locate the other copies of a bad needle. PeerDirectory may be nil.
	Directory, PeerDirectory *rpc.DirectoryClient
	Logger                   *slog.Logger
	Registerer               prometheus.Registerer
}

// Runner is safe for concurrent use.
type Runner struct {
	clock      clock.Clock
	config     Config
	store      *store.Store
	endpoint   cluster.Endpoint
	client     *rpc.Client
	linkBudget *sitelink.Budget
	// directories has this site's first.
	directories []*rpc.DirectoryClient
	logger      *slog.Logger
	metrics     *metrics

	jobSlots, repairSlots, reportSlots, scrubSlot, decodeMemory *semaphore.Weighted
	decodeHedges                                                hedge.Policy

	mutex sync.Mutex
	jobs  map[cluster.JobID]*runningJob
	// suspects has an entry for each copy whose reported needles are being checked, with those still to check.
	suspects map[*store.Copy][]cluster.Sequence
}

// New returns a runner that does nothing until it is called or run.
func New(options Options) *Runner {
	config := options.Config
	r := &Runner{
		clock: options.Clock, config: config, store: options.Store, endpoint: options.Store.GetNode().Endpoint, client: options.Client,
		directories: []*rpc.DirectoryClient{options.Directory}, logger: options.Logger, linkBudget: options.LinkBudget,
		metrics:  newMetrics(options.Registerer, options.Store),
		jobSlots: semaphore.NewWeighted(int64(config.MaxJobs)), repairSlots: semaphore.NewWeighted(int64(config.MaxJobs)),
		reportSlots: semaphore.NewWeighted(maxPendingReports), scrubSlot: semaphore.NewWeighted(1),
		decodeMemory: semaphore.NewWeighted(int64(config.DecodeMemory)),
		decodeHedges: hedge.Policy{MinDelay: config.DecodeHedgeDelay.Get(), Percent: hedgePercent, Burst: hedgeBurst},
		jobs:         map[cluster.JobID]*runningJob{}, suspects: map[*store.Copy][]cluster.Sequence{},
	}
	if options.PeerDirectory != nil {
		r.directories = append(r.directories, options.PeerDirectory)
	}
	return r
}

// RegisterHandlers makes server serve RunJob, DecodeNeedle, ReadHeaders, ScrubDisks and the calls between stores.
func (r *Runner) RegisterHandlers(server *rpc.Server) {
	rpc.Handle(server, rpc.RunJob, r.runJob)
	rpc.Handle(server, buildCopy, r.serveBuild)
	rpc.Handle(server, reportBuild, r.serveBuildReport)
	rpc.HandlePayload(server, pullOutput, r.servePull)
	rpc.Handle(server, rpc.ReadHeaders, r.readHeaders)
	rpc.Handle(server, rpc.FindNeedle, r.findNeedle)
	rpc.Handle(server, rpc.VerifyShard, r.verifyShard)
	rpc.Handle(server, rpc.ScrubDisks, r.scrubDisks)
	rpc.HandleRead(server, rpc.DecodeNeedle, r.serveDecode)
	rpc.HandleRead(server, readFragment, r.serveFragment)
	copies := copyServer{r.store}
	rpc.HandlePayload(server, source.ListCopies, copies.ListCopies)
	rpc.HandlePayload(server, source.ReadIndex, copies.ReadIndex)
	rpc.HandlePayload(server, source.ReadCopy, copies.ReadCopy)
	rpc.HandlePayload(server, source.ReadCopyHeaders, copies.ReadCopyHeaders)
}

// Run scrubs the disks and repairs reported needles until ctx ends.
func (r *Runner) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	if r.config.ScrubPeriod > 0 {
		loops.Go(func() { r.store.RunOnEachDisk(ctx, r.scrubContinuously) })
	}
	r.checkReportedNeedles(ctx)
}

// FillHeartbeat adds the progress of the jobs that this store coordinates.
func (r *Runner) FillHeartbeat(request *rpc.HeartbeatRequest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, running := range r.jobs {
		doneBytes, totalBytes := sumProgress(running.outputs)
		surveyedBytes := running.surveyedBytes.Load()
		request.Jobs = append(request.Jobs, rpc.JobProgress{ID: id, DoneBytes: surveyedBytes + doneBytes, TotalBytes: surveyedBytes + totalBytes})
	}
}

// newSourceSet completes options with the runner's own dependencies.
func (r *Runner) newSourceSet(options source.Options) *source.Set {
	options.Timeout, options.Client, options.LinkBudget = r.config.SourceTimeout.Get(), r.client, r.linkBudget
	options.Local, options.LocalEndpoint = copyServer{r.store}, r.endpoint
	options.CountBytes = func(distance source.Distance, byteCount int) {
		r.metrics.sourceBytes.WithLabelValues(distance.String()).Add(float64(byteCount))
	}
	return source.NewSet(options)
}

// reportBadNeedle does not block.
func (r *Runner) reportBadNeedle(holder cluster.Endpoint, key cluster.NeedleKey) {
	if holder == r.endpoint {
		r.store.ReportBadNeedle(key)
	} else if r.reportSlots.TryAcquire(1) {
		go func() {
			defer r.reportSlots.Release(1)
			ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
			defer cancel()
			_, _ = rpc.ReportBadNeedle.Call(ctx, r.client, holder, key)
		}()
	}
}

// newPacer returns the pacer of one priority on a disk. countBytes observes each finished transfer and may be nil.
func newPacer(disk *store.Disk, priority rpc.JobPriority, countBytes func(int)) volume.Pacer {
	return func(ctx context.Context, length int, transfer func(start, end int) error) error {
		return disk.Scheduler.Transfer(ctx, priority, length, func(start, end int) error {
			if countBytes != nil {
				defer countBytes(end - start)
			}
			return transfer(start, end)
		})
	}
}
