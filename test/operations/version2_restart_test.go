package operations

import (
	"testing"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/test/harness"
)

func TestRestartIsRefusedBesideADeadRegisterHolderOfVersion2(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 4, Settings: []string{"directory.max_cluster_version=2"}})
	shell, nodes := c.GetShell(), c.Sites[0].Nodes
	shell.RunCommand("admin", "drain", nodes[3].Name, "--wait") // so that no volume is an obstacle
	c.KillProcesses(nodes[3])
	requireRefusal := func() { shell.RequireRefusal("would have no quorum", "admin", "safe-to-restart", nodes[2].Name) }
	requireRefusal()
	shell.WaitForStatus("the node is down", func(status admin.Status) bool { return status.Sites[0].Nodes[3].Health == "down" })
	requireRefusal()
	shell.RunCommand("admin", "safe-to-restart", nodes[3].Name, "--wait")
	c.StartProcesses(nodes[3])
	shell.RunCommand("admin", "safe-to-restart", nodes[2].Name, "--wait")
}
