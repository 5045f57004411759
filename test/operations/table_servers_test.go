package operations

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/test/harness"
)

func TestRunbookAddTableServers(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, TableServersPerSite: 3})
	shell, client, expectedETags := c.GetShell(), c.NewNameClient(cluster.SiteA), map[string]string{}
	bucket := c.CreateBucket(client, "photos")
	putNames := func(etag string) {
		for index := range 8 {
			object := names.Object{Name: fmt.Sprint("name-", index), ETag: etag}
			harness.WaitUntil(t, "the write is acknowledged", func() error { return client.PutObject(t.Context(), bucket, object, names.Condition{}) })
			expectedETags[object.Name] = etag
		}
	}
	requireNames := func() {
		actualETags := map[string]string{}
		harness.WaitUntil(t, "the table answers", func() error {
			page, err := client.ListObjects(t.Context(), bucket, names.ListQuery{Limit: names.MaxPageSize})
			for _, object := range page.Items {
				actualETags[object.Name] = object.ETag
			}
			return err
		})
		require.Equal(t, expectedETags, actualETags)
	}
	runAdmin := func(arguments ...string) (output string) {
		harness.WaitUntil(t, fmt.Sprint(arguments, " succeeds"), func() (err error) {
			output, err = shell.TryCommand(append([]string{"admin"}, arguments...)...)
			return err
		})
		return output
	}
	putNames("before the backup")
	runAdmin("table", "split", "photos/name-2")
	c.SaveBackup()
	putNames("after the backup")
	c.DestroyDirectories()
	c.RestoreBackup()
	c.AcceptNameLoss()
	requireNames()
	shell.WaitForStatus("the restored table is on the servers", func(status admin.Status) bool {
		table := status.Sites[cluster.SiteA].Directory.Names
		return table != nil && len(table.Servers) == 3 && table.Servers[0].ReplicaCount == 2 && table.MovingCount == 0
	})

	server := c.Sites[cluster.SiteA].TableServers[0]
	runAdmin("safe-to-restart", server.Name)
	runAdmin("table", "split", "photos/name-5")
	runAdmin("drain", server.Name, "--wait")
	putNames("after the split")
	requireNames()
	type listedRange struct {
		FirstKey string `json:"first_key"`
		RowCount int    `json:"row_count"`
	}
	var ranges []listedRange
	require.NoError(t, json.Unmarshal([]byte(runAdmin("table", "ranges", "--json")), &ranges))
	require.Equal(t, []listedRange{{"", 3}, {"photos/name-2", 3}, {"photos/name-5", 3}}, ranges)
	shell.RequireRefusal("BUCKET/KEY", "admin", "table", "split", "photos")
	earlier, err := filepath.Glob(filepath.Join(c.Sites[cluster.SiteA].TableServers[1].DataDirectory, "directory-*"))
	require.NoError(t, err)
	require.Len(t, earlier, 2)
	for _, directory := range earlier {
		replicas, err := filepath.Glob(filepath.Join(directory, "table*"))
		require.NoError(t, err)
		require.NotEmpty(t, replicas, "the replicas of the destroyed directory stay")
	}
}
