package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestRunbookLongSiteOutage(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{
		NodesPerSite: 3, Settings: []string{"directory.detector.down_after=2s", "directory.detector.repair_grace=2s"},
	})
	shell, survivors := c.GetShell(), c.Sites[0].Nodes
	c.PopulateCluster(12)
	takenDown, deleted := c.UploadObject(survivors[0].URL, 1000), c.UploadObject(survivors[0].URL, 1000)
	c.DeleteObject(survivors[0].URL, deleted)
	c.KillProcesses(c.ListSiteProcesses(cluster.SiteB)...)

	shell.RunCommand("directory", "backup", "--config", c.GetConfigPath("a-directory-0"), "--output", c.GetFilePath("backup.gz"))
	shell.RequireRefusal("directory of site b", "admin", "erasure-status", deleted.ID)
	shell.RequireRefusal("directory of site b", "admin", "recover", deleted.ID)

	// The surviving site repairs the loss of a node alone, and then survives the loss of a second one.
	shell.RunCommand("admin", "seal", "--all", "--only-site", "a", "--wait")
	c.KillProcesses(survivors[0])
	shell.RunCommand("admin", "audit", "--only-site", "a", "--wait")
	c.KillProcesses(survivors[1])
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
	shell.RequireRefusal(",pending,", "admin", "takedown", takenDown.ID)

	c.StartProcesses(append(c.ListSiteProcesses(cluster.SiteB), survivors[:2]...)...)
	shell.WaitUntilHealthy()
	require.Contains(t, shell.RunCommand("admin", "takedown", takenDown.ID), ",deleted,")
	c.Client.Recorder.Record(newDeleteEvent(takenDown))
	c.PopulateCluster(4)
	c.VerifyAllObjects()
}
