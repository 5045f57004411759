package node

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestNodeWithoutAGatewayReportsItsIsolation(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		network := rpctest.NewMemoryCluster(t)
		startNode := func() (cluster.Endpoint, func()) {
			return network.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
				rpc.Handle(server, protocol.Ping, func(context.Context, protocol.Empty) (protocol.Empty, error) { return protocol.Empty{}, nil })
			})
		}
		self, _ := startNode()
		stopped, stop := startNode()
		reachable, _ := startNode()
		var sampled atomic.Pointer[cluster.Endpoint]
		sampled.Store(&stopped)
		directory, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
			rpc.Handle(server, protocol.SampleNodes, func(context.Context, protocol.SampleNodesRequest) (protocol.SampleNodesResponse, error) {
				return protocol.SampleNodesResponse{Nodes: []cluster.Node{{Endpoint: self}, {Endpoint: *sampled.Load()}}}, nil
			})
		})
		stop()
		n := &node{process: &process{endpoint: self, directory: rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{directory.Address})}}
		n.failedProbeCount.Store(isolationFailureCount - 1)
		var probes sync.WaitGroup
		t.Cleanup(probes.Wait)
		probes.Go(func() { n.runIsolationProbes(t.Context()) })
		isIsolated := func() bool {
			var request protocol.HeartbeatRequest
			n.reportIsolation(&request)
			return request.IsIsolated
		}
		waittest.WaitUntil(t, "a node that reaches only itself is isolated", isIsolated)
		sampled.Store(&reachable)
		waittest.WaitUntil(t, "the isolation has ended", func() bool { return !isIsolated() })
	})
}
