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

// The volume's summary and tombstone reach site a through a backup, and site b through a full import.
func TestOldFilesOfADroppedVolumeAreErasedAfterARestore(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{harness.NoCache}})
	shell, url := c.GetShell(), c.Sites[0].Nodes[0].URL
	shell.RunCommand("admin", "seal", "--all", "--wait") // so that the object has a volume to itself
	deleted := c.UploadObject(url, 50_000)
	for _, node := range c.ListNodes() {
		c.CopyData(node, node.DataDirectory+".snapshot")
	}
	c.DeleteObject(url, deleted)
	for _, action := range []string{"seal", "compact"} {
		shell.RunCommand("admin", action, "--all", "--wait")
	}
	backupPath, configPath := c.GetFilePath("backup.gz"), c.GetConfigPath("b-directory-0")
	harness.WaitUntil(t, "a backup has only the volume's summary", func() error {
		shell.RunCommand("directory", "backup", "--config", configPath, "--output", backupPath)
		if record := findBackupRecord(t, backupPath, deleted.ID); !record.IsSummary {
			return fmt.Errorf("the record is %+v", record)
		}
		return nil
	})

	c.DestroyProcesses(c.ListProcesses()...)
	for _, node := range c.ListNodes() {
		require.NoError(t, os.Rename(node.DataDirectory+".snapshot", node.DataDirectory))
	}
	c.BootstrapDirectory(cluster.SiteA)
	c.StartProcesses(c.ListNodes()...)
	harness.WaitUntil(t, "the restore succeeds", func() error {
		_, err := shell.TryCommand("directory", "restore", "--config", configPath, "--input", backupPath, "--deleted", "/dev/null")
		return err
	})
	c.BootstrapDirectory(cluster.SiteB)
	c.WaitUntilErased()
	c.VerifyAllObjects()
}
