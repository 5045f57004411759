package directory_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestDiskWithAProblemIsInTheRouteFeedAndGetsNoVolume(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 3)
		node := site.nodes[0]
		awaitImpairedDisks := func(expected ...cluster.DiskID) {
			waittest.WaitUntil(t, fmt.Sprint("the impaired disks are ", expected), func() bool {
				return slices.ContainsFunc(mustCall(site, protocol.FollowRoutes, protocol.FollowRoutesRequest{}).Nodes, func(record metadata.NodeRecord) bool {
					return record.Node.Name == node.node.Name && slices.Equal(record.ImpairedDisks, expected)
				})
			})
		}
		node.editLocked(func() { node.diskProblem = "no inodes" })
		awaitImpairedDisks(node.disk)
		for _, writeReplica := range node.openVolume().WriteReplicas[0] {
			require.NotEqual(t, node.disk, writeReplica.Disk)
		}
		node.editLocked(func() { node.diskProblem = "" })
		awaitImpairedDisks()
	})
}
