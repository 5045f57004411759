package jobs

import (
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// Options are the settings and dependencies of a Runner. services.Config describes the settings.
type Options struct {
	MaxJobs      int
	Memory       *memory.Budget
	StallTimeout time.Duration
	Store        *store.Store
	Sources      *source.Opener
	Client       *rpc.Client
	Directory    *rpc.DirectoryClient
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Runner is safe for concurrent use.
type Runner struct {
	stallTimeout time.Duration
	store        *store.Store
	sources      *source.Opener
	endpoint     cluster.Endpoint
	client       *rpc.Client
	logger       *slog.Logger
	metrics      *metrics

	rewrites, repairs, resyncs jobResources

	mutex sync.Mutex
	jobs  map[cluster.JobID]*runningJob
}

// NewRunner returns a runner that does nothing until it is called.
func NewRunner(options Options) *Runner {
	resyncs := newJobResources("resync", options)
	resyncs.linkThrottle = newLinkThrottle(options.Directory)
	return &Runner{
		stallTimeout: options.StallTimeout, store: options.Store, sources: options.Sources, endpoint: options.Store.GetNode().Endpoint,
		client: options.Client, logger: options.Logger, metrics: newMetrics(options.Registerer),
		rewrites: newJobResources("rewrite", options), repairs: newJobResources("repair", options), resyncs: resyncs,
		jobs: map[cluster.JobID]*runningJob{},
	}
}

// RegisterHandlers makes server serve the directory's calls, and those between a job's coordinator and targets.
func (r *Runner) RegisterHandlers(server *rpc.Server) {
	rpc.Handle(server, protocol.RunJob, r.serveJob)
	rpc.Handle(server, protocol.RunResyncJob, r.serveResyncJob)
	rpc.Handle(server, protocol.PurgeShard, r.purgeShard)
	rpc.Handle(server, BuildShard, r.serveBuild)
	rpc.Handle(server, reportBuild, r.serveBuildReport)
	rpc.HandlePayload(server, pullOutput, r.servePull)
	rpc.Handle(server, protocol.ReadHeaders, r.readHeaders)
	rpc.Handle(server, protocol.ListUsedRegisters, r.listUsedRegisters)
	rpc.Handle(server, protocol.FindNeedle, r.findNeedle)
}

// FillHeartbeat adds the progress of the jobs that this store coordinates.
func (r *Runner) FillHeartbeat(request *protocol.HeartbeatRequest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, running := range r.jobs {
		progress := running.getProgress(id)
		for otherID, other := range r.jobs {
			if !running.hasSlot.Load() && other.slots == running.slots {
				progress.PrecedingBytes += other.getProgress(otherID).DoneBytes
			}
		}
		request.Jobs = append(request.Jobs, progress)
	}
}
