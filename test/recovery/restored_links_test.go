package recovery

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/restorelog"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/test/harness"
)

func restoreWithoutGateway(c *harness.Cluster, gateway clusterfile.Process) {
	c.KillProcesses(gateway)
	c.DestroyDirectories()
	c.RestoreBackup("--skip-store", gateway.Name)
}

func TestSkippedGatewayReplaysItsCopyLinks(t *testing.T) {
	c, gateway := startTrashCluster(t, "directory.detector.repair_grace=5s") // bounds the wait for the inventories
	c.SaveBackup()
	upload := uploadResumably(c, gateway.URL)
	restoreWithoutGateway(c, gateway)
	c.StartProcesses(gateway)
	c.WaitUntilRecovered()
	shell := c.GetShell()
	volume, _, _ := strings.Cut(upload.ID, "-")
	shell.RunCommand("delete", upload.ID)
	harness.WaitUntil(t, "the erasure waits for the chunk", func() error {
		_, sealErr := shell.TryCommand("admin", "seal", volume, "--wait")
		_, compactErr := shell.TryCommand("admin", "compact", volume, "--wait")
		if output, _ := shell.TryCommand("admin", "erasure-status", upload.ID); !strings.Contains(output, "its upload left") {
			return errors.Join(errors.New(output), sealErr, compactErr)
		}
		return nil
	})
}

// waitForOutput repeats an admin command through node until its output or error contains expected.
func waitForOutput(c *harness.Cluster, node clusterfile.Process, expected string, arguments ...string) (output string) {
	harness.WaitUntil(c.T, "the command prints "+expected, func() (err error) {
		output, err = c.GetShell().TryCommand(append([]string{"admin"}, append(arguments, "--url", node.URL, "--token", c.GetDescription().AdminToken)...)...)
		if !strings.Contains(fmt.Sprint(output, err), expected) {
			return errors.Join(errors.New(output), err)
		}
		return nil
	})
	return output
}

func TestTakedownBarsAnOriginalThatOnlyASkippedGatewayKnows(t *testing.T) {
	c, gateway := startTrashCluster(t)
	c.SaveBackup()
	other, original := c.Sites[0].Nodes[1], c.UploadObject(gateway.URL, 100)
	c.DeleteObject(gateway.URL, original)
	recoveredID := objectid.Pattern.FindAllString(waitForOutput(c, gateway, original.ID+",", "recover", original.ID), 2)[1]
	restoreWithoutGateway(c, gateway)
	waitForOutput(c, other, "the restore skipped gateway", "takedown", recoveredID)
	waitForOutput(c, other, "the restore skipped gateway", "recover", original.ID)
	c.StartProcesses(gateway)
	waitForOutput(c, other, recoveredID+",deleted", "takedown", recoveredID)
	waitForOutput(c, other, "taken down", "recover", original.ID)
}

func killAndRemoveNode(c *harness.Cluster, node clusterfile.Process) {
	c.KillProcesses(node)
	removeSilentNode(c, node)
}

func removeSilentNode(c *harness.Cluster, node clusterfile.Process) {
	harness.WaitUntil(c.T, "the node is removed", func() error {
		_, err := c.GetShell().TryCommand("admin", "remove-node", node.Name)
		return err
	})
}

func TestGatewayThatJoinedAfterTheBackupReplaysItsDeletes(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 3})
	other, gateway := c.Sites[0].Nodes[0], c.Sites[1].Nodes[2]
	c.WaitForRegisterHolders(0, 3)
	killAndRemoveNode(c, gateway)
	c.SaveBackup()
	text := c.UploadInTwoChunks([2]string{other.URL, other.URL}, "content")
	id, err := objectid.Parse(text)
	require.NoError(t, err)
	// The entry stands for a delete whose tombstone has reached no store. A gateway acknowledges none before a restore can find it.
	deleteLog := restorelog.New(vfs.OS{}, filepath.Join(gateway.DataDirectory, "gateway"), slog.New(slog.DiscardHandler))
	require.NoError(t, deleteLog.RecordDeletes(restorelog.Entry{Time: time.Now(), Status: http.StatusNoContent}, []objectid.ID{id}))
	c.DestroyDirectories()
	c.RestoreBackup()
	c.StartProcesses(gateway) // the restore would read a running one
	waitForOutput(c, other, "deleted, but its bytes", "erasure-status", text)
}

func TestErasureAfterARestoreWaitsForADiskThatIsNewerThanTheBackup(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 3, Settings: []string{"directory.detector.repair_grace=5s", "directory.removal_delay=100ms"}})
	gateway, replaced, shell := c.Sites[0].Nodes[0], c.Sites[0].Nodes[2], c.GetShell()
	c.WaitForRegisterHolders(0, 3)
	killAndRemoveNode(c, replaced)
	c.DestroyProcesses(replaced)
	shell.RunCommand("admin", "confirm-destroyed", replaced.Name, "--only-site", "a")
	upload := c.UploadObject(gateway.URL, 100)
	c.SaveBackup()
	c.StartProcesses(replaced)
	c.WaitUntilRecovered()
	c.DeleteObject(gateway.URL, upload)
	shell.PurgeObjects(upload.ID)
	killAndRemoveNode(c, replaced)
	c.DestroyDirectories()
	c.RestoreBackup()
	waitForOutput(c, gateway, "confirm-destroyed "+replaced.Name, "erasure-status", upload.ID)
}
