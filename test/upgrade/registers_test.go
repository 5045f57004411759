package upgrade

import (
	"syscall"
	"testing"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestRegistersOfVersion3SurviveARollbackAndTheUpgrade(t *testing.T) {
	released := harness.GetVersion3Build(t)
	c := harness.StartCluster(t, harness.Options{Build: released, NodesPerSite: 5, RackCount: 3})
	nodes, url := c.Sites[0].Nodes, c.Sites[0].Nodes[0].URL
	sets := []*harness.RegisterSet{c.CreateRegisters(url, 8)}
	requireUnchanged := func() {
		for _, set := range sets {
			set.RequireUnchanged(url)
			set.RequireUnchanged(nodes[4].URL)
		}
	}
	for _, build := range []*harness.Build{harness.ReleaseBuild, released} {
		c.SetExecutable(build.GetExecutable(t))
		c.RestartSafely(nodes[:3]...)
		sets = append(sets, c.CreateRegisters(url, 4))
		requireUnchanged()
	}
	c.SetExecutable(harness.ReleaseBuild.GetExecutable(t))
	for _, process := range c.ListProcesses() {
		c.StopProcess(process.Name, syscall.SIGTERM)
	}
	c.StartProcesses(c.ListProcesses()...)
	waitUntilCommitted(c, cluster.NewestVersion)
	c.WaitForRegisterHolders(cluster.SiteA, len(nodes))
	requireUnchanged()
}
