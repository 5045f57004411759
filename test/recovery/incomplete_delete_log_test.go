package recovery

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/test/harness"
)

func TestRestoreNamesAGatewayWhoseDeleteLogIsIncomplete(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	c.SaveBackup()
	gateway, now := c.Sites[0].Nodes[0], time.Now().UTC()
	gapLine, err := json.Marshal(trash.LogEntry{Time: now, DroppedSince: now})
	logPath := filepath.Join(gateway.DataDirectory, "gateway", "deletes", now.Format(time.DateOnly)+".v1.jsonl")
	require.NoError(t, errors.Join(err, os.MkdirAll(filepath.Dir(logPath), 0o700), os.WriteFile(logPath, append(gapLine, '\n'), 0o600)))
	c.DestroyDirectories()

	output := c.RestoreBackup()
	require.Contains(t, output, "gateway a="+gateway.Name+": the delete log is incomplete")
	require.Equal(t, 1, strings.Count(output, "the delete log is incomplete"), output)
}
