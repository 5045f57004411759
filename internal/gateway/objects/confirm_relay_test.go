package objects

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestStoreThatTheLinkDoesNotReachConfirmsPartsThroughARelay(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		servers, expected := rpctest.NewMemoryCluster(t), protocol.ConfirmPartsResponse{Shards: []cluster.ShardID{7}}
		var callCount atomic.Int32
		store, _ := servers.StartServer(cluster.SiteB, cluster.NodeRole, func(server *rpc.Server) {
			rpc.Handle(server, protocol.ConfirmParts, func(ctx context.Context, _ protocol.PartList) (protocol.ConfirmPartsResponse, error) {
				if callCount.Add(1) == 1 {
					<-ctx.Done()
				}
				return expected, ctx.Err()
			})
		})
		relay, _ := servers.StartServer(cluster.SiteB, cluster.NodeRole, func(server *rpc.Server) {
			RegisterConfirmRelay(server, servers.NewClient(cluster.SiteB, cluster.NodeRole))
		})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		peers := []cluster.Node{{Endpoint: store}, {Endpoint: relay}}
		response, err := callConfirmParts(ctx, servers.NewClient(cluster.SiteA, cluster.NodeRole), peers, store, protocol.PartList{Parts: []cluster.NeedleKey{{Volume: 1}}})
		require.NoError(t, err)
		require.Equal(t, expected, response)
	})
}
