package jobs

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/store"
)

var kindLabels = [...]string{
	metadata.BuildReplicas:    "build_replicas",
	metadata.BuildStripe:      "build_stripe",
	metadata.RebuildFragments: "rebuild_fragments",
}

type metrics struct {
	jobs         *prometheus.CounterVec
	runningJobs  prometheus.Gauge
	writtenBytes prometheus.Counter
	purgeBytes   prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		jobs: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "haystore_jobs_total", Help: "Jobs that this store coordinated.",
		}, []string{"kind", "outcome"}),
		runningJobs: factory.NewGauge(prometheus.GaugeOpts{Name: "haystore_jobs_running", Help: "Jobs that this store is coordinating or has queued."}),
		purgeBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "haystore_purge_bytes_total", Help: "Bytes that purges in place transferred in the data files that they changed.",
		}),
		writtenBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "haystore_job_written_bytes_total", Help: "Bytes that jobs wrote to this store.",
		}),
	}
}

func (m *metrics) countJob(kind metadata.JobKind, err error) {
	m.jobs.WithLabelValues(kindLabels[kind], store.GetOutcomeLabel(err)).Inc()
}
