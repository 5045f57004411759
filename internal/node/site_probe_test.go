package node

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestSiteProbeMovesToAnotherPeerAndFailsWithoutOne(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		network := rpctest.NewMemoryCluster(t)
		var sampled atomic.Pointer[cluster.Endpoint]
		startPeer := func() (stop func()) {
			endpoint, stop := network.StartServer(cluster.SiteB, cluster.NodeRole, func(server *rpc.Server) {
				rpc.Handle(server, protocol.Ping, func(context.Context, protocol.Empty) (protocol.Empty, error) { return protocol.Empty{}, nil })
			})
			sampled.Store(&endpoint)
			return stop
		}
		directory, _ := network.StartServer(cluster.SiteB, cluster.DirectoryRole, func(server *rpc.Server) {
			rpc.Handle(server, protocol.SampleNodes, func(context.Context, protocol.SampleNodesRequest) (protocol.SampleNodesResponse, error) {
				return protocol.SampleNodesResponse{Nodes: []cluster.Node{{Endpoint: *sampled.Load()}}}, nil
			})
		})
		probe := siteProbe{directory: rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteB, []string{directory.Address})}
		stopPeer := startPeer()
		require.True(t, probe.reachPeer(t.Context()))
		stopPeer()
		for range 2 {
			require.False(t, probe.reachPeer(t.Context()), "an answer from the directory is not enough")
		}
		startPeer()
		require.True(t, probe.reachPeer(t.Context()))
	})
}
