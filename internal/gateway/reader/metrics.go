package reader

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics leaves out reads from the local store's memory, for which a shared counter would be a noticeable cost.
type metrics struct {
	reads, failures                              [kindDirectory]prometheus.Counter
	cacheReads, hedges, deniedHedges, badNeedles prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, getCacheSize func() int64) *metrics {
	factory := promauto.With(registerer)
	reads := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "haystore_gateway_source_reads_total",
		Help: "Needle reads by the source that answered, apart from those answered from the local store's memory.",
	}, []string{"source"})
	failures := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "haystore_gateway_source_failures_total", Help: "Calls after which a read went on to its next source.",
	}, []string{"source"})
	hedges := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "haystore_gateway_read_hedges_total", Help: "Overdue reads, by whether the budget allowed a hedge.",
	}, []string{"outcome"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "haystore_gateway_cache_bytes", Help: "Size of the cache of popular needles.",
	}, func() float64 { return float64(getCacheSize()) })
	m := &metrics{
		cacheReads: reads.WithLabelValues("cache"), hedges: hedges.WithLabelValues("sent"), deniedHedges: hedges.WithLabelValues("denied"),
		badNeedles: factory.NewCounter(prometheus.CounterOpts{
			Name: "haystore_gateway_checksum_failures_total", Help: "Reads from one source that failed verification.",
		}),
	}
	for kind := range kindDirectory {
		m.reads[kind], m.failures[kind] = reads.WithLabelValues(kindNames[kind]), failures.WithLabelValues(kindNames[kind])
	}
	return m
}
