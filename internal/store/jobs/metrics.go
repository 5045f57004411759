package jobs

import (
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/store"
)

var kindLabels = [...]string{
	rpc.BuildReplicas:    "build_replicas",
	rpc.BuildStripe:      "build_stripe",
	rpc.RebuildFragments: "rebuild_fragments",
}

type metrics struct {
	jobs, sourceBytes, repairs, decodes      *prometheus.CounterVec
	writtenBytes, scrubbedBytes, scrubPasses prometheus.Counter
	scrubbedFlashBytes                       prometheus.Counter
	damagedCopies, decodeBytes, decodeHedges prometheus.Counter
	runningJobs                              prometheus.Gauge
	decodeSeconds                            prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, local *store.Store) *metrics {
	factory := promauto.With(registerer)
	local.RegisterDiskGauge(registerer, "haystore_disk_predicted_read_seconds", "Time that an image read from the disk would take now.",
		func(disk *store.Disk) float64 { return disk.Scheduler.PredictLatency(0).Seconds() })
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newCounterVec := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	return &metrics{
		jobs:               newCounterVec("haystore_jobs_total", "Jobs that this store coordinated.", "kind", "outcome"),
		runningJobs:        factory.NewGauge(prometheus.GaugeOpts{Name: "haystore_jobs_running", Help: "Jobs that this store is coordinating or has queued."}),
		sourceBytes:        newCounterVec("haystore_job_source_bytes_total", "Bytes that jobs and needle repairs read, by the location of the source.", "source"),
		writtenBytes:       newCounter("haystore_job_written_bytes_total", "Bytes that jobs wrote to this store."),
		scrubbedFlashBytes: newCounter("haystore_scrub_flash_bytes_total", "The part of the scrubbed bytes that is in the flash tier."),

		scrubbedBytes: newCounter("haystore_scrub_bytes_total", "Bytes that scrubbing verified."),
		scrubPasses:   newCounter("haystore_scrub_passes_total", "Completed passes of continuous scrubbing over one disk."),
		repairs:       newCounterVec("haystore_repairs_in_place_total", "Damage that was repaired without rebuilding its copy.", "part"),
		damagedCopies: newCounter("haystore_damaged_copies_total", "Copies that could not be repaired in place."),
		decodes:       newCounterVec("haystore_decodes_total", "Degraded reads that this store served as a parity holder.", "outcome"),
		decodeBytes:   newCounter("haystore_decode_read_bytes_total", "Fragment bytes that degraded reads requested."),
		decodeHedges:  newCounter("haystore_decode_hedges_total", "Degraded reads that read the spare fragment because another was slow."),
		decodeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "haystore_decode_seconds", Help: "Duration of successful degraded reads.", Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
		}),
	}
}

func (m *metrics) countJob(kind rpc.JobKind, err error) {
	m.jobs.WithLabelValues(kindLabels[kind], getOutcomeLabel(err)).Inc()
}

func getOutcomeLabel(err error) string {
	if errors.Is(err, context.Canceled) {
		return "cancelled"
	}
	switch rpc.GetCode(err) {
	case rpc.CodeOK:
		return "ok"
	case rpc.CodeDeleted:
		return "deleted"
	case rpc.CodeCorrupt:
		return "corrupt"
	case rpc.CodeNoSpace:
		return "no_space"
	case rpc.CodeOverloaded, rpc.CodeBusy:
		return "overloaded"
	default:
		return "failed"
	}
}
