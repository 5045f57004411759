package recovery

import (
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

func TestRemovedGatewayAcknowledgesNoDeleteUntilItsRestart(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 3})
	gateway := c.Sites[0].Nodes[2]
	c.WaitForRegisterHolders(0, 3)
	upload := c.UploadObject(c.Sites[0].Nodes[0].URL, 100)
	require.NoError(t, c.SignalProcess(gateway.Name, syscall.SIGSTOP))
	removeSilentNode(c, gateway)
	require.NoError(t, c.SignalProcess(gateway.Name, syscall.SIGCONT))
	c.WaitUntilReadStatus(gateway.URL, upload, http.StatusOK)
	harness.WaitUntil(t, "a delete has passed the check of the link", func() error {
		require.Equal(t, http.StatusServiceUnavailable, c.Client.DeleteObject(gateway.URL, upload).Reply.Status)
		_, err := os.Stat(filepath.Join(gateway.DataDirectory, "gateway/deletes"))
		return err
	})

	c.KillProcesses(gateway)
	c.StartProcesses(gateway)
	c.UploadObject(gateway.URL, 100) // needs the registration
	c.DeleteObject(gateway.URL, upload)
	waitForOutput(c, gateway, upload.ID+"\n", "recover", "--since", "1h", "--dry-run")
}
