// Package scrub verifies a store's shards, and repairs in place the damage that it or a reader finds.
package scrub

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// Options are the settings and dependencies of a Scrubber. services.Config describes the settings.
type Options struct {
	Period, RepairTimeout time.Duration
	MaxBytesPerSecond     float64
	Clock                 clock.Clock
	Store                 *store.Store
	Sources               *source.Opener
	// Directories locate the other shards of a volume. This site's is first.
	Directories []*rpc.DirectoryClient
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Scrubber is safe for concurrent use.
type Scrubber struct {
	Options
	metrics *metrics
	// scrubSlots maps each *store.Disk to a *semaphore.Weighted of size 1.
	scrubSlots sync.Map

	mutex sync.Mutex
	// suspects has an entry for each shard whose reported needles are being checked, with those still to check.
	suspects map[*store.Shard][]cluster.Sequence
}

// NewScrubber returns a scrubber that does nothing until it is called or run.
func NewScrubber(options Options) *Scrubber {
	return &Scrubber{Options: options, metrics: newMetrics(options.Registerer), suspects: map[*store.Shard][]cluster.Sequence{}}
}

// RegisterHandlers makes server serve ScrubDisks and VerifyShard.
func (s *Scrubber) RegisterHandlers(server *rpc.Server) {
	rpc.Handle(server, protocol.ScrubDisks, s.scrubDisks)
	rpc.Handle(server, protocol.VerifyShard, s.verifyShard)
}

// Run scrubs the disks and repairs reported needles until ctx ends.
func (s *Scrubber) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	if s.Period > 0 {
		loops.Go(func() { s.Store.RunOnEachDisk(ctx, s.scrubContinuously) })
	}
	loops.Go(func() { s.Store.RunOnEachDisk(ctx, s.verifyReusedDisk) })
	s.checkReportedNeedles(ctx)
}
