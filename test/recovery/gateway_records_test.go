package recovery

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

func startTrashCluster(t *testing.T, settings ...string) (_ *harness.Cluster, gateway clusterfile.Process) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: append(settings, "directory.trash_retention=72h", "directory.removal_delay=100ms")})
	c.WaitForRegisterHolders(0, 2)
	c.WaitForRegisterHolders(1, 2)
	return c, c.Sites[0].Nodes[0]
}

func newResumableContent(c *harness.Cluster) (history.Content, string) {
	content := history.Content{Seed: c.LastSeed.Add(1), Size: 20_000}
	data, err := io.ReadAll(content.NewReader(0, content.Size))
	require.NoError(c.T, err)
	return content, string(data)
}

func uploadResumably(c *harness.Cluster, url string) history.Event {
	content, data := newResumableContent(c)
	return history.Event{ID: c.UploadInTwoChunks([2]string{url, url}, data), Content: content}
}

// restartWithout kills node, and starts it without the file or directory at path within its data_dir.
func restartWithout(c *harness.Cluster, node clusterfile.Process, path string) {
	c.KillProcesses(node)
	require.NoError(c.T, os.RemoveAll(filepath.Join(node.DataDirectory, path)))
	c.StartProcesses(node)
	c.WaitUntilRecovered()
}

func TestRecoverySelectsADeleteThatItsGatewayCouldNotLog(t *testing.T) {
	const logPath = "gateway/deletes"
	c, gateway := startTrashCluster(t)
	require.NoError(t, os.WriteFile(filepath.Join(gateway.DataDirectory, logPath), nil, 0o600)) // each write fails with ENOTDIR
	upload := c.UploadObject(gateway.URL, 100)
	c.DeleteObject(gateway.URL, upload)
	restartWithout(c, gateway, logPath)
	require.Contains(t, c.GetShell().RunCommand("admin", "recover", "--since", "1h", "--dry-run"), upload.ID)
}

func TestCopyLinkOutlastsADirectoryOutageAndTheLossOfItsGateway(t *testing.T) {
	c, gateway := startTrashCluster(t)
	uploadResumably(c, gateway.URL) // opens a volume for the object and its marker
	content, data := newResumableContent(c)
	getID := c.UploadWithFault(gateway.URL, data, func() { c.KillProcesses(c.Sites[0].Directory...) })
	c.KillProcesses(gateway) // before it can commit the links
	require.NoError(t, os.RemoveAll(filepath.Join(gateway.DataDirectory, "gateway/chunks")))
	c.StartProcesses(c.Sites[0].Directory...)
	c.StartProcesses(gateway)
	c.WaitUntilRecovered()
	purgeNamedVolumes(t, c, history.Event{ID: getID(), Content: content})
}

func TestRestoreKeepsCopyLinksThatAreNewerThanItsBackup(t *testing.T) {
	c, gateway := startTrashCluster(t, "directory.detector.repair_grace=5s") // bounds the wait for the inventories
	c.SaveBackup()
	upload := uploadResumably(c, gateway.URL)
	c.DestroyDirectories()
	c.RestoreBackup()
	c.WaitUntilRecovered()
	purgeNamedVolumes(t, c, upload)
}
