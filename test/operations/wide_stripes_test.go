package operations

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

func TestWideStripesThatAreNewerThanTheBackupAreErasedRestoredAndDecoded(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{
		NodesPerSite: cluster.WideFragments + 1,
		Settings:     []string{harness.NoCache, harness.NoRecordCache, "directory.wide_stripes_after=1s", "directory.removal_delay=200ms"},
	})
	shell, url := c.GetShell(), c.Sites[0].Nodes[0].URL
	waitUntilWide := func() {
		shell.WaitForStatus("every stripe is wide", func(status admin.Status) bool {
			return !slices.ContainsFunc(status.Sites[:], func(site admin.Site) bool {
				return site.Volumes.Wide == 0 || site.Volumes.Wide != site.Volumes.Striped
			})
		})
	}
	var uploads []history.Event
	for index := range 3 * cluster.WideWidth {
		uploads = append(uploads, c.UploadObject(url, int64(20_000+index)))
	}
	c.SaveBackup()
	shell.ConvertAll()
	waitUntilWide()

	erased := uploads[len(uploads)-1]
	c.DeleteObject(url, erased)
	require.NotEmpty(t, listFilesWithContent(c, erased))
	shell.RunCommand("admin", "erase", "--wait", erased.ID)
	require.Empty(t, listFilesWithContent(c, erased))

	c.DestroyDirectories()
	c.RestoreBackup()
	c.VerifyAllObjects()
	waitUntilWide()

	c.KillProcesses(append(c.ListSiteProcesses(cluster.SiteB), c.Sites[0].Nodes[1:1+cluster.ParityFragments]...)...)
	c.AuditGateways(harness.ConvergenceTimeout, []string{url})
	c.RequireNoViolations()
}
