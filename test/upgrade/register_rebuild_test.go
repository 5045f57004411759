package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestRebuildUnderVersion2IsALossOnlyWithoutTheNodesLogs(t *testing.T) {
	for name, areNodesLost := range map[string]bool{"directory": false, "site": true} {
		t.Run(name, func(t *testing.T) {
			c := harness.StartCluster(t, harness.Options{Settings: []string{"directory.max_cluster_version=2", "directory.detector.repair_grace=2s"}})
			nodes, url := c.Sites[0].Nodes, c.Sites[0].Nodes[0].URL
			registers := c.CreateRegisters(url, 2)
			if c.DestroyProcesses(c.Sites[0].Directory...); areNodesLost {
				c.DestroyProcesses(nodes...)
			} else {
				c.KillProcesses(nodes...)
			}
			c.StartProcesses(nodes...)
			c.BootstrapDirectory(cluster.SiteA)
			requireRefusals := func() {
				registers.AddTusUpload(url) // waits until the site takes uploads
				require.Equal(t, areNodesLost, registers.RequireUnchangedOrRefused(url)+registers.CountRefusedKeys(url, 20) > 0)
			}
			requireRefusals()
			c.PermitVersion3()
			waitUntilCommitted(c, cluster.Version3)
			for site := range cluster.Site(2) {
				c.WaitForRegisterHolders(site, len(nodes))
			}
			requireRefusals()
		})
	}
}
