package rpc_test

import (
	"context"
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// BenchmarkReadNeedle times both ends of a read. With -cpu 1 the time is their CPU cost.
func BenchmarkReadNeedle(b *testing.B) {
	testCluster := rpctest.NewCluster(b)
	testCluster.PlaintextSiteData = true
	content := make([]byte, 4<<20)
	endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.HandlePayload(server, protocol.ReadNeedle, func(_ context.Context, request protocol.ReadRequest) (protocol.ReadResponse, buffer.Ref, error) {
			return protocol.ReadResponse{}, buffer.Ref{Bytes: content[:request.Length]}, nil
		})
	})
	for site, mode := range []string{"plain", "encrypted"} {
		client := testCluster.NewClient(cluster.Site(site), cluster.NodeRole)
		for _, length := range []int{4 << 10, 150 << 10, 4 << 20} {
			b.Run(fmt.Sprintf("%s/%d", mode, length), func(b *testing.B) {
				for b.Loop() {
					_, payload, err := rpc.CallPayload(b.Context(), client, endpoint, protocol.ReadNeedle, protocol.ReadRequest{Length: length})
					require.NoError(b, err)
					payload.Release()
				}
			})
		}
	}
}

// BenchmarkControlCall times both ends of a small call on the multiplexed connection.
func BenchmarkControlCall(b *testing.B) {
	testCluster := rpctest.NewCluster(b)
	endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, registerEcho)
	client := testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
	for b.Loop() {
		_, err := rpc.Call(b.Context(), client, endpoint, echoControl, "text")
		require.NoError(b, err)
	}
}

// BenchmarkIdleConnection reports the memory of both ends of a pooled connection that has carried an image.
func BenchmarkIdleConnection(b *testing.B) {
	getUsedBytes := func() float64 {
		runtime.GC()
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc + statistics.StackInuse)
	}
	testCluster, content := rpctest.NewCluster(b), make([]byte, 150<<10)
	endpoints := startStores(testCluster, b.N, func(server *rpc.Server) {
		rpc.HandlePayload(server, protocol.ReadNeedle, func(context.Context, protocol.ReadRequest) (protocol.ReadResponse, buffer.Ref, error) {
			return protocol.ReadResponse{}, buffer.Ref{Bytes: content}, nil
		})
	})
	client, initialBytes := testCluster.NewClient(cluster.SiteA, cluster.NodeRole), getUsedBytes()
	b.ResetTimer()
	for _, endpoint := range endpoints {
		_, err := rpc.Call(b.Context(), client, endpoint, protocol.ReadNeedle, protocol.ReadRequest{})
		require.NoError(b, err)
	}
	b.ReportMetric((getUsedBytes()-initialBytes)/float64(b.N), "B/connection")
}
