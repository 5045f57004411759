package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

func TestEraseFollowsOnlyThePartsOfItsObjectWhileAHolderIsStopped(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 3, Settings: []string{"directory.detector.repair_grace=1h"}})
	shell, gateway := c.GetShell(), c.Sites[cluster.SiteA].Nodes[0]
	erased, trashed := c.UploadObject(gateway.URL, 17<<20), c.UploadObject(gateway.URL, 17<<20)
	shell.RunCommand("admin", "seal", "--all")
	for _, upload := range []history.Event{erased, trashed} {
		c.DeleteObject(gateway.URL, upload)
	}
	stopped := c.FindHolder(cluster.SiteB, erased)
	c.KillProcesses(stopped)
	harness.WaitUntil(t, "erase exits with 0", func() error {
		_, err := shell.TryCommand("admin", "erase", erased.ID)
		return err
	})
	c.StartProcesses(stopped)
	harness.WaitUntil(t, "the object is erased without another request", func() error {
		_, err := shell.TryCommand("admin", "erasure-status", erased.ID)
		return err
	})
	require.Empty(t, listFilesWithContent(c, erased))
	harness.WaitUntil(t, "the other object is recovered", func() error {
		_, err := shell.TryCommand("admin", "recover", trashed.ID)
		return err
	})
}
