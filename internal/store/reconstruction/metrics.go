package reconstruction

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	decodes       *prometheus.CounterVec
	decodeBytes   prometheus.Counter
	decodeHedges  prometheus.Counter
	decodeSeconds prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		decodes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "haystore_decodes_total", Help: "Degraded reads that this store served as a parity holder.",
		}, []string{"outcome"}),
		decodeBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "haystore_decode_read_bytes_total", Help: "Fragment bytes that degraded reads requested.",
		}),
		decodeHedges: factory.NewCounter(prometheus.CounterOpts{
			Name: "haystore_decode_hedges_total", Help: "Degraded reads that read the spare fragment because another was slow.",
		}),
		decodeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "haystore_decode_seconds", Help: "Duration of successful degraded reads.", Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
		}),
	}
}
