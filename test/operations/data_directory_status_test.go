package operations

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestStatusWarnsOfANodeThatCannotWriteItsRegisters(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 3})
	shell, node := c.GetShell(), c.Sites[0].Nodes[0]
	logPath := filepath.Join(node.DataDirectory, "registers")
	hasWarning := func(status admin.Status) bool {
		return slices.ContainsFunc(status.Summary.Warnings, func(part admin.UnhealthyPart) bool { return part.Name == node.Name && part.Disk == logPath })
	}
	c.WaitForRegisterHolders(cluster.SiteA, 3)
	harness.WaitUntil(t, "a directory replaces the register log", func() error {
		require.NoError(t, os.RemoveAll(logPath))
		return os.Mkdir(logPath, 0o700)
	})
	c.CreateRegisters(node.URL, 5)
	shell.WaitForStatus("the node has a warning", hasWarning)
	require.NoError(t, os.Remove(logPath))
	shell.WaitForStatus("the warning ends", func(status admin.Status) bool { return status.Sites[0].Error == "" && !hasWarning(status) })
}
