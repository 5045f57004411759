package operations

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestRunbookRecoverDirectory(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{})
	shell, members := c.GetShell(), c.Sites[0].Directory
	configPath, backupPath := c.GetConfigPath(members[0].Name), c.GetFilePath("backup.gz")
	recoverCommand := []string{"directory", "recover", "--config", configPath, "--force"}
	c.PopulateCluster(6)
	c.StopProcess(members[0].Name, syscall.SIGTERM)
	shell.RequireRefusal("needs no recovery", recoverCommand...)
	c.PopulateCluster(6) // only the other survivors get these

	c.DestroyProcesses(c.Sites[1].Directory...)
	c.DestroyProcesses(members[3:]...)
	c.KillProcesses(members[1])
	backupCommand := []string{"directory", "backup", "--config", configPath, "--output", backupPath}
	require.Contains(t, shell.RunCommand(backupCommand...), "stopped member's disk")
	shell.RunCommand("verify", backupPath)
	shell.RequireRefusal("may be newer", backupCommand...)
	killedPath := c.GetFilePath("killed.gz")
	shell.RequireRefusal("may lack committed entries", "directory", "backup", "--config", c.GetConfigPath(members[1].Name), "--output", killedPath)
	shell.RequireRefusal("the backup is incomplete", "verify", killedPath)

	shell.RequireRefusal("--force", recoverCommand[:4]...)
	shell.RunCommand(recoverCommand...)
	c.StartProcesses(members[1], members[0])
	shell.WaitForStatus("site a has a leader", func(status admin.Status) bool { return status.Sites[0].Directory.Leader != "" })
	c.StartProcesses(members[3:]...)
	c.BootstrapDirectory(cluster.SiteB)
	c.PopulateCluster(6)
	c.VerifyAllObjects()
	shell.WaitUntilHealthy()
}

func countMembers(status admin.Status, site cluster.Site, states ...admin.MemberState) (count int) {
	for _, member := range status.Sites[site].Directory.Members {
		if slices.Contains(states, member.State) {
			count++
		}
	}
	return count
}

var panickingBuild = harness.NewBuggyBuild(harness.Mutation{
	PathPrefix: "internal/directory/state/",
	OldText:    "func (c SetDraining) applyTo(t *transaction) error {",
	NewText:    `func (c SetDraining) applyTo(t *transaction) error { if c.Draining { panic("seeded bug") };`,
})

func TestRunbookRestoreWritesAfterAFailedCommand(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: panickingBuild, NodesPerSite: 3, Settings: []string{harness.NoCache}})
	shell, site := c.GetShell(), c.Sites[0]
	c.PopulateCluster(6)
	undeleted := c.UploadObject(site.Nodes[0].URL, 1000)
	_, err := shell.TryCommand("admin", "drain", site.Nodes[2].Name)
	require.Error(t, err)
	shell.WaitForStatus("the members are stuck", func(status admin.Status) bool { return countMembers(status, cluster.SiteA, admin.MemberStuck) == 5 })
	require.False(t, c.Client.DeleteObject(c.Sites[1].Nodes[0].URL, undeleted).IsAcknowledged())

	// Only the stuck members can grant the leases that the restarted stores need.
	c.KillProcesses(c.ListProcesses()...)
	c.StartProcesses(c.ListSiteProcesses(cluster.SiteA)...)
	c.ConfirmDisks(cluster.SiteA)
	c.AuditObjects(time.Minute)
	c.RequireNoViolations()
	c.StartProcesses(c.ListSiteProcesses(cluster.SiteB)...)

	c.StopProcess(site.Directory[0].Name, syscall.SIGTERM)
	c.KillProcesses(site.Directory[1:]...)
	shell.RunCommand("directory", "backup", "--config", c.GetConfigPath(site.Directory[0].Name), "--output", c.GetFilePath("backup.gz"), "--from-disk")
	corruptLogTail(t, site.Directory[0].DataDirectory)
	shell.RequireRefusal("may lack committed entries", "directory", "backup", "--config", c.GetConfigPath(site.Directory[0].Name), "--output", c.GetFilePath("partial.gz"), "--from-disk")
	shell.RequireRefusal("incomplete: it may lack committed entries", "verify", c.GetFilePath("partial.gz"))
	c.DestroyProcesses(site.Directory...)
	c.BootstrapDirectory(cluster.SiteA)
	c.PopulateCluster(6)
	c.VerifyAllObjects()
}

// corruptLogTail zeroes the last 32 KiB block that a member has written to its newest write-ahead log.
func corruptLogTail(t *testing.T, dataDirectory string) {
	const blockSize = 32 << 10
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "state", "*.log"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[len(paths)-1])
	require.NoError(t, err)
	lastBlock := content[:min(blockSize, len(content))]
	for block := range slices.Chunk(content, blockSize) {
		if len(block) > 11 && slices.Equal(block[7:11], content[7:11]) { // a recycled file also has blocks with an earlier log number
			lastBlock = block
		}
	}
	clear(lastBlock)
	require.NoError(t, os.WriteFile(paths[len(paths)-1], content, 0o600))
}
