package recovery

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/gateway/restorelog"
	"github.com/mipic/haystore/test/harness"
)

func TestRestoreNamesAGatewayWhoseDeleteLogIsIncomplete(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	c.SaveBackup()
	gateway, now := c.Sites[0].Nodes[0], time.Now().UTC()
	gapLine, err := json.Marshal(restorelog.Entry{Time: now, DroppedSince: now})
	logPath := filepath.Join(gateway.DataDirectory, "gateway", "deletes", now.Format(time.DateOnly)+".v1.jsonl")
	require.NoError(t, errors.Join(err, os.MkdirAll(filepath.Dir(logPath), 0o700), os.WriteFile(logPath, append(gapLine, '\n'), 0o600)))
	c.DestroyDirectories()

	output := c.RestoreBackup()
	require.Contains(t, output, "gateway a="+gateway.Name+": the delete log is incomplete")
	require.Equal(t, 1, strings.Count(output, "the delete log is incomplete"), output)
}

// loseDirectoriesAfterADelete returns the stopped gateway of a delete that is newer than the backup, and the file of its entry.
func loseDirectoriesAfterADelete(t *testing.T) (_ *harness.Cluster, gateway clusterfile.Process, logPath string) {
	c, gateway := startTrashCluster(t)
	c.SaveBackup()
	for _, url := range []string{gateway.URL, c.Sites[1].Nodes[0].URL} { // the second log stays intact
		c.DeleteObject(url, c.UploadObject(url, 100))
	}
	c.KillProcesses(gateway)
	c.DestroyDirectories()
	paths, err := filepath.Glob(filepath.Join(gateway.DataDirectory, "gateway/deletes/*.jsonl"))
	require.NoError(t, err)
	return c, gateway, paths[0]
}

func TestSkippedGatewayReportsACorruptLineOfItsReplay(t *testing.T) {
	c, gateway, logPath := loseDirectoriesAfterADelete(t)
	content := strings.Replace(string(harness.ReadFileContent(t, logPath)), `"status":204`, `"status":205`, 1)
	require.NoError(t, os.WriteFile(logPath, []byte(content), 0o600))

	assert.Contains(t, c.RestoreBackup("--skip-store", gateway.Name), "gateway a="+gateway.Name+": the delete log was not read")
	c.StartProcesses(gateway)
	c.GetShell().WaitForStatus("the status warns of the corrupt line", func(status admin.Status) bool {
		return slices.ContainsFunc(status.Sites[0].Warnings, func(warning admin.Warning) bool {
			return warning.Node == gateway.Name && strings.Contains(warning.Text, "skipped a corrupt line")
		})
	})
}
