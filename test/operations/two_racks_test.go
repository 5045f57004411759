package operations

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

func TestSiteWithTwoRacksRestartsOneNodeAtATime(t *testing.T) {
	c, _, _ := startClusterWithRegisters(t, harness.Options{NodesPerSite: 4, RackCount: 2}, 0)
	c.GetShell().RequireRefusal("one at a time", "admin", "safe-to-restart", "--rack", "a-rack-1", "--wait")
	output := c.GetShell().RunCommand("admin", "restart", "--rack", "a-rack-1", "--only-site", "a", "--",
		harness.ReleaseBuild.GetExecutable(t), "dev", "restart", "--dir", c.Directory, "{node}")
	require.Equal(t, 2, strings.Count(output, "is restarted"), output)
}
