package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"regexp"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config"
	"github.com/mipic/haystore/internal/node"
)

const gatewayVersionTimeout = 5 * time.Second

var versionGauge = regexp.MustCompile(`(?m)^haystore_gateway_cluster_version (\d)$`)

// WaitForGatewayVersions lets the gateways of a new cluster learn the version that it commits after its start, since a
// bucket from before that lacks part of its history. It skips a process whose metrics are unavailable.
func (c *Cluster) WaitForGatewayVersions(ctx context.Context) {
	settings := node.DefaultDirectoryConfig()
	if err := config.Load(&settings, config.Sources{Assignments: c.assignments[cluster.DirectoryRole]}); err != nil || !c.isNew {
		return
	}
	expected := fmt.Sprint(min(cmp.Or(settings.Directory.MaxClusterVersion, int(cluster.NewestVersion)), int(cluster.NewestVersion)))
	ctx, cancel := context.WithTimeout(ctx, gatewayVersionTimeout)
	defer cancel()
	fetchVersion := func(url string) string {
		metrics, _ := sendRequest(ctx, http.MethodGet, url+"/metrics", c.adminToken, "")
		if match := versionGauge.FindSubmatch(metrics); match != nil {
			return string(match[1])
		}
		return ""
	}
	for _, site := range c.GetDescription().Sites {
		for _, gateway := range site.Nodes {
			_ = retryProbe(ctx, func(context.Context) error {
				if known := fetchVersion(gateway.URL); known != "" && known < expected {
					return fmt.Errorf("%s knows cluster version %s, expected %s", gateway.Name, known, expected)
				}
				return nil
			})
		}
	}
}
