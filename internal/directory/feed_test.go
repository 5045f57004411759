package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestRebuiltDirectoryWithholdsRoutesUntilTheStoresHaveReported(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 2)
		site.awaitVolume(site.nodes[0].writeVolume().ID, "replicated")
		request := protocol.FollowRoutesRequest{Cursor: mustCall(site, protocol.FollowRoutes, protocol.FollowRoutesRequest{}).Cursor}
		for _, node := range site.nodes {
			node.stop()
		}
		site.stopDirectory()
		site.bootstrapDirectory()
		for _, node := range site.nodes {
			mustCall(site, protocol.Heartbeat, node.newHeartbeat())
		}
		site.awaitStatus("the import is complete", func(status protocol.SiteStatus) bool { return status.Directory.Imported })
		_, err := rpc.Call(t.Context(), site.client.Client, site.members[0].options.Endpoint, protocol.FollowRoutes, request)
		require.ErrorContains(t, err, "until the stores have reported")

		for _, node := range site.nodes {
			node.startProcess()
		}
		routes := mustCall(site, protocol.FollowRoutes, request).Routes
		require.Len(t, routes, 1)
		require.Len(t, routes[0].Disks, cluster.ReplicasPerSite)
	})
}
