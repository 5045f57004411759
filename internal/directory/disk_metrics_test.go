package directory

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

func TestUnhealthyDisksOfHealthyNodesAreExported(t *testing.T) {
	healthy, down := protocol.HealthStatus{Health: cluster.Healthy}, protocol.HealthStatus{Health: cluster.Down}
	disks := []protocol.DiskStatus{{HealthStatus: healthy}, {HealthStatus: down}}
	status := protocol.SiteStatus{Nodes: []protocol.NodeStatus{{HealthStatus: healthy, Disks: disks}, {HealthStatus: down, Disks: disks}}}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(sink chan<- prometheus.Metric) { gaugeSink(sink).sendSiteGauges(status) }))
	families, err := registry.Gather()
	require.NoError(t, err)
	diskCounts := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "haystore_directory_unhealthy_disks" {
				diskCounts[metric.GetLabel()[0].GetValue()] = metric.GetGauge().GetValue()
			}
		}
	}
	require.Equal(t, map[string]float64{"down": 1, "suspect": 0, "probation": 0}, diskCounts)
}
