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

// BenchmarkHandshake times both ends of a new connection and its first call.
func BenchmarkHandshake(b *testing.B) {
	testCluster := rpctest.NewCluster(b)
	endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, registerEcho)
	client := testCluster.NewClient(cluster.SiteB, cluster.NodeRole)
	for b.Loop() {
		stream, err := rpc.OpenStream(b.Context(), client, endpoint, echoControl, "text")
		require.NoError(b, err)
		require.NoError(b, stream.Close())
	}
}

// BenchmarkIdleConnection reports the memory of both ends of a connection that has carried an image.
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

// BenchmarkMultiplexedRead times both ends of an image's read on the multiplexed connection, and its latency while
// that connection also carries clips without a pause.
func BenchmarkMultiplexedRead(b *testing.B) {
	testCluster, content := rpctest.NewCluster(b), make([]byte, 4<<20)
	method := protocol.NewNodeMethod[int, protocol.Empty]("ReadPrefix", protocol.AllowNodes) // without BulkData, it gets no pool
	endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.HandlePayload(server, method, func(_ context.Context, length int) (protocol.Empty, buffer.Ref, error) {
			return protocol.Empty{}, buffer.Ref{Bytes: content[:length]}, nil
		})
	})
	client := testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
	for _, clipCount := range []int{0, 1, 8} {
		b.Run(fmt.Sprintf("clips=%d", clipCount), func(b *testing.B) {
			for range clipCount {
				go func() {
					for ctx := b.Context(); ctx.Err() == nil; {
						_, _ = rpc.Call(ctx, client, endpoint, method, len(content))
					}
				}()
			}
			for b.Loop() {
				_, err := rpc.Call(b.Context(), client, endpoint, method, 150<<10)
				require.NoError(b, err)
			}
		})
	}
}
