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

// releasedCluster has sealed and open volumes, a large object, an expiring one and trash, all from an earlier release.
type releasedCluster struct {
	*harness.Cluster
	expiringID, deletedID string
	// bucket is nil before cluster version 4.
	bucket *bucketModel
}

const expiringContent = "expires in a day"

func startReleasedCluster(t *testing.T, version cluster.Version) *releasedCluster {
	c := &releasedCluster{Cluster: harness.StartCluster(t, harness.Options{Build: harness.GetBuildOfVersion(t, version), NodesPerSite: 4})}
	url := c.Sites[0].Nodes[0].URL
	c.PopulateCluster(12)
	c.UploadObject(url, 17<<20)
	// The load deletes any object of the history, so this one is uploaded outside it.
	expiringPath := c.GetFilePath("expiring.txt")
	require.NoError(t, os.WriteFile(expiringPath, []byte(expiringContent), 0o600))
	c.expiringID = strings.TrimSpace(c.GetShell().RunCommand("put", expiringPath, "--ttl", "24h"))
	deleted := c.UploadObject(url, 20_000)
	c.DeleteObject(url, deleted)
	if c.deletedID = deleted.ID; version >= cluster.Version4 {
		waitUntilCommitted(c.Cluster, version)
		c.bucket = createBucket(c.Cluster)
	}
	c.GetShell().RunCommand("admin", "seal", "--all", "--wait")
	c.PopulateCluster(6)
	return c
}

func (c *releasedCluster) requireIntact() {
	c.VerifyAllObjects()
	for _, site := range c.Sites {
		require.Equal(c.T, expiringContent, harness.Shell{T: c.T}.RunCommand("get", c.expiringID, "--url", site.Nodes[0].URL))
	}
	c.GetShell().RunCommand("admin", "recover", c.deletedID)
	if c.bucket != nil {
		c.bucket.requireIntact()
	}
}

// The load has plain, keyed and tus uploads, reads, deletes and S3.
func TestRollingUpgradeFromVersion5AndItsRollbackFailNoRequest(t *testing.T) {
	released := harness.GetBuildOfVersion(t, cluster.Version5)
	c := startReleasedCluster(t, cluster.Version5)
	c.SetExecutable(harness.ReleaseBuild.GetExecutable(t))
	c.WaitUntilRecovered()
	firstIndex := len(c.GetEvents())
	var requireProperties func()
	c.RestartAllUnderLoad(func() {
		waitForBlocker(c.Cluster, cluster.SiteB, cluster.Version5, "node b-node-0 runs build")
		for _, build := range []*harness.Build{released, harness.ReleaseBuild} {
			c.SetExecutable(build.GetExecutable(t))
			c.RestartSafely(slices.Concat(c.Sites[0].Directory, c.Sites[0].Nodes[1:], c.Sites[1].Nodes[1:2])...)
		}
		requireProperties = checkObjectPropertiesAwaitTheCommit(t, c.NewS3Client(c.Sites[0].Nodes[1].URL, 10))
	}, func() {
		waitUntilCommitted(c.Cluster, cluster.NewestVersion)
		c.WaitForNewestVersion(c.ListNodes()...)
		requireProperties()
		c.WaitUntilUploaded(40)
	}, c.bucket.runLoad)
	c.RequireNoFailedRequests(firstIndex)
	c.requireIntact()
	requireEqualStates(c.Cluster)
}

func TestRunbookUpgradeOneSiteAtATime(t *testing.T) {
	t.Parallel()
	for version := cluster.Version2; version < cluster.OldestWritableVersion; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			c := startReleasedCluster(t, version)
			c.SwitchBuild(harness.ReleaseBuild, c.ListSiteProcesses(cluster.SiteA)...)
			if version == cluster.Version2 {
				c.ConfirmDisks(cluster.SiteA)
			}
			requireServed(c.Cluster, cluster.SiteA)
			requireServed(c.Cluster, cluster.SiteB)

			lastNode := c.Sites[1].Nodes[3]
			c.SwitchBuild(harness.ReleaseBuild, slices.Concat(c.Sites[1].Nodes[:3], c.Sites[1].Directory)...)
			waitForBlocker(c.Cluster, cluster.SiteB, version, "node "+lastNode.Name+" runs build")
			refusal := c.TryUpload(c.Sites[0].Nodes[0].URL, 1000)
			require.Equal(t, http.StatusServiceUnavailable, refusal.Reply.Status, "%s", refusal)
			live, _ := history.SplitUploads(c.GetEvents())
			c.DeleteObject(c.Sites[0].Nodes[0].URL, live[0])

			c.SwitchBuild(harness.ReleaseBuild, lastNode)
			waitUntilCommitted(c.Cluster, cluster.NewestVersion)
			c.PopulateCluster(6)
			c.requireIntact()
			requireEqualStates(c.Cluster)
		})
	}
}

func TestBackupOfAReleaseIsRestored(t *testing.T) {
	t.Parallel()
	for version := cluster.Version2; version < cluster.NewestVersion; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			c := startReleasedCluster(t, version)
			restoreBackupOf(c.Cluster, harness.GetBuildOfVersion(t, version))
			if c.bucket != nil {
				c.AcceptNameLoss() // as after every restore
			}
			c.requireIntact()
		})
	}
}
