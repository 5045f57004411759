package operations

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

// The site's own directory restarts too, so only the other site's knows the positions of the logs.
func TestOldDataDirectoriesOfAllHoldersGiveNoSecondObject(t *testing.T) {
	c, _, url := startClusterWithRegisters(t, harness.Options{NodesPerSite: 3}, 0)
	nodes := c.Sites[0].Nodes
	for _, node := range nodes {
		c.CopyData(node, node.DataDirectory+".snapshot")
	}
	registers := c.CreateRegisters(url, 6)
	for range 3 {
		time.Sleep(time.Second) // the resolution of a position
		c.CreateRegisters(url, 1)
	}
	c.KillProcesses(c.Sites[0].Directory...)
	c.DestroyProcesses(nodes...)
	for _, node := range nodes {
		require.NoError(t, os.Rename(node.DataDirectory+".snapshot", node.DataDirectory))
	}
	c.StartProcesses(c.ListSiteProcesses(cluster.SiteA)...)
	c.WaitForRegisterHolders(cluster.SiteA, 3)
	registers.AddTusUpload(url) // waits until the holders vote
	require.NotZero(t, registers.RequireUnchangedOrRefused(url))
}
