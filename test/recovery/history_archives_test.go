package recovery

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

func waitUntilArchived(c *harness.Cluster) {
	for _, member := range slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory) {
		harness.WaitUntil(c.T, "the history has left the state", func() error {
			_, gauge, _ := strings.Cut(string(c.FetchAsAdmin(member.URL+"/metrics")), "\nhaystore_directory_unarchived_history_bytes ")
			var byteCount int
			if _, err := fmt.Sscan(gauge, &byteCount); err != nil || byteCount <= 1024 {
				return err
			}
			return fmt.Errorf("%s has %d bytes", member.Name, byteCount)
		})
	}
}

func requireWholeFeed(c *harness.Cluster, gateway clusterfile.Process, expectedIDs []string) {
	store, err := client.New(client.Options{URLs: []string{gateway.URL}, Token: c.GetDescription().Token})
	require.NoError(c.T, err)
	defer store.Close()
	var ids []string
	for page := (client.DeletePage{HasMore: true}); page.HasMore; {
		cursor := page.Cursor
		harness.WaitUntil(c.T, "the feed answers", func() error {
			page, err = store.ListDeletes(c.T.Context(), cursor)
			require.NotErrorIs(c.T, err, client.ErrFeedGap)
			return err
		})
		for _, deleted := range page.Deletes {
			ids = append(ids, string(deleted.ID))
		}
	}
	require.Equal(c.T, expectedIDs, slices.Compact(ids))
}

func TestHistoryOutlastsTheTrash(t *testing.T) {
	c, gateway := startTrashCluster(t, "directory.delete_history_size=1KiB")
	ids := deleteNewObjects(c, gateway, 30)
	waitUntilArchived(c)
	require.ElementsMatch(t, ids, strings.Fields(c.GetShell().RunCommand(selectDeletesCommand...)))
	requireWholeFeed(c, gateway, ids)

	harness.WaitUntil(t, "the listing and the usage omit the archives", func() error {
		var usage []admin.TenantUsage
		require.NoError(t, json.Unmarshal([]byte(c.GetShell().RunCommand("admin", "tenant", "usage", "--json")), &usage))
		listed := c.ListObjects() // the harness has uploaded some smaller ones
		if usage[0].ObjectCount != int64(len(listed)) || slices.ContainsFunc(listed, func(row history.ListedObject) bool { return row.Size >= 100 }) {
			return fmt.Errorf("listing is %v, usage is %+v", listed, usage)
		}
		return nil
	})

	c.DestroyProcesses(c.Sites[cluster.SiteB].Directory...)
	c.BootstrapDirectory(cluster.SiteB)
	requireWholeFeed(c, c.Sites[cluster.SiteB].Nodes[0], ids)

	c.SaveBackup()
	removeDeleteLog(t, gateway)
	c.DestroyDirectories()
	c.RestoreBackup()
	c.WaitUntilRecovered()
	requireWholeFeed(c, gateway, ids)
}
