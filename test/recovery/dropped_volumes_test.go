package recovery

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// findBackupRecord returns the record of an object's volume.
func findBackupRecord(t *testing.T, backupPath, objectID string) metadata.VolumeSyncRecord {
	id, err := objectid.Parse(objectID)
	require.NoError(t, err)
	compressed, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	for decoder := json.NewDecoder(decompressor); ; {
		var page metadata.SyncRecords
		require.NoError(t, decoder.Decode(&page))
		for _, record := range page.Volumes {
			if record.Volume.ID == id.Needle.Volume {
				return record
			}
		}
	}
}

// dropVolumes uploads and deletes objects, and waits until a backup of site b has only the summaries of their volumes.
// rollBackDisks gives the nodes, which must have been destroyed, their disks from before the deletes.
func dropVolumes(t *testing.T, c *harness.Cluster, backupPath string, sizes ...int64) (deleted []history.Event, rollBackDisks func()) {
	shell, url := c.GetShell(), c.Sites[0].Nodes[0].URL
	shell.RunCommand("admin", "seal", "--all", "--wait") // so that the objects have volumes to themselves
	for _, size := range sizes {
		deleted = append(deleted, c.UploadObject(url, size))
	}
	for _, node := range c.ListNodes() {
		c.CopyData(node, node.DataDirectory+".snapshot")
	}
	for _, upload := range deleted {
		c.DeleteObject(url, upload)
	}
	shell.SealAndPurgeAll()
	harness.WaitUntil(t, "a backup has only the volumes' summaries", func() error {
		shell.RunCommand("directory", "backup", "--config", c.GetConfigPath("b-directory-0"), "--output", backupPath)
		for _, upload := range deleted {
			if record := findBackupRecord(t, backupPath, upload.ID); !record.IsSummary {
				return fmt.Errorf("the record is %+v", record)
			}
		}
		return nil
	})
	return deleted, func() {
		for _, node := range c.ListNodes() {
			require.NoError(t, os.Rename(node.DataDirectory+".snapshot", node.DataDirectory))
		}
	}
}

// The volume's summary and tombstone reach site a through a backup, and site b through a full import.
func TestOldFilesOfADroppedVolumeAreErasedAfterARestore(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{harness.NoCache}})
	backupPath, configPath := c.GetFilePath("backup.gz"), c.GetConfigPath("b-directory-0")
	_, rollBackDisks := dropVolumes(t, c, backupPath, 50_000)

	c.DestroyProcesses(c.ListProcesses()...)
	rollBackDisks()
	c.BootstrapDirectory(cluster.SiteA)
	c.StartProcesses(c.ListNodes()...)
	harness.WaitUntil(t, "the restore succeeds", func() error {
		_, err := c.GetShell().TryCommand("directory", "restore", "--config", configPath, "--input", backupPath, "--deleted", "/dev/null")
		return err
	})
	c.BootstrapDirectory(cluster.SiteB)
	c.WaitUntilPurged()
	c.VerifyAllObjects()
}

func TestObjectOfADroppedVolumeCountsAsErasedOnlyAfterItHasLeftTheOldDisks(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{harness.NoCache}})
	shell := c.GetShell()
	deleted, rollBackDisks := dropVolumes(t, c, c.GetFilePath("backup.gz"), 50_000, 17<<20)

	c.DestroyProcesses(c.ListNodes()...)
	rollBackDisks()
	c.StartProcesses(c.ListNodes()...)
	c.WaitUntilRecovered()
	for _, upload := range deleted {
		harness.WaitUntil(t, "the object is reported as erased", func() error {
			_, err := shell.TryCommand("admin", "erasure-status", upload.ID)
			return err
		})
		require.Empty(t, locateContent(t, upload, c.ListNodes()...))
		shell.RequireRefusal("were not recovered", "admin", "recover", upload.ID)
	}
	c.VerifyAllObjects()
}
