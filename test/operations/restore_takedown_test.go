package operations

import (
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/test/harness"
)

// loseTombstones destroys both directories and every store's tombstone file.
func loseTombstones(c *harness.Cluster) {
	c.DestroyDirectories()
	c.KillProcesses(c.ListNodes()...)
	for _, node := range c.ListNodes() {
		require.NoError(c.T, os.RemoveAll(getTombstonePath(node)))
	}
	c.StartProcesses(c.ListNodes()...)
}

func TestRestoreKeepsATakedownThatNoStoreHasSaved(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{harness.NoCache}})
	shell, url := c.GetShell(), c.Sites[0].Nodes[0].URL
	takenDown := c.UploadObject(url, 1000)
	c.SaveBackup()
	shell.RunCommand("admin", "takedown", takenDown.ID)
	c.Client.Recorder.Record(newDeleteEvent(takenDown))
	loseTombstones(c)
	c.RestoreBackup()
	c.UploadObject(url, 1000)
	shell.RequireRefusal("taken down", "admin", "recover", takenDown.ID)
	require.NotEqual(t, http.StatusOK, c.Client.GetObject(url, takenDown).Reply.Status)
}

func TestRestoreReadsTheDeleteLogOfASkippedNodeThatRuns(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{harness.NoCache}})
	gateway := c.Sites[0].Nodes[0]
	deleted := c.UploadObject(gateway.URL, 1000)
	c.SaveBackup()
	c.DeleteObject(gateway.URL, deleted)
	loseTombstones(c)
	c.RestoreBackup("--skip-store", gateway.Name)
	c.WaitUntilReadStatus(c.Sites[1].Nodes[0].URL, deleted, http.StatusNotFound)
}

func TestRestoreKeepsTheTakedownMarkOfAnOriginal(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"directory.trash_retention=72h"}})
	c.WaitForRegisterHolders(0, 2) // links need cluster version 3
	c.WaitForRegisterHolders(1, 2)
	shell, url := c.GetShell(), c.Sites[0].Nodes[0].URL
	original := c.UploadObject(url, 1000)
	c.DeleteObject(url, original)
	recoveredID := objectid.Pattern.FindAllString(shell.RunCommand("admin", "recover", original.ID), 2)[1]
	c.SaveBackup()
	shell.RunCommand("admin", "takedown", recoveredID)
	loseTombstones(c)
	c.RestoreBackup()
	c.UploadObject(url, 1000)
	shell.RequireRefusal("taken down", "admin", "recover", original.ID)
}
