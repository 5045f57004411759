package operations

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/test/harness"
)

func TestNamesSurviveARestoreAndAForcedRecovery(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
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
		var page names.Page[names.Object]
		harness.WaitUntil(t, "the table answers", func() (err error) {
			page, err = client.ListObjects(t.Context(), bucket, names.ListQuery{Limit: names.MaxPageSize})
			return err
		})
		actualETags := map[string]string{}
		for _, object := range page.Items {
			actualETags[object.Name] = object.ETag
		}
		require.Equal(t, expectedETags, actualETags)
	}
	putNames("before the backup")
	backupPath := c.SaveBackup()
	putNames("after the backup")
	c.DestroyDirectories()
	require.Regexp(t, `Rows of the name table: 9\.\nReplayed \d+ rows`, c.RestoreBackup())
	harness.WaitUntil(t, "the restored table refuses reads", func() error {
		_, err := client.GetBucket(t.Context(), bucket.Name)
		if require.Error(t, err); errors.Is(err, protocol.ErrNamesLost) {
			return nil
		}
		return err
	})
	shell.RequireRefusal("accept-name-loss", "directory", "backup", "--config", c.GetConfigPath(c.Sites[cluster.SiteA].Directory[0].Name), "--output", backupPath)
	c.AcceptNameLoss()
	requireNames()

	putNames("after the restore")
	members := c.Sites[cluster.SiteA].Directory
	for _, member := range members {
		harness.WaitUntil(t, member.Name+" has the rows", func() error {
			if !bytes.Contains(c.FetchAsAdmin(member.URL+"/metrics"), []byte("haystore_table_rows 9\n")) {
				return errors.New("haystore_table_rows is not 9")
			}
			return nil
		})
	}
	// The survivors acknowledge the last writes, and are then too few to restart.
	c.DestroyProcesses(members[3:]...)
	putNames("before the recovery")
	c.DestroyProcesses(c.Sites[cluster.SiteB].Directory...)
	c.KillProcesses(members[:2]...)
	configPath := c.GetConfigPath(members[0].Name)
	output, err := shell.TryCommand("directory", "backup", "--config", configPath, "--output", c.GetFilePath("disk.gz"), "--from-disk")
	require.Contains(t, output, "Rows of the name table: 9.")
	require.ErrorContains(t, err, "the member was killed")
	harness.WaitUntil(t, "the leader has stepped down", func() error {
		_, err := shell.TryCommand("directory", "recover", "--config", configPath, "--force")
		return err
	})
	c.StartProcesses(members[1], members[0])
	requireNames()
	shell.WaitForStatus("the status shows the names", func(status admin.Status) bool {
		table := status.Sites[cluster.SiteA].Directory.Names
		return table != nil && table.Rows == 9
	})
}

func TestObjectsOfReplacedAndDeletedNamesAreDeleted(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"table.garbage_delay=0s"}})
	client, url := c.NewNameClient(cluster.SiteA), c.Sites[cluster.SiteB].Nodes[0].URL
	bucket := c.CreateBucket(client, "photos")
	bindUpload := func(name string) history.Event {
		upload := c.UploadObject(url, 1000)
		id, err := objectid.Parse(upload.ID)
		require.NoError(t, err)
		harness.WaitUntil(t, "the write is acknowledged", func() error {
			return client.PutObject(t.Context(), bucket, names.Object{Name: name, IDs: []objectid.ID{id}}, names.Condition{})
		})
		return upload
	}
	var garbage, bound []history.Event
	for index := range 6 { // both sites are the home of some
		name := fmt.Sprint("name-", index)
		garbage = append(garbage, bindUpload(name))
		bound = append(bound, bindUpload(name))
	}
	harness.WaitUntil(t, "the delete is acknowledged", func() error { return client.DeleteObject(t.Context(), bucket, "name-0", names.Condition{}) })
	for _, upload := range append(garbage, bound[0]) {
		c.WaitUntilReadStatus(url, upload, http.StatusNotFound)
	}
	c.GetShell().WaitForStatus("only the bucket and five names are left", func(status admin.Status) bool {
		table := status.Sites[cluster.SiteA].Directory.Names
		return table != nil && table.Rows == 6
	})
	for _, upload := range bound[1:] {
		c.WaitUntilReadStatus(url, upload, http.StatusOK)
	}
}
