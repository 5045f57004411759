package recovery

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/test/harness"
)

func TestRestoreAwaitsASkippedGatewayThatReturnsDisabled(t *testing.T) {
	c, gateway := startTrashCluster(t)
	c.SaveBackup()
	other, original := c.Sites[0].Nodes[1], c.UploadObject(gateway.URL, 100)
	c.DeleteObject(gateway.URL, original)
	recoveredID := objectid.Pattern.FindAllString(waitForOutput(c, gateway, original.ID+",", "recover", original.ID), 2)[1]
	restoreWithoutGateway(c, gateway)
	configPath := c.GetConfigPath(gateway.Name)
	config := harness.ReadFileContent(t, configPath)
	require.NoError(t, os.WriteFile(configPath, append([]byte("enable_gateway = false\n"), config...), 0o600))
	c.StartProcesses(gateway)
	// The audit passes once the store is settled, and the same command settles gateways.
	c.GetShell().RunAudit()
	waitForOutput(c, other, "with this build and enable_gateway = true", "takedown", recoveredID)

	c.KillProcesses(gateway)
	require.NoError(t, os.WriteFile(configPath, config, 0o600))
	c.StartProcesses(gateway)
	waitForOutput(c, other, recoveredID+",deleted", "takedown", recoveredID)
	waitForOutput(c, other, "taken down", "recover", original.ID)
}
