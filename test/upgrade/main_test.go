// Package upgrade follows docs/operate/upgrades.md with real processes of two builds.
package upgrade

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

func waitUntilCommitted(c *harness.Cluster, version cluster.Version) admin.Status {
	return c.GetShell().WaitForStatus(fmt.Sprint("both sites have committed version ", version), func(status admin.Status) bool {
		return status.Sites[0].ClusterVersion.Committed == version && status.Sites[1].ClusterVersion.Committed == version
	})
}

// waitForBlocker also requires that the site is still at version.
func waitForBlocker(c *harness.Cluster, site cluster.Site, version cluster.Version, blocker string) {
	c.T.Helper()
	shell := harness.Shell{T: c.T, Environment: []string{"HAYSTORE_URL=" + c.Sites[site].Nodes[0].URL, "HAYSTORE_TOKEN=" + c.GetDescription().AdminToken}}
	shell.WaitForStatus("the status says: "+blocker, func(status admin.Status) bool {
		versions := status.Sites[site].ClusterVersion
		require.LessOrEqual(c.T, versions.Committed, version)
		return strings.Contains(versions.Blocker, blocker)
	})
}

func hasComparison(metrics, result string) bool {
	return regexp.MustCompile(`state_comparisons_total\{.*result="` + result + `"\} [1-9]`).MatchString(metrics)
}

// waitForComparison returns the metrics of a site's members once they count a state comparison with result.
func waitForComparison(c *harness.Cluster, site cluster.Site, result string) (metrics string) {
	harness.WaitUntil(c.T, "the leader has compared the members' states", func() error {
		var all []byte
		for _, member := range c.Sites[site].Directory {
			all = append(all, c.FetchAsAdmin(member.URL+"/metrics")...)
		}
		if metrics = string(all); !hasComparison(metrics, result) {
			return fmt.Errorf("no comparison has the result %q", result)
		}
		return nil
	})
	return metrics
}

func requireEqualStates(c *harness.Cluster) {
	for site := range cluster.Site(2) {
		require.False(c.T, hasComparison(waitForComparison(c, site, "equal"), "different"), "members of site %s have diverged", site)
	}
}
