package node

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/cluster"
)

func (p *process) registerBuildInfo() {
	build := cluster.GetBuild()
	promauto.With(p.registry).NewGauge(prometheus.GaugeOpts{
		Name: "haystore_build_info", Help: "Always 1. The labels name the build and the cluster versions that it supports.",
		ConstLabels: prometheus.Labels{
			"build": build.Name, "oldest_cluster_version": fmt.Sprint(build.OldestVersion), "newest_cluster_version": fmt.Sprint(build.NewestVersion),
		},
	}).Set(1)
}
