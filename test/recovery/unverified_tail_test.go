package recovery

import (
	"errors"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

// The disks equal those that return from snapshots without later objects.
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
