package recovery

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestRecoveryFailsAfterARollbackOfADeleteLog(t *testing.T) {
	c, gateway := startTrashCluster(t)
	logPath, snapshotPath := filepath.Join(gateway.DataDirectory, "gateway/deletes"), t.TempDir()
	c.DeleteObject(gateway.URL, c.UploadObject(gateway.URL, 100))
	require.NoError(t, os.CopyFS(snapshotPath, os.DirFS(logPath)))
	c.DeleteObject(gateway.URL, c.UploadObject(gateway.URL, 100))
	c.KillProcesses(gateway)
	require.NoError(t, os.RemoveAll(logPath))
	require.NoError(t, os.CopyFS(logPath, os.DirFS(snapshotPath)))
	c.StartProcesses(gateway)
	c.WaitUntilRecovered()
	_, err := c.GetShell().TryCommand("admin", "recover", "--since", "1h", "--dry-run")
	knownbug.ExpectFailure(t, "recover-omits-rolled-back-log", func(t require.TestingT) { require.Error(t, err) })
}
