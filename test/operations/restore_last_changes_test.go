package operations

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/test/harness"
)

func TestRestoreKeepsTheLastRevocationAndADeleteWhoseLogIsLost(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{harness.NoCache}})
	shell, gateway := c.GetShell(), c.Sites[0].Nodes[0]
	c.UploadObject(gateway.URL, 1000)
	deleted := c.UploadObject(gateway.URL, 1000)
	c.WaitForNewestVersion(c.ListNodes()...)
	shell.RunCommand("admin", "tenant", "create", "chat")
	var key admin.KeyChange
	require.NoError(t, json.Unmarshal([]byte(shell.RunCommand("admin", "key", "create", "chat", "--json")), &key))
	c.SaveBackup()

	c.DeleteObject(gateway.URL, deleted)
	shell.RunCommand("admin", "key", "revoke", key.AccessKey)
	loseTombstones(c)
	require.NoError(t, os.RemoveAll(filepath.Join(gateway.DataDirectory, "gateway", "deletes")))
	c.RestoreBackup()

	c.UploadObject(gateway.URL, 1000)
	require.NotEqual(t, http.StatusOK, c.Client.GetObject(gateway.URL, deleted).Reply.Status)
	var keys []admin.Key
	require.NoError(t, json.Unmarshal([]byte(shell.RunCommand("admin", "key", "list", "--json")), &keys))
	require.Len(t, keys, 1)
	require.NotZero(t, keys[0].RevokedAt)
}
