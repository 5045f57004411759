package recovery

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

func TestAuditHasItsOwnExitCodeForAnUnverifiedTail(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	c.UploadObject(c.Sites[0].Nodes[0].URL, 100)
	shell, nodes := c.GetShell(), slices.Concat(c.Sites[0].Nodes, c.Sites[1].Nodes)
	shell.RunCommand("admin", "audit", "--wait")
	c.KillProcesses(nodes...)
	c.StartProcesses(nodes...)
	c.WaitUntilRecovered()
	harness.WaitUntil(t, "the audit exits with 3", func() error {
		output, err := shell.TryCommand("admin", "audit", "--wait")
		if exit := (*exec.ExitError)(nil); errors.As(err, &exit) && exit.ExitCode() == 3 {
			require.ErrorContains(t, err, "confirm-tails --all")
			return nil
		}
		return errors.Join(errors.New(output), err)
	})
	shell.RunCommand("admin", "confirm-tails", "--all")
	shell.RunCommand("admin", "audit", "--wait")
}

// The audit exits with 3, or with 1 if the writer has reported its needle count before it was killed.
func TestAuditFailsAfterAllWriteReplicasHaveLostTheirTail(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	shell, nodes, url := c.GetShell(), c.ListNodes(), c.Sites[0].Nodes[0].URL
	c.UploadObject(url, 100)
	shell.RunCommand("admin", "audit", "--wait")
	for _, node := range nodes {
		c.CopyData(node, c.GetFilePath(node.Name+".old"))
	}
	lost := c.UploadObject(url, 100)
	c.DestroyProcesses(nodes...)
	for _, node := range nodes {
		require.NoError(t, os.Rename(c.GetFilePath(node.Name+".old"), node.DataDirectory))
	}
	c.StartProcesses(nodes...)
	harness.WaitUntil(t, "the audit reports the tail or its missing needle", func() error {
		output, err := shell.TryCommand("admin", "audit")
		require.Error(t, err, "the audit passes without %s", lost.ID)
		if strings.Contains(err.Error(), "unverified tail") || strings.Contains(output, "no job has found a source") {
			return nil
		}
		return errors.Join(errors.New(output), err)
	})
	response, err := http.Get(url + "/v1/objects/" + lost.ID) //nolint:noctx // the gateway bounds its read
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}
