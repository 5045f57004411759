package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/test/faults"
)

func TestRunbookRestartByRack(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 6, RackCount: 3})
	shell := c.GetShell()
	shell.WaitUntilHealthy()
	// Two racks are unavailable at first, so the open volumes have both replicas in the third.
	racks := []string{"a-rack-0", "a-rack-1"}
	for _, rack := range racks {
		shell.RunCommand("admin", "drain", "--rack", rack, "--wait")
	}
	c.PopulateCluster(24)
	for _, rack := range racks {
		shell.RunCommand("admin", "undrain", "--rack", rack)
	}
	before := shell.WaitUntilHealthy().Sites[0].Nodes

	shell.RequireRefusal("exit status 1", "admin", "restart", "--rack", "a-rack-0", "--only-site", "a", "--", "false")
	require.Contains(t, shell.RunCommand("status"), "2 reserved")
	shell.RunCommand("admin", "unreserve", "--rack", "a-rack-0")

	output := shell.RunCommand("admin", "restart", "--all", "--only-site", "a", "--",
		harness.ReleaseBuild.GetExecutable(t), "dev", "restart", "--dir", c.Directory, "{node}")
	require.Equal(t, 3, strings.Count(output, "is restarted"), output)
	for index, node := range shell.WaitUntilHealthy().Sites[0].Nodes {
		require.NotEqual(t, before[index].Process, node.Process)
		require.False(t, node.Reserved)
	}
	c.VerifyAllObjects()

	shell.RunCommand("admin", "drain", "--rack", "a-rack-1", "--wait")
	for _, node := range shell.WaitUntilHealthy().Sites[0].Nodes {
		require.Equal(t, node.Rack == "a-rack-1", node.Draining && node.ShardCount == 0, node.Name)
	}
	c.WaitUntilRedundant()
}

func TestRunbookReplaceDiskOfARunningNode(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild})
	shell := c.GetShell()
	c.PopulateCluster(12)
	before := shell.WaitUntilHealthy()
	for site, isHung := range []bool{false, true} {
		node := c.Sites[site].Nodes[0]
		disk := filepath.Join(node.DataDirectory, "disk")
		c.UploadObject(node.URL, 1000)
		shell.RequireRefusal("drain it first", "admin", "remove-disk", node.Name, disk)
		if isHung {
			c.UpdatePlan(node, func(plan *faults.Plan) { plan.DiskDelay = time.Hour })
			c.PopulateCluster(6)
		}
		shell.RunCommand("admin", "drain", node.Name, "--disk", disk, "--wait")
		shell.RunCommand("admin", "remove-disk", node.Name, disk)
		c.UpdatePlan(node, func(plan *faults.Plan) { plan.DiskDelay = 0 })

		require.NoError(t, os.Rename(disk, c.GetFilePath(node.Name+"-old-disk")))
		shell.RequireRefusal("create its directory", "admin", "add-disk", node.Name, disk)
		require.NoError(t, os.Mkdir(disk, 0o700))
		shell.RunCommand("admin", "add-disk", node.Name, disk)
		shell.RunAudit()
		after := shell.WaitForStatus("the new disk is registered", func(status admin.Status) bool { return status.Sites[site].Nodes[0].CapacityBytes > 0 })
		require.Equal(t, before.Sites[site].Nodes[0].Process, after.Sites[site].Nodes[0].Process)
		shell.RunCommand("admin", "drain", c.Sites[site].Nodes[1].Name, "--wait") // needs the new disk
	}
	c.VerifyAllObjects()
	c.WaitUntilRedundant()
}
