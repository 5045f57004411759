package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

func TestDeletedBytesOutlastRepairAndConversionUntilAnAdminCompacts(t *testing.T) {
	options := harness.ConversionOptions
	options.Settings = slices.Concat(options.Settings, []string{"directory.trash_retention=72h", "directory.convert_after=1h"})
	c := harness.StartCluster(t, options)
	shell, writer := c.GetShell(), c.Sites[0].Nodes[0]
	deleted := c.UploadObject(writer.URL, 20_000)
	c.DeleteObject(writer.URL, deleted)
	shell.RunCommand("admin", "seal", "--all", "--wait")
	holder := c.FindHolder(cluster.SiteA, deleted)
	c.DestroyProcesses(holder)
	c.StartProcesses(holder)
	shell.RunAudit()
	require.GreaterOrEqual(t, len(locateContent(t, deleted, c.Sites[0].Nodes...)), 2)
	shell.ConvertAll()
	shell.RunCommand("admin", "compact", "--all", "--wait")
	recoveredID := objectid.Pattern.FindAllString(shell.RunCommand("admin", "recover", deleted.ID), 2)[1]
	shell.RunCommand("admin", "seal", "--all", "--wait")
	shell.RunCommand("admin", "compact", "--all", "--wait", "--purge-trash")
	volumeID, _, _ := strings.Cut(deleted.ID, "-")
	for path := range locateContent(t, deleted, c.ListNodes()...) { // the recovered object is in another volume
		require.NotContains(t, path, volumeID)
	}
	// The cluster cannot tell the wiped disk from a detached one.
	shell.RequireRefusal("confirm-destroyed "+holder.Name, "admin", "erasure-status", deleted.ID)
	shell.RunCommand("admin", "confirm-destroyed", holder.Name, "--only-site", "a")
	shell.RequireRefusal("confirm-in-use "+recoveredID, "admin", "erasure-status", deleted.ID)
	shell.RunCommand("admin", "confirm-in-use", recoveredID)
	shell.PurgeObjects(deleted.ID)
}

func TestDeletedBytesAreErasedAfterTheirRetention(t *testing.T) {
	const retention = 12 * time.Second
	c, uploads := startWithOpenVolume(t, fmt.Sprint("directory.trash_retention=", retention))
	// The first volume is compacted, and the second becomes empty.
	deleted := []history.Event{uploads[0], uploads[1], uploads[2], c.UploadObject(c.Sites[1].Nodes[0].URL, 20_000)}
	c.GetShell().RunCommand("admin", "seal", "--all", "--wait")
	deletedAt := time.Now()
	for _, upload := range deleted {
		c.DeleteObject(c.Sites[0].Nodes[0].URL, upload)
	}
	harness.WaitUntil(t, "the deleted objects have left every disk", func() error {
		remaining := slices.DeleteFunc(slices.Clone(deleted), func(upload history.Event) bool { return len(locateContent(t, upload, c.ListNodes()...)) == 0 })
		require.True(t, len(remaining) == len(deleted) || time.Since(deletedAt) > retention, "an object was erased early")
		if len(remaining) > 0 {
			return fmt.Errorf("%d remain", len(remaining))
		}
		return nil
	})
	c.VerifyAllObjects()
}
