package rpc_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/rpc/rpctest"
)

// BenchmarkReadNeedle times both ends of a read. With -cpu 1 the time is their CPU cost.
func BenchmarkReadNeedle(b *testing.B) {
	testCluster := rpctest.NewCluster(b)
	testCluster.PlaintextSiteData = true
	content := make([]byte, 4<<20)
	endpoint, _ := testCluster.StartServer(cluster.SiteA, identity.Node, func(server *rpc.Server) {
		rpc.HandlePayload(server, rpc.ReadNeedle, func(_ context.Context, request rpc.ReadRequest) (rpc.ReadResponse, buffer.Ref, error) {
			return rpc.ReadResponse{}, buffer.Ref{Bytes: content[:request.Length]}, nil
		})
	})
	for site, mode := range []string{"plain", "encrypted"} {
		client := testCluster.NewClient(cluster.Site(site), identity.Node)
		for _, length := range []int{4 << 10, 150 << 10, 4 << 20} {
			b.Run(fmt.Sprintf("%s/%d", mode, length), func(b *testing.B) {
				for b.Loop() {
					_, payload, err := rpc.ReadNeedle.CallPayload(b.Context(), client, endpoint, rpc.ReadRequest{Length: length})
					require.NoError(b, err)
					payload.Release()
				}
			})
		}
	}
}
