// Package services assembles the parts of a store that read from other stores: jobs, scrubbing and degraded reads.
// Its tests run them together on a cluster of stores.
package services

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/store/jobs"
	"github.com/mipic/haystore/internal/store/reconstruction"
	"github.com/mipic/haystore/internal/store/scrub"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

// Options are the settings and dependencies of Services.
type Options struct {
	Clock clock.Clock
	// Config must be valid.
	Config     Config
	Memory     *memory.Budget
	Store      *store.Store
	Client     *rpc.Client
	LinkBudget *sitelink.Budget
	// The directories locate the other copies of a bad needle. PeerDirectory may be nil.
	Directory, PeerDirectory *rpc.DirectoryClient
	Logger                   *slog.Logger
	Registerer               prometheus.Registerer
}

// Services are those of one store.
type Services struct {
	Sources  *source.Opener
	Jobs     *jobs.Runner
	Scrubber *scrub.Scrubber
	Decoder  *reconstruction.Decoder
}

// New returns services that do nothing until they are called, or the scrubber is run.
func New(options Options) *Services {
	config, local, registerer := options.Config, options.Store, options.Registerer
	config = config.extendTimeouts(local.GetBackgroundConfig().GetPacedRequestTime())
	local.RegisterDiskGauge(registerer, "haystore_disk_predicted_read_seconds", "Time that an image read from the disk would take now.",
		func(disk *store.Disk) float64 { return disk.Scheduler.PredictLatency(0).Seconds() })
	directories := []*rpc.DirectoryClient{options.Directory}
	if options.PeerDirectory != nil {
		directories = append(directories, options.PeerDirectory)
	}
	sources := source.NewOpener(local, options.Client, options.LinkBudget, config.SourceTimeout.Get(), registerer)
	sources.HasLowMemory = config.DecodeMemory < cluster.NarrowFragments*needle.MaxContentLength
	return &Services{
		Sources: sources,
		Jobs: jobs.NewRunner(jobs.Options{
			MaxJobs: config.MaxJobs, Memory: options.Memory, StallTimeout: config.StallTimeout.Get(),
			Store: local, Sources: sources, Client: options.Client, Directory: options.Directory, Logger: options.Logger, Registerer: registerer,
		}),
		Scrubber: scrub.NewScrubber(scrub.Options{
			Period: config.ScrubPeriod.Get(), MaxBytesPerSecond: float64(config.MaxScrubRate), RepairTimeout: config.RepairTimeout.Get(),
			Clock: options.Clock, Store: local, Sources: sources, Directories: directories, Logger: options.Logger, Registerer: registerer,
		}),
		Decoder: reconstruction.NewDecoder(reconstruction.Options{
			Memory: config.DecodeMemory, Budget: options.Memory, HedgeDelay: config.DecodeHedgeDelay.Get(),
			Store: local, Sources: sources, Client: options.Client, Registerer: registerer,
		}),
	}
}

// RegisterHandlers makes server serve the calls of all services.
func (s *Services) RegisterHandlers(server *rpc.Server) {
	s.Sources.RegisterHandlers(server)
	s.Jobs.RegisterHandlers(server)
	s.Scrubber.RegisterHandlers(server)
	s.Decoder.RegisterHandlers(server)
}
