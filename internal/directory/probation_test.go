package directory_test

import (
	"slices"
	"testing"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestAllocationPrefersANodeOnProbationToAFailingOne(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 3)
		writer, recovered, failingName := site.nodes[0].newHeartbeat().Node, site.nodes[1], site.nodes[2].node.Name
		hasHealth := func(health cluster.Health) bool {
			return slices.ContainsFunc(site.getStatus().Nodes, func(node protocol.NodeStatus) bool {
				return node.Node.Name == recovered.node.Name && node.Health == health
			})
		}
		request := protocol.AllocateVolumeRequest{WriterNode: writer.Name, WriterProcess: writer.Process, Avoid: [2][]string{{failingName}}, FailingCounts: [2]int{1}}
		waittest.WaitUntil(t, "a volume omits the failing node during the probation", func() bool {
			if hasHealth(cluster.Healthy) { // each failure lengthens the next probation
				recovered.stop()
				waittest.WaitUntil(t, "the stopped node is suspect", func() bool { return !hasHealth(cluster.Healthy) })
				recovered.startProcess()
			}
			if !hasHealth(cluster.Probation) {
				return false
			}
			writeReplicas := mustCall(site, protocol.AllocateVolume, request).Volume.WriteReplicas[cluster.SiteA]
			return writeReplicas[0].Node != failingName && writeReplicas[1].Node != failingName && hasHealth(cluster.Probation)
		})
	})
}
