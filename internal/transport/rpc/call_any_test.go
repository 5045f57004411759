package rpc_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestFindServerPassesAPausedNode(t *testing.T) {
	t.Parallel()
	servers := rpctest.NewCluster(t)
	var endpoints []cluster.Endpoint
	for _, isPaused := range []bool{true, false} {
		endpoint, _ := servers.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
			rpc.Handle(server, protocol.Ping, func(ctx context.Context, _ protocol.Empty) (protocol.Empty, error) {
				if isPaused {
					<-ctx.Done()
				}
				return protocol.Empty{}, ctx.Err()
			})
		})
		endpoints = append(endpoints, endpoint)
	}
	client := servers.NewClient(cluster.SiteA, cluster.NodeRole)
	index, err := rpc.FindServer(t.Context(), client, endpoints, protocol.Ping, protocol.Empty{})
	require.NoError(t, err)
	require.Equal(t, 1, index)
	_, err = rpc.FindServer(t.Context(), client, nil, protocol.Ping, protocol.Empty{})
	require.Error(t, err)
}
