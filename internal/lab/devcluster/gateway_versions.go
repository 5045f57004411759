package devcluster

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"time"
)

const gatewayVersionTimeout = 5 * time.Second

var versionGauge = regexp.MustCompile(`(?m)^haystore_(?:gateway|directory)_cluster_version (\d)$`)

// WaitForGatewayVersions lets the gateways of a new cluster learn its version, before which uploads lose their stored
// headers. It skips a process whose metrics are unavailable.
func (c *Cluster) WaitForGatewayVersions(ctx context.Context) {
	if !c.isNew {
		return
	}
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
		committed := fetchVersion(site.Directory[0].URL)
		for _, node := range site.Nodes {
			_ = retryProbe(ctx, func(context.Context) error {
				if known := fetchVersion(node.URL); known != "" && known < committed {
					return fmt.Errorf("%s knows cluster version %s, expected %s", node.Name, known, committed)
				}
				return nil
			})
		}
	}
}
