package scrub

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	dueDisks           prometheus.Gauge
	scrubbedBytes      prometheus.Counter
	scrubbedFlashBytes prometheus.Counter
	scrubPasses        prometheus.Counter
	repairs            *prometheus.CounterVec
	damagedShards      prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	created := &metrics{
		scrubbedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "haystore_scrub_bytes_total", Help: "Bytes that scrubbing verified.",
		}),
		scrubbedFlashBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "haystore_scrub_flash_bytes_total", Help: "The part of the scrubbed bytes that is in the flash tier.",
		}),
		dueDisks: factory.NewGauge(prometheus.GaugeOpts{
			Name: "haystore_scrub_due_disks", Help: "Disks on which a shard is due for scrubbing.",
		}),
		scrubPasses: factory.NewCounter(prometheus.CounterOpts{
			Name: "haystore_scrub_passes_total", Help: "Completed passes of continuous scrubbing over one disk.",
		}),
		repairs: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "haystore_repairs_in_place_total", Help: "Damage that was repaired without rebuilding its copy.",
		}, []string{"part"}),
		damagedShards: factory.NewCounter(prometheus.CounterOpts{
			Name: "haystore_damaged_copies_total", Help: "Copies that could not be repaired in place.",
		}),
	}
	for _, part := range []string{"needle", "parity", "metadata"} {
		created.repairs.WithLabelValues(part) // otherwise an alert misses the first increase
	}
	return created
}
