package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/tombstonefile"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

func getTombstonePath(node clusterfile.Process) string {
	return filepath.Join(node.DataDirectory, "disk", tombstonefile.Name)
}

// awaitSavedTombstone expects every node to hold the object's volume.
func awaitSavedTombstone(c *harness.Cluster, upload history.Event) {
	id, err := objectid.Parse(upload.ID)
	require.NoError(c.T, err)
	for _, node := range c.ListNodes() {
		harness.WaitUntil(c.T, "the disks have the tombstone", func() error {
			encoded, _ := os.ReadFile(getTombstonePath(node))
			contents, _ := tombstonefile.Parse(encoded)
			if saved := contents.Volumes[id.Needle.Volume].Tombstones; saved == nil || !saved.Contains(uint32(id.Needle.Sequence)) {
				return fmt.Errorf("node %s has not saved %s", node.Name, id.Needle)
			}
			return nil
		})
	}
}

func TestRestoreKeepsWhatOnlyTheGatewaysKnow(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{harness.NoCache}})
	url := c.Sites[0].Nodes[0].URL
	c.UploadObject(url, 1000)
	deleted := c.UploadObject(url, 1000)
	c.SaveBackup()
	c.DeleteObject(url, deleted)

	// Both directories start too early, and issue an ID under a key that the backup lacks.
	c.DestroyDirectories()
	c.BootstrapDirectory(cluster.SiteA)
	c.BootstrapDirectory(cluster.SiteB)
	c.UploadObject(url, 2<<20)

	loseTombstones(c)
	c.RestoreBackup()
	c.VerifyAllObjects()
}

func TestDeletesSurviveTheLossOfBothDirectoriesAndEveryProcess(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{harness.NoCache, "directory.trash_retention=0s"}})
	shell, url, nodes := c.GetShell(), c.Sites[0].Nodes[0].URL, c.ListNodes()
	c.UploadObject(url, 1000)
	knownToAll, knownToAbsentNode, inEmptiedVolume := c.UploadObject(url, 1000), c.UploadObject(url, 1000), c.UploadObject(url, 2<<20)
	shell.RunCommand("admin", "seal", "--all", "--wait")
	backupPath := c.SaveBackup()
	require.Contains(t, shell.RunCommand("verify", backupPath), "ok")
	require.Contains(t, shell.RunCommand("inspect", backupPath), nodes[0].Name)

	c.DeleteObject(url, inEmptiedVolume)
	emptiedID, err := objectid.Parse(inEmptiedVolume.ID)
	require.NoError(t, err)
	harness.WaitUntil(t, "the emptied volume has no copy", func() error {
		if paths, _ := filepath.Glob(c.GetFilePath("*/disk/volumes/" + emptiedID.Needle.Volume.String() + "-*")); len(paths) > 0 {
			return fmt.Errorf("files exist: %q", paths)
		}
		return nil
	})
	c.DeleteObject(url, knownToAll)
	awaitSavedTombstone(c, knownToAll)
	absentNode, earlierFile := nodes[3], harness.ReadFileContent(t, getTombstonePath(nodes[0]))
	c.DeleteObject(url, knownToAbsentNode)
	awaitSavedTombstone(c, knownToAbsentNode)
	c.KillProcesses(nodes...)
	c.DestroyDirectories()
	for _, node := range nodes[:3] {
		require.NoError(t, os.WriteFile(getTombstonePath(node), earlierFile, 0o600))
	}

	c.StartProcesses(nodes[:3]...)
	c.RestoreBackup("--skip-store", absentNode.Name)
	for _, upload := range []history.Event{knownToAll, inEmptiedVolume} {
		for _, node := range nodes[:3] {
			harness.WaitUntil(t, "the object is not found", func() error {
				read := c.Client.GetObject(node.URL, upload)
				require.NotEqual(t, http.StatusOK, read.Reply.Status, "%s", read)
				if read.Reply.Status != http.StatusNotFound {
					return fmt.Errorf("read is %s", read)
				}
				return nil
			})
		}
	}

	c.StartProcesses(absentNode)
	awaitSavedTombstone(c, knownToAbsentNode)
	c.VerifyAllObjects()
}
