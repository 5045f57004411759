package directory_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestWriterThatOnlyCannotBeCalledKeepsItsVolumes(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 4)
		writer := site.nodes[0]
		writer.editLocked(func() { writer.isUnreachable = true })
		site.awaitStatus("the writer is down", func(status protocol.SiteStatus) bool {
			return slices.ContainsFunc(status.Nodes, func(node protocol.NodeStatus) bool { return node.Health == cluster.Down })
		})
		volume := writer.openVolume(1, 1, 1, 1)
		openStage := site.getVolume(volume.ID).Stage
		isSealed := func() bool { return site.getVolume(volume.ID).Stage != openStage }
		require.Never(t, isSealed, 3*time.Second, 100*time.Millisecond)
		writer.stop()
		waittest.WaitUntil(t, "the silent writer's volume is sealed", isSealed)
	})
}

func TestMemberWithoutStateGivesNoEmptyAnswers(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 2)
		volume := siteA.nodes[0].writeVolume()
		siteA.isCut.Store(true)
		siteB.stopDirectory()
		siteB.bootstrapDirectory()
		client, member := siteA.network.NewClient(cluster.SiteA, cluster.DirectoryRole), siteB.members[0].options.Endpoint
		_, err := rpc.Call(t.Context(), client, member, protocol.DescribeVolume, protocol.DescribeVolumeRequest{Volume: volume})
		require.ErrorContains(t, err, "has not imported")
		_, err = rpc.Call(t.Context(), siteA.client.Client, member, protocol.SampleNodes, protocol.SampleNodesRequest{Count: 1})
		require.ErrorContains(t, err, "has not imported")
	})
}

func TestHeartbeatReportsThatTheOtherSiteCannotPlaceAVolume(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 2)
		getProblem := func() string {
			return mustCall(siteA, protocol.Heartbeat, siteA.nodes[0].newHeartbeat()).Site.UploadProblem
		}
		siteB.nodes[0].stop()
		waittest.WaitUntil(t, "site b's problem is reported", func() bool { return strings.Contains(getProblem(), "site b has 1 machines") })
		siteB.nodes[0].startProcess()
		waittest.WaitUntil(t, "the problem has ended", func() bool { return getProblem() == "" })
	})
}
