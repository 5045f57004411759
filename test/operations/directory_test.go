package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestRunbookRecoverDirectory(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{})
	shell, members := c.GetShell(), c.Sites[0].Directory
	configPath, backupPath := c.GetConfigPath(members[0].Name), c.GetFilePath("backup.gz")
	recoverCommand := []string{"directory", "recover", "--config", configPath, "--force"}
	c.PopulateCluster(6)
	c.KillProcesses(members[0])
	shell.RequireRefusal("needs no recovery", recoverCommand...)
	c.PopulateCluster(6) // only the other survivors get these

	c.DestroyProcesses(c.Sites[1].Directory...)
	c.DestroyProcesses(members[3:]...)
	c.KillProcesses(members[1])
	backupCommand := []string{"directory", "backup", "--config", configPath, "--output", backupPath}
	require.Contains(t, shell.RunCommand(backupCommand...), "stopped member's disk")
	shell.RunCommand("verify", backupPath)
	shell.RequireRefusal("may be newer", backupCommand...)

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
