package upgrade

import (
	"net/http"
	"slices"
	"testing"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

// startVersion2Cluster returns a cluster of that release with sealed and open volumes, a large object, an expiring one
// and trash. requireIntact checks all of them.
func startVersion2Cluster(t *testing.T) (c *harness.Cluster, requireIntact func()) {
	c = harness.StartCluster(t, harness.Options{Build: harness.GetVersion2Build(t), NodesPerSite: 4})
	url := c.Sites[0].Nodes[0].URL
	c.PopulateCluster(12)
	c.UploadObject(url, 17<<20)
	expiring, deleted := c.UploadWithTTL(url, 1000, 86_400), c.UploadObject(url, 20_000)
	c.DeleteObject(url, deleted)
	c.GetShell().RunCommand("admin", "seal", "--all", "--wait")
	c.PopulateCluster(6)
	return c, func() {
		c.VerifyAllObjects()
		for _, site := range c.Sites {
			c.WaitUntilReadStatus(site.Nodes[0].URL, expiring, http.StatusOK)
		}
		c.GetShell().RunCommand("admin", "recover", deleted.ID)
	}
}

func TestRollingUpgradeFromVersion2AndItsRollbackFailNoRequest(t *testing.T) {
	c, requireIntact := startVersion2Cluster(t)
	c.SetExecutable(harness.ReleaseBuild.GetExecutable(t))
	c.WaitUntilRecovered()
	firstIndex := len(c.GetEvents())
	c.RestartAllUnderLoad(func() {
		waitForObstacle(c, cluster.SiteB, cluster.Version2, "node b-node-0 runs build")
		for _, build := range []*harness.Build{harness.GetVersion2Build(t), harness.ReleaseBuild} {
			c.SetExecutable(build.GetExecutable(t))
			c.RestartSafely(slices.Concat(c.Sites[0].Directory, c.Sites[0].Nodes[1:], c.Sites[1].Nodes[1:2])...)
		}
	}, func() {
		waitUntilCommitted(c, cluster.Version3)
		c.WaitUntilUploaded(10)
	})
	c.RequireNoFailedRequests(firstIndex)
	requireIntact()
	requireEqualStates(c)
}

func TestBackupOfVersion2IsRestored(t *testing.T) {
	c, requireIntact := startVersion2Cluster(t)
	restoreBackupOf(c, harness.GetVersion2Build(t))
	requireIntact()
}
