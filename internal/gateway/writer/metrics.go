package writer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	hedges        prometheus.Counter
	openVolumes   prometheus.Gauge
	closedVolumes *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		hedges: factory.NewCounter(prometheus.CounterOpts{
			Name: "haystore_writer_hedges_total", Help: "Overdue appends that were also sent to another volume.",
		}),
		openVolumes: factory.NewGauge(prometheus.GaugeOpts{
			Name: "haystore_writer_open_volumes", Help: "Volumes that this gateway appends to.",
		}),
		closedVolumes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "haystore_writer_closed_volumes_total", Help: "Volumes that this gateway closed, by reason.",
		}, []string{"reason"}),
	}
}
