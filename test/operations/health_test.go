package operations

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestStatusNamesANodeThatCannotReachTheOtherSite(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild})
	shell, node := c.GetShell(), c.Sites[0].Nodes[0]
	shell.WaitUntilHealthy()
	c.BlockTraffic(node, c.ListSiteProcesses(cluster.SiteB)...)
	status := shell.WaitForStatus("the node is named", func(status admin.Status) bool {
		return slices.ContainsFunc(status.Summary.Unhealthy, func(part admin.UnhealthyPart) bool {
			return part.Name == node.Name && strings.Contains(part.Evidence, "cannot reach the other site")
		})
	})
	require.False(t, status.Sites[0].Nodes[0].IsHealthy())
	require.Equal(t, "up", status.Summary.Link.State)
	c.UnblockTraffic()
	shell.WaitUntilHealthy()

	c.KillProcesses(c.Sites[1].Nodes...)
	shell.WaitForStatus("dead nodes refuse uploads over a working link", func(status admin.Status) bool {
		return status.Summary.Uploads.State == "refused" && status.Summary.Link.State == "up"
	})
}
