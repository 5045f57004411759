package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// The first upload stands for the losing attempt of a hedge: the same content, deleted, in another volume of the writer.
func TestObjectIsNotErasedWhileADeletedDuplicateRemains(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"directory.trash_retention=72h"}})
	shell, url := c.GetShell(), c.Sites[0].Nodes[0].URL
	content := history.Content{Seed: c.LastSeed.Add(1), Size: 20_000}
	var upload, ofSameSize history.Event
	for range 2 {
		ofSameSize, upload = c.UploadObject(url, content.Size), c.Client.UploadObject(url, content)
		require.True(t, upload.IsAcknowledged())
		c.DeleteObject(url, upload)
		c.DeleteObject(url, ofSameSize)
		shell.RunCommand("admin", "seal", "--all", "--wait")
	}
	volumeID, _, _ := strings.Cut(upload.ID, "-")
	shell.RunCommand("admin", "compact", volumeID, "--wait")
	shell.RequireRefusal("has a deleted duplicate", "admin", "erasure-status", upload.ID)
	shell.EraseObjects(upload.ID, ofSameSize.ID)
}
