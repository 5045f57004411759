package consensus

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	proposalSeconds prometheus.Histogram
	snapshots       *prometheus.CounterVec
}

// newMetrics registers nothing if registerer is nil.
func newMetrics(registerer prometheus.Registerer, getStatus func() Status) metrics {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, read func(Status) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "haystore_consensus_" + name, Help: help},
			func() float64 { return float64(read(getStatus())) })
	}
	addGauge("term", "Current Raft term.", func(status Status) uint64 { return status.Term })
	addGauge("applied_index", "Index of the last applied entry.", func(status Status) uint64 { return status.AppliedIndex })
	addGauge("is_leader", "1 if this member leads.", func(status Status) uint64 { return countIf(status.IsLeader) })
	addGauge("has_leader", "1 if this member knows a leader.", func(status Status) uint64 { return countIf(status.Leader != "") })
	addGauge("recovering", "1 while this member waits for reports.", func(status Status) uint64 { return countIf(status.Recovering) })
	addGauge("stuck", "1 once this member has failed to apply a command.", func(status Status) uint64 { return countIf(status.StuckIndex != 0) })
	addGauge("live_voters", "Voters that this member hears, itself included.", func(status Status) (count uint64) {
		for _, member := range status.Members {
			count += countIf(member.Voter && member.Live)
		}
		return count
	})
	return metrics{
		proposalSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "haystore_consensus_proposal_seconds", Help: "Time from a successful proposal to its application.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
		snapshots: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "haystore_consensus_snapshots_total", Help: "Snapshot transfers that were sent, received or failed.",
		}, []string{"outcome"}),
	}
}

// registerDiskGauges registers nothing if registerer is nil. A gauge that cannot be read is zero.
func (g *Group) registerDiskGauges(registerer prometheus.Registerer, dataDirectory string) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "haystore_consensus_disk_free_bytes", Help: "Free space on the disk of data_dir."}, func() float64 {
		usage, _ := g.storage.options.FS.GetDiskUsage(dataDirectory)
		return float64(usage.AvailBytes)
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "haystore_consensus_stored_bytes", Help: "Size of the log and the state on disk."}, func() float64 {
		return float64(g.GetStoredBytes())
	})
}

// GetStoredBytes returns the size of the log and the state on disk, or zero after Close.
func (g *Group) GetStoredBytes() (byteCount int64) {
	_ = g.View(func(pebble.Reader) error { // keeps the database open
		byteCount = int64(g.storage.db.Metrics().DiskSpaceUsage())
		return nil
	})
	return byteCount
}

func countIf(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}
