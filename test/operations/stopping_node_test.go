package operations

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestRestartIsRefusedBesideAStoppingNode(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 3, Settings: []string{"gateway.withdraw_delay=10m"}})
	c.WaitForRegisterHolders(cluster.SiteA, 3)
	runBesideStoppingNode(t, c, func(otherName string) {
		c.GetShell().RequireRefusal("would have no quorum", "admin", "safe-to-restart", otherName)
	})
}

func runBesideStoppingNode(t *testing.T, c *harness.Cluster, checkRestart func(otherName string)) {
	shell, stopping, other := c.GetShell(), c.GetDescription().Sites[0].Nodes[2], c.Sites[0].Nodes[1]
	waitForReadiness := func(expected int) {
		harness.WaitUntil(t, fmt.Sprint("/readyz answers ", expected), func() error {
			response, err := http.Get(stopping.URL + "/readyz")
			if err != nil {
				return err
			}
			if response.Body.Close(); response.StatusCode != expected {
				return fmt.Errorf("status %d", response.StatusCode)
			}
			return nil
		})
	}
	shell.RunCommand("admin", "safe-to-restart", other.Name, "--wait")
	waitForReadiness(http.StatusOK)
	require.NoError(t, syscall.Kill(stopping.PID, syscall.SIGTERM))
	waitForReadiness(http.StatusServiceUnavailable)
	_, _ = shell.TryCommand("admin", "safe-to-restart", other.Name) // may get a report from before the signal
	checkRestart(other.Name)
	waitForReadiness(http.StatusServiceUnavailable) // the node has not exited
}
