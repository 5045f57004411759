package recovery

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

var selectDeletesCommand = []string{"admin", "recover", "--since", "1h", "--dry-run"}

func deleteNewObjects(c *harness.Cluster, gateway clusterfile.Process, count int) (ids []string) {
	c.GetShell().WaitForStatus("both sites have a delete history", func(status admin.Status) bool {
		return min(status.Sites[0].ClusterVersion.Committed, status.Sites[1].ClusterVersion.Committed) >= cluster.Version4
	})
	for range count {
		upload := c.UploadObject(gateway.URL, 100)
		c.DeleteObject(gateway.URL, upload)
		ids = append(ids, upload.ID)
	}
	return ids
}

func removeDeleteLog(t *testing.T, gateway clusterfile.Process) {
	require.NoError(t, os.RemoveAll(filepath.Join(gateway.DataDirectory, "gateway/deletes")))
}

func TestRecoveryNeedsNeitherTheGatewayOfADeleteNorItsLog(t *testing.T) {
	c, _ := startTrashCluster(t)
	gateway := c.Sites[1].Nodes[1]
	ids := deleteNewObjects(c, gateway, 3)
	c.GetShell().RunCommand("admin", "takedown", ids[0])
	removeDeleteLog(t, gateway)
	require.ElementsMatch(t, ids[1:], strings.Fields(c.GetShell().RunCommand(selectDeletesCommand...)))
	c.KillProcesses(gateway)
	require.ElementsMatch(t, ids[1:], strings.Fields(c.GetShell().RunCommand(selectDeletesCommand...)))
}

func TestRecoveryAfterARestoreCombinesTheBackupWithTheLogsAndFails(t *testing.T) {
	c, gateway := startTrashCluster(t)
	ids := deleteNewObjects(c, gateway, 1)
	c.SaveBackup()
	removeDeleteLog(t, gateway)
	ids = append(ids, deleteNewObjects(c, gateway, 1)...)
	c.DestroyDirectories()
	c.RestoreBackup()
	c.WaitUntilRecovered()
	requireIncompleteHistory(c, ids)
}

func TestRecoveryOfTrimmedDeletesReadsTheLogsAndFails(t *testing.T) {
	c, gateway := startTrashCluster(t, "directory.delete_history_size=1KiB", "directory.max_cluster_version=5")
	requireIncompleteHistory(c, deleteNewObjects(c, gateway, 30))
}

func requireIncompleteHistory(c *harness.Cluster, expectedIDs []string) {
	var output string
	harness.WaitUntil(c.T, "the command reports the incomplete history", func() (err error) {
		if output, err = c.GetShell().TryCommand(selectDeletesCommand...); err == nil || !strings.Contains(err.Error(), "the delete history is incomplete") {
			return errors.Join(errors.New(output), err)
		}
		return nil
	})
	require.ElementsMatch(c.T, expectedIDs, strings.Fields(output))
}
