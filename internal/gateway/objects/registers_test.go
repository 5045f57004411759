package objects

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// Each peer blocks RelayRegister, and answers LocateRegister with its index as the epoch.
func TestFallbackAfterARelayTimeoutAsksAnotherPeerFirst(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		servers, peers := rpctest.NewMemoryCluster(t), make([]cluster.Node, 4)
		var relayIndex atomic.Uint64
		for index := range peers {
			peers[index].Name = fmt.Sprint("b-", index)
			peers[index].Endpoint, _ = servers.StartServer(cluster.SiteB, cluster.NodeRole, func(server *rpc.Server) {
				rpc.Handle(server, protocol.Ping, func(context.Context, protocol.Empty) (protocol.Empty, error) { return protocol.Empty{}, nil }) // failed probes reorder the peers
				rpc.Handle(server, protocol.RelayRegister, func(ctx context.Context, _ protocol.RegisterRequest) (protocol.RelayedAnswers, error) {
					relayIndex.Store(uint64(index))
					<-ctx.Done()
					return protocol.RelayedAnswers{}, ctx.Err()
				})
				rpc.Handle(server, protocol.LocateRegister, func(context.Context, protocol.RegisterKey) (protocol.RegisterHolders, error) {
					return protocol.RegisterHolders{Epoch: uint64(index), Quorums: make([]protocol.RegisterQuorum, 1)}, nil
				})
			})
		}
		directory, _ := servers.StartServer(cluster.SiteB, cluster.DirectoryRole, func(server *rpc.Server) {
			rpc.Handle(server, protocol.SampleNodes, func(context.Context, protocol.SampleNodesRequest) (protocol.SampleNodesResponse, error) {
				return protocol.SampleNodesResponse{Nodes: peers}, nil
			})
		})
		service := &Service{}
		service.createRegisterBatchers()
		service.Client = servers.NewClient(cluster.SiteA, cluster.NodeRole)
		service.Link = remotesite.NewMonitor(rpc.NewDirectoryClient(service.Client, cluster.SiteB, []string{directory.Address}), slog.New(slog.DiscardHandler))
		service.Link.RecordRoundTrip(time.Now().Add(time.Hour)) // a stall of the test's process causes no outage
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { service.Link.Run(t.Context()) })
		waittest.WaitUntil(t, "the monitor has peers", func() bool { return len(service.Link.ListPeers()) > 0 })

		opened, err := service.openRelayedRegister(t.Context(), RegisterName{Site: cluster.SiteB}, time.Hour)
		require.NoError(t, err)
		relayed, err := opened.Relay(t.Context(), protocol.RegisterRequest{})
		require.NoError(t, err)
		require.NotEqual(t, relayIndex.Load(), relayed.Holders.Epoch, "index of the peer that located the holders")
	})
}
