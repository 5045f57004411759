package upgrade

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

func runPreviousCommand(t *testing.T, arguments ...string) {
	t.Helper()
	runBuildCommand(t, harness.GetBuildOfVersion(t, cluster.Version1), arguments...)
}

func runBuildCommand(t testing.TB, build *harness.Build, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), build.GetExecutable(t), arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func startPreviousCluster(t *testing.T, nodesPerSite int, settings ...string) *harness.Cluster {
	return harness.StartCluster(t, harness.Options{
		Build: harness.GetBuildOfVersion(t, cluster.Version1), NodesPerSite: nodesPerSite,
		Settings: append(settings, "security.url_secret_file="), // unknown to that build
	})
}

// requireServed reads every live or deleted object from the gateways of one site.
func requireServed(c *harness.Cluster, site cluster.Site) {
	c.T.Helper()
	live, _ := history.SplitUploads(c.GetEvents())
	deleted, _ := history.ListDeleted(c.GetEvents())
	for index, upload := range slices.Concat(live, deleted) {
		expectedStatus := http.StatusOK
		if index >= len(live) {
			expectedStatus = http.StatusNotFound
		}
		c.WaitUntilReadStatus(c.Sites[site].Nodes[index%len(c.Sites[site].Nodes)].URL, upload, expectedStatus)
	}
	c.RequireNoViolations()
}

func TestRunbookUpgradeFromVersion1AfterACrashAndARollback(t *testing.T) {
	c := startPreviousCluster(t, 7)
	previous, siteA, siteB := harness.GetBuildOfVersion(t, cluster.Version1), c.ListSiteProcesses(cluster.SiteA), c.ListSiteProcesses(cluster.SiteB)
	url := c.Sites[0].Nodes[0].URL
	c.PopulateCluster(30)
	runPreviousCommand(t, "admin", "seal", "--all", "--wait", "--cluster", c.Directory)
	runPreviousCommand(t, "admin", "convert", "--all", "--wait", "--cluster", c.Directory)
	stopLoad := c.StartLoad(100)
	c.WaitUntilUploaded(40)
	c.UploadObject(url, 17<<20)
	c.KillProcesses(c.ListProcesses()...)
	stopLoad()

	c.SwitchBuild(previous, siteB...)
	c.SwitchBuild(harness.ReleaseBuild, siteA...)
	c.ConfirmDisks(cluster.SiteA)
	waitForBlocker(c, cluster.SiteA, cluster.Version1, "the other site is unreachable or runs an older build")
	requireServed(c, cluster.SiteA)
	requireServed(c, cluster.SiteB)

	// One node of the previous release keeps both sites at version 1, under which only deletes are written.
	lastNode := c.Sites[1].Nodes[6]
	c.SwitchBuild(harness.ReleaseBuild, slices.Concat(c.Sites[1].Nodes[:6], c.Sites[1].Directory)...)
	waitForBlocker(c, cluster.SiteB, cluster.Version1, "node "+lastNode.Name+" runs an older build")
	waitForBlocker(c, cluster.SiteA, cluster.Version1, "the other site supports only cluster version 1")
	refusal := c.TryUpload(url, 1000)
	require.Equal(t, http.StatusServiceUnavailable, refusal.Reply.Status, "%s", refusal)
	live, _ := history.SplitUploads(c.GetEvents())
	c.DeleteObject(url, live[0])

	c.SwitchBuild(previous, c.ListProcesses()...)
	c.PopulateCluster(6)
	runPreviousCommand(t, "admin", "scrub", "--all", "--wait", "--cluster", c.Directory)
	runPreviousCommand(t, "admin", "audit", "--wait", "--cluster", c.Directory)
	requireServed(c, cluster.SiteA)
	requireServed(c, cluster.SiteB)

	c.SwitchBuild(harness.ReleaseBuild, c.ListProcesses()...)
	waitUntilCommitted(c, cluster.NewestVersion)
	c.WaitUntilRecovered()
	stopLoad = c.StartLoad(100)
	c.WaitUntilUploaded(40)
	stopLoad()
	c.GetShell().ConvertAll()
	c.GetShell().RunCommand("admin", "compact", "--all", "--purge-trash", "--wait")
	c.VerifyAllObjects()
	requireEqualStates(c)

	member := c.Sites[0].Directory[0]
	c.KillProcesses(member)
	output, err := exec.CommandContext(t.Context(), previous.GetExecutable(t), "directory", "--config", c.GetConfigPath(member.Name)).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), fmt.Sprint("version ", cluster.NewestVersion))
}

// The lagging members apply with this build the commands that the others applied with the previous one.
func TestUpgradeCompletesWithADeadNodeAndLaggingMembers(t *testing.T) {
	c := startPreviousCluster(t, 3, "directory.detector.repair_grace=5s")
	c.KillProcesses(c.Sites[0].Directory[0], c.Sites[1].Directory[0])
	c.PopulateCluster(12)
	runPreviousCommand(t, "admin", "seal", "--all", "--wait", "--cluster", c.Directory)
	runPreviousCommand(t, "admin", "compact", "--all", "--wait", "--cluster", c.Directory)
	c.DestroyProcesses(c.Sites[0].Nodes[1])
	c.StartProcesses(c.Sites[0].Nodes[1])
	c.PopulateCluster(12)
	c.KillProcesses(c.ListProcesses()...)

	deadNode := c.Sites[1].Nodes[2]
	c.SwitchBuild(harness.ReleaseBuild, slices.DeleteFunc(c.ListProcesses(), func(p clusterfile.Process) bool { return p.Name == deadNode.Name })...)
	waitUntilCommitted(c, cluster.NewestVersion)
	c.PopulateCluster(6)
	c.StartProcesses(deadNode)
	c.VerifyAllObjects()
	requireEqualStates(c)
}

func TestBackupOfThePreviousReleaseIsRestored(t *testing.T) {
	c := startPreviousCluster(t, 2)
	c.PopulateCluster(12)
	runPreviousCommand(t, "admin", "seal", "--all", "--wait", "--cluster", c.Directory)
	c.PopulateCluster(6)
	restoreBackupOf(c, harness.GetBuildOfVersion(t, cluster.Version1))
}

// restoreBackupOf takes a backup with build, destroys both directories, and restores them with this build.
func restoreBackupOf(c *harness.Cluster, build *harness.Build) {
	t, backupPath, configPath := c.T, c.GetFilePath("backup.gz"), c.GetConfigPath("b-directory-0")
	runBuildCommand(t, build, "directory", "backup", "--config", configPath, "--output", backupPath)
	c.UploadObject(c.Sites[0].Nodes[1].URL, 2<<20)
	c.DestroyProcesses(slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory)...)

	c.SwitchBuild(harness.ReleaseBuild, c.ListNodes()...)
	c.BootstrapDirectory(cluster.SiteA)
	harness.WaitUntil(t, "the restore succeeds", func() error {
		_, err := c.GetShell().TryCommand("directory", "restore", "--config", configPath, "--input", backupPath, "--deleted", os.DevNull)
		return err
	})
	c.BootstrapDirectory(cluster.SiteB)
	c.PopulateCluster(6)
	c.VerifyAllObjects()
}
