package upgrade

import (
	"syscall"
	"testing"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestRegistersOfVersion3SurviveTheUpgrade(t *testing.T) {
	released := harness.GetBuildOfVersion(t, cluster.Version3)
	c := harness.StartCluster(t, harness.Options{Build: released, NodesPerSite: 5, RackCount: 3})
	nodes, url := c.Sites[0].Nodes, c.Sites[0].Nodes[0].URL
	registers := c.CreateRegisters(url, 8)
	c.SetExecutable(harness.ReleaseBuild.GetExecutable(t))
	for _, process := range c.ListProcesses() {
		c.StopProcess(process.Name, syscall.SIGTERM)
	}
	c.StartProcesses(c.ListProcesses()...)
	waitUntilCommitted(c, cluster.NewestVersion)
	c.WaitForRegisterHolders(cluster.SiteA, len(nodes))
	registers.RequireUnchanged(url)
	registers.RequireUnchanged(nodes[4].URL)
}
