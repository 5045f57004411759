package recovery

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/testing/knownbug"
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

func TestTakedownBarsAnOriginalThatOnlyASkippedGatewayKnows(t *testing.T) {
	c, gateway := startTrashCluster(t)
	c.SaveBackup()
	shell, token := c.GetShell(), c.GetDescription().AdminToken
	original := c.UploadObject(gateway.URL, 100)
	c.DeleteObject(gateway.URL, original)
	recoverCommand := []string{"admin", "recover", original.ID, "--url", gateway.URL, "--token", token}
	recoveredID := objectid.Pattern.FindAllString(shell.RunCommand(recoverCommand...), 2)[1]
	restoreWithoutGateway(c, gateway)
	harness.WaitUntil(t, "the takedown succeeds", func() error {
		_, err := shell.TryCommand("admin", "takedown", recoveredID, "--url", c.Sites[0].Nodes[1].URL, "--token", token)
		return err
	})
	c.StartProcesses(gateway)
	var isRefused bool
	harness.WaitUntil(t, "recover has a final result", func() error {
		output, err := shell.TryCommand(recoverCommand...)
		if isRefused = strings.Contains(fmt.Sprint(output, err), "taken down"); isRefused {
			return nil
		}
		return err
	})
	knownbug.ExpectFailure(t, "restore-skipped-gateway-loses-links", func(t require.TestingT) { require.True(t, isRefused) })
}
