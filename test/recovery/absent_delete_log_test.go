package recovery

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/test/harness"
)

func listCheckpointFiles(c *harness.Cluster) (paths []string) {
	for _, site := range c.Sites {
		for _, node := range site.Nodes {
			matches, err := filepath.Glob(filepath.Join(node.DataDirectory, "gateway/checkpoints/*.jsonl"))
			require.NoError(c.T, err)
			paths = append(paths, matches...)
		}
	}
	return paths
}

func waitForCheckpoints(c *harness.Cluster, expectedCount int) {
	harness.WaitUntil(c.T, "other gateways have the checkpoints", func() error {
		distinctLines := map[string]bool{}
		for _, path := range listCheckpointFiles(c) {
			content, err := os.ReadFile(path)
			require.NoError(c.T, err)
			for line := range strings.Lines(string(content)) {
				distinctLines[line] = true
			}
		}
		if len(distinctLines) < expectedCount {
			return fmt.Errorf("found %d checkpoints, expected %d", len(distinctLines), expectedCount)
		}
		return nil
	})
}

func TestRecoveryFailsAfterARollbackOfADeleteLog(t *testing.T) {
	c, gateway := startTrashCluster(t)
	recoverCommand := []string{"admin", "recover", "--since", "1h", "--dry-run"}
	logPath, snapshotPath := filepath.Join(gateway.DataDirectory, "gateway/deletes"), t.TempDir()
	c.DeleteObject(gateway.URL, c.UploadObject(gateway.URL, 100))
	waitForCheckpoints(c, 1)
	require.NoError(t, os.CopyFS(snapshotPath, os.DirFS(logPath)))
	c.DeleteObject(gateway.URL, c.UploadObject(gateway.URL, 100))
	waitForCheckpoints(c, 2)
	require.Len(t, strings.Fields(c.GetShell().RunCommand(recoverCommand...)), 2)
	c.KillProcesses(gateway)
	require.NoError(t, os.RemoveAll(logPath))
	require.NoError(t, os.CopyFS(logPath, os.DirFS(snapshotPath)))
	c.StartProcesses(gateway)
	c.WaitUntilRecovered()
	c.DeleteObject(gateway.URL, c.UploadObject(gateway.URL, 100))
	waitForCheckpoints(c, 3)
	c.GetShell().RequireRefusal("its log lacks a delete", recoverCommand...)

	for _, path := range listCheckpointFiles(c) {
		require.NoError(t, os.Remove(path))
	}
	_, err := c.GetShell().TryCommand(recoverCommand...)
	knownbug.ExpectFailure(t, "recover-omits-rolled-back-log", func(t require.TestingT) { require.Error(t, err) })
}
