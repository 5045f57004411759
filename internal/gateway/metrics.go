package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (s *Service) registerGauges() {
	factory := promauto.With(s.Registerer)
	s.clusterVersion = factory.NewGauge(prometheus.GaugeOpts{Name: "haystore_gateway_cluster_version", Help: "Committed cluster version in the latest heartbeat response."})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "haystore_gateway_withdrawn", Help: "1 while the gateway's probes make /readyz answer 503.",
	}, func() float64 { return float64(min(len(s.readiness.GetReadProblem()), 1)) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "haystore_gateway_routes", Help: "Volumes in the gateway's copy of the volume map.",
	}, func() float64 { return float64(s.Routes.CountRoutes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "haystore_gateway_link_down", Help: "1 while the gateway refuses uploads and deletes because the other site is silent.",
	}, func() float64 {
		if s.Link.IsLinkDown() {
			return 1
		}
		return 0
	})
}
