package operations

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/devcluster/link"
	"github.com/mipic/haystore/test/harness"
)

func startClusterWithRegisters(t *testing.T, options harness.Options, count int) (c *harness.Cluster, registers *harness.RegisterSet, url string) {
	c = harness.StartCluster(t, options)
	for site := range cluster.Site(2) {
		c.WaitForRegisterHolders(site, options.NodesPerSite)
	}
	url = c.Sites[0].Nodes[0].URL
	return c, c.CreateRegisters(url, count), url
}

func TestRegistersWorkInBothSitesWhileAnApprovedRackIsStopped(t *testing.T) {
	c, registers, url := startClusterWithRegisters(t, harness.Options{NodesPerSite: 6, RackCount: 3}, 12)
	nodes := c.Sites[0].Nodes
	c.GetShell().RunCommand("admin", "safe-to-restart", "--rack", "a-rack-1", "--reserve", "15m", "--wait")
	c.StopProcess(nodes[1].Name, syscall.SIGTERM)
	c.StopProcess(nodes[4].Name, syscall.SIGTERM)
	registers.RequireUnchanged(url)
	registers.RequireUnchanged(c.Sites[1].Nodes[0].URL)
	c.GetShell().RequireRefusal("would have no quorum", "admin", "safe-to-restart", nodes[2].Name)
}

func TestRegistersSurviveARebuildWithoutTwoNodes(t *testing.T) {
	c, registers, url := startClusterWithRegisters(t, harness.Options{NodesPerSite: 5}, 12)
	c.DestroyProcesses(append(c.Sites[0].Nodes[3:5:5], c.Sites[0].Directory...)...)
	c.BootstrapDirectory(cluster.SiteA)
	c.WaitForRegisterHolders(cluster.SiteA, 3)
	registers.RequireSlotsUnchanged(url)
	require.Less(t, registers.RequireUnchangedOrRefused(url), 12, "only a tus upload that has lost two holders may get 503")
}

func TestRegistersWorkAcrossASlowLink(t *testing.T) {
	c, registers, _ := startClusterWithRegisters(t, harness.Options{NodesPerSite: 3}, 1)
	c.UpdateLink(func(conditions *link.Conditions) { conditions.RoundTrip = 550 * time.Millisecond })
	registers.RequireUnchanged(c.Sites[1].Nodes[0].URL)
}

func TestRegistersSurviveTheRemovalOfDrainedNodes(t *testing.T) {
	c, registers, url := startClusterWithRegisters(t, harness.Options{NodesPerSite: 6, RackCount: 2}, 12)
	nodes := c.Sites[0].Nodes
	c.GetShell().RunCommand("admin", "drain", "--rack", "a-rack-1", "--wait")
	c.DestroyProcesses(nodes[1], nodes[3], nodes[5])
	registers.RequireUnchanged(url)
}

func TestRegistersSurviveADrainThatLeavesTwoNodes(t *testing.T) {
	c, registers, url := startClusterWithRegisters(t, harness.Options{NodesPerSite: 4, RackCount: 2}, 12)
	c.GetShell().RunCommand("admin", "drain", "--rack", "a-rack-1", "--wait")
	c.DestroyProcesses(c.Sites[0].Nodes[1], c.Sites[0].Nodes[3])
	registers.RequireUnchanged(url)
}

func TestRestartIsRefusedRightAfterAnotherHolderHasStopped(t *testing.T) {
	c, _, _ := startClusterWithRegisters(t, harness.Options{NodesPerSite: 4}, 0)
	c.KillProcesses(c.Sites[0].Nodes[1])
	c.GetShell().RequireRefusal("would have no quorum", "admin", "safe-to-restart", c.Sites[0].Nodes[2].Name)
}
