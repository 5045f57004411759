package upgrade

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// startReleasedCluster returns a cluster of build with sealed and open volumes, a large object, an expiring one
// and trash. requireIntact checks all of them.
func startReleasedCluster(t *testing.T, build *harness.Build) (c *harness.Cluster, requireIntact func()) {
	c = harness.StartCluster(t, harness.Options{Build: build, NodesPerSite: 4})
	url := c.Sites[0].Nodes[0].URL
	c.PopulateCluster(12)
	c.UploadObject(url, 17<<20)
	// The load deletes any object of the history, so this one is uploaded outside it.
	const expiringContent = "expires in a day"
	expiringPath := c.GetFilePath("expiring.txt")
	require.NoError(t, os.WriteFile(expiringPath, []byte(expiringContent), 0o600))
	expiringID := strings.TrimSpace(c.GetShell().RunCommand("put", expiringPath, "--ttl", "24h"))
	deleted := c.UploadObject(url, 20_000)
	c.DeleteObject(url, deleted)
	c.GetShell().RunCommand("admin", "seal", "--all", "--wait")
	c.PopulateCluster(6)
	return c, func() {
		c.VerifyAllObjects()
		for _, site := range c.Sites {
			require.Equal(t, expiringContent, harness.Shell{T: t}.RunCommand("get", expiringID, "--url", site.Nodes[0].URL))
		}
		c.GetShell().RunCommand("admin", "recover", deleted.ID)
	}
}

func TestRollingUpgradeFromVersion5AndItsRollbackFailNoRequest(t *testing.T) {
	released := harness.GetBuildOfVersion(t, cluster.Version5)
	c, requireIntact := startReleasedCluster(t, released)
	c.SetExecutable(harness.ReleaseBuild.GetExecutable(t))
	c.WaitUntilRecovered()
	firstIndex := len(c.GetEvents())
	c.RestartAllUnderLoad(func() {
		waitForBlocker(c, cluster.SiteB, cluster.Version5, "node b-node-0 runs build")
		for _, build := range []*harness.Build{released, harness.ReleaseBuild} {
			c.SetExecutable(build.GetExecutable(t))
			c.RestartSafely(slices.Concat(c.Sites[0].Directory, c.Sites[0].Nodes[1:], c.Sites[1].Nodes[1:2])...)
		}
	}, func() {
		waitUntilCommitted(c, cluster.NewestVersion)
		c.WaitUntilUploaded(10)
	})
	c.RequireNoFailedRequests(firstIndex)
	requireIntact()
	requireEqualStates(c)
}

func TestRunbookUpgradeOneSiteAtATime(t *testing.T) {
	t.Parallel()
	for version := cluster.Version2; version < cluster.OldestWritableVersion; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			c, requireIntact := startReleasedCluster(t, harness.GetBuildOfVersion(t, version))
			c.SwitchBuild(harness.ReleaseBuild, c.ListSiteProcesses(cluster.SiteA)...)
			if version == cluster.Version2 {
				c.ConfirmDisks(cluster.SiteA)
			}
			requireServed(c, cluster.SiteA)
			requireServed(c, cluster.SiteB)

			lastNode := c.Sites[1].Nodes[3]
			c.SwitchBuild(harness.ReleaseBuild, slices.Concat(c.Sites[1].Nodes[:3], c.Sites[1].Directory)...)
			waitForBlocker(c, cluster.SiteB, version, "node "+lastNode.Name+" runs build")
			refusal := c.TryUpload(c.Sites[0].Nodes[0].URL, 1000)
			require.Equal(t, http.StatusServiceUnavailable, refusal.Reply.Status, "%s", refusal)
			live, _ := history.SplitUploads(c.GetEvents())
			c.DeleteObject(c.Sites[0].Nodes[0].URL, live[0])

			c.SwitchBuild(harness.ReleaseBuild, lastNode)
			waitUntilCommitted(c, cluster.NewestVersion)
			c.PopulateCluster(6)
			requireIntact()
			requireEqualStates(c)
		})
	}
}

func TestBackupOfAReleaseIsRestored(t *testing.T) {
	t.Parallel()
	for version := cluster.Version2; version < cluster.NewestVersion; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			c, requireIntact := startReleasedCluster(t, harness.GetBuildOfVersion(t, version))
			restoreBackupOf(c, harness.GetBuildOfVersion(t, version))
			requireIntact()
		})
	}
}
