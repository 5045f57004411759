package operations

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/test/harness"
)

func hasEvidence(status admin.Status, text string) bool {
	return slices.ContainsFunc(status.Summary.Unhealthy, func(part admin.UnhealthyPart) bool { return strings.Contains(part.Evidence, text) })
}

func TestRunbookSettleClash(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 4, Settings: []string{"directory.detector.down_after=2s", "directory.detector.repair_grace=3s"}})
	shell, original, clone := c.GetShell(), c.Sites[0].Nodes[0], c.Sites[0].Nodes[1]
	image := original.DataDirectory + ".snapshot"
	c.PopulateCluster(4)
	c.CopyData(original, image)
	c.PopulateCluster(12)
	shell.RunCommand("admin", "seal", "--all", "--wait")

	c.DestroyProcesses(clone)
	require.NoError(t, os.Rename(image, clone.DataDirectory))
	c.StartProcesses(clone)
	shell.WaitForStatus("the clash is shown", func(status admin.Status) bool { return hasEvidence(status, original.Name+" and "+clone.Name) })
	c.VerifyAllObjects()

	c.StopProcess(clone.Name, syscall.SIGTERM)
	disk := filepath.Join(clone.DataDirectory, "disk")
	require.NoError(t, errors.Join(os.Rename(disk, image), os.Mkdir(disk, 0o700)))
	c.StartProcesses(clone)
	shell.RunAudit()
	c.WaitUntilRedundant()
	require.Empty(t, shell.WaitUntilHealthy().Summary.Warnings)
}
