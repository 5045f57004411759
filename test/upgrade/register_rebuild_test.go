package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestRebuildUnderVersion2IsALossOnlyWithoutTheNodesLogs(t *testing.T) {
	for name, areLogsLost := range map[string]bool{"directory": false, "logs": true} {
		t.Run(name, func(t *testing.T) {
			c := harness.StartCluster(t, harness.Options{Settings: []string{"directory.max_cluster_version=2", "directory.detector.repair_grace=2s"}})
			nodes, url := c.Sites[0].Nodes, c.Sites[0].Nodes[0].URL
			registers := c.CreateRegisters(url, 2)
			c.DestroyProcesses(c.Sites[0].Directory...)
			if c.KillProcesses(nodes...); areLogsLost {
				for _, node := range nodes {
					require.NoError(t, os.Remove(filepath.Join(node.DataDirectory, "registers")))
				}
			}
			c.StartProcesses(nodes...)
			c.BootstrapDirectory(cluster.SiteA)
			requireRefusals := func() {
				registers.AddTusUpload(url) // waits until the site takes uploads
				require.Equal(t, areLogsLost, registers.RequireUnchangedOrRefused(url)+registers.CountRefusedKeys(url, 20) > 0)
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
