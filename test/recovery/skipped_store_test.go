package recovery

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/test/harness"
)

func TestSkippedStoreOfTheOtherSiteBlocksTheCollectorUntilItIsRemoved(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"gateway.stall_timeout=10m"}})
	shell, writer := c.GetShell(), c.Sites[0].Nodes[1]
	c.UploadObject(writer.URL, 2<<20)
	abandoned := startPausedUpload(c, writer.URL)
	for holder := range slices.Chunk(c.ListNodes(), 1) { // a part that some replica lacks would be beyond the sealed length
		harness.WaitUntil(t, "every replica has the part", func() error {
			if checkAbsentFromNodes(holder, abandoned.content[manifest.PartSize-32:manifest.PartSize]) == nil {
				return errors.New("no file holds it")
			}
			return nil
		})
	}
	c.KillProcesses(writer)
	c.StartProcesses(writer)
	c.WaitUntilRecovered()
	shell.RunCommand("admin", "seal", "--all", "--wait")
	c.SaveBackup()
	c.DestroyDirectories()
	c.RestoreBackup("--skip-store", "b=absent")
	shell.RunAudit()

	output, _ := shell.TryCommand("admin", "compact", "--all", "--purge-trash", "--wait", "--force")
	require.Contains(t, output, "that the restore skipped")
	require.Error(t, checkAbsentFromDisks(c, abandoned.getSample()))

	shell.RunCommand("admin", "remove-node", "absent", "--only-site", "b")
	shell.RunCommand("admin", "compact", "--all", "--purge-trash", "--wait", "--force")
	require.NoError(t, checkAbsentFromDisks(c, abandoned.getSample()))
}
