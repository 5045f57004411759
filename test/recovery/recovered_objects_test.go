package recovery

import (
	"testing"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/test/harness"
)

func TestErasureAndTakedownCoverTheOriginalsOfARecoveredObject(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"directory.trash_retention=72h", "directory.removal_delay=100ms"}})
	c.WaitForRegisterHolders(0, 2) // cluster version 3 is committed
	c.WaitForRegisterHolders(1, 2)
	shell, upload := c.GetShell(), c.UploadObject(c.Sites[0].Nodes[0].URL, 20_000)
	c.DeleteObject(c.Sites[0].Nodes[0].URL, upload)
	var originalIDs []string
	for range 2 {
		originalIDs = append(originalIDs, upload.ID)
		shell.RunCommand("delete", upload.ID)
		shell.RunCommand("admin", "seal", upload.ID[:16], "--wait")
		// The search for duplicates would find an original that the same gateway process has written.
		url := c.Sites[1].Nodes[len(originalIDs)-1].URL
		output := shell.RunCommand("admin", "recover", upload.ID, "--url", url, "--token", c.GetDescription().AdminToken)
		upload.ID = objectid.Pattern.FindAllString(output, 2)[1]
	}
	shell.RunCommand("admin", "takedown", upload.ID)
	t.Run("erasure", func(t *testing.T) { purgeNamedVolumes(t, c, upload) })
	for _, id := range originalIDs {
		shell.RequireRefusal("taken down", "admin", "recover", id)
	}
}
