package limiter

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// NewWithMetrics is New for a limiter whose status is exported to registerer, which may be nil.
func NewWithMetrics(options Options, registerer prometheus.Registerer) *Limiter {
	l := New(options)
	RegisterMetrics(options.Name, l.GetStatus, registerer)
	return l
}

// RegisterMetrics exports the status of the resource name to registerer, which may be nil.
func RegisterMetrics(name string, getStatus func() Status, registerer prometheus.Registerer) {
	factory, labels := promauto.With(registerer), prometheus.Labels{"resource": name}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "haystore_limiter_used", Help: "Units of the resource in use.", ConstLabels: labels},
		func() float64 { return float64(getStatus().Used) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "haystore_limiter_limit", Help: "Units in use at which requests wait.", ConstLabels: labels},
		func() float64 { return float64(getStatus().Limit) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "haystore_limiter_waiting", Help: "Requests that wait for the resource.", ConstLabels: labels},
		func() float64 { return float64(getStatus().WaitingCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "haystore_limiter_refusals_total", Help: "Requests that waited until their deadline.", ConstLabels: labels},
		func() float64 { return float64(getStatus().RefusalCount) })
}
