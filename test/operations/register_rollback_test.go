package operations

import (
	"os"
	"path/filepath"
	"slices"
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

// The holder of a detected old log does not vote before its refill, so no register has a majority.
func TestOldLogGivesNoSecondObjectWhileTheLastHolderIsDown(t *testing.T) {
	c, _, _ := startClusterWithRegisters(t, harness.Options{NodesPerSite: 3}, 0)
	old, last, outdated, url := c.Sites[0].Nodes[0], c.Sites[0].Nodes[1], c.Sites[0].Nodes[2], c.Sites[1].Nodes[0].URL
	logPath := filepath.Join(old.DataDirectory, "registers")
	oldLog := harness.ReadFileContent(t, logPath)
	c.KillProcesses(outdated)
	registers := c.CreateRegisters(old.URL, 6)
	c.KillProcesses(c.ListProcesses()...)
	require.NoError(t, os.WriteFile(logPath, oldLog, 0o600))
	c.StartProcesses(append(slices.Concat(c.ListSiteProcesses(cluster.SiteB), c.Sites[0].Directory), old, outdated)...)
	c.UploadObject(url, 1000)
	require.NotZero(t, registers.RequireUnchangedOrRefused(url))
	c.StartProcesses(last)
	c.WaitForRegisterHolders(cluster.SiteA, 3)
	registers.RequireUnchanged(url)
}
