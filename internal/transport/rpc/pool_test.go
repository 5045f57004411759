package rpc_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func callRepeatedly(t *testing.T, client *rpc.Client, endpoint cluster.Endpoint, count int, interval time.Duration) {
	for range count {
		_, err := rpc.Call(t.Context(), client, endpoint, sleepInStore, 0)
		require.NoError(t, err)
		time.Sleep(interval)
	}
}

func TestPoolFollowsTheRateOfCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testCluster := rpctest.NewMemoryCluster(t)
		endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, registerSleep)
		client := testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
		for _, phase := range []struct{ rate, expectedOpenCount int }{{2, 1}, {20, 2}, {4, 2}, {2, 1}} {
			// The microsecond keeps the calls from coinciding with the sweeps, which skip a connection in use.
			callRepeatedly(t, client, endpoint, 180*phase.rate, time.Second/time.Duration(phase.rate)+time.Microsecond)
			require.EqualValues(t, phase.expectedOpenCount, testCluster.Network.OpenCount.Load(), "%d calls per second", phase.rate)
		}
		require.EqualValues(t, 2, testCluster.Network.DialCount.Load())
	})
}

func TestSlowTransfersGainAConnectionByTheirBytes(t *testing.T) {
	method, content := protocol.NewNodeMethod[protocol.Empty, protocol.Empty]("ReadClip", protocol.AllowNodes|protocol.BulkData), make([]byte, 4<<20)
	for site, clipCount := range map[cluster.Site]int{cluster.SiteA: 16, cluster.SiteB: 1} {
		synctest.Test(t, func(t *testing.T) {
			testCluster := rpctest.NewMemoryCluster(t)
			endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
				rpc.HandlePayload(server, method, func(context.Context, protocol.Empty) (protocol.Empty, buffer.Ref, error) {
					time.Sleep(100 * time.Millisecond)
					return protocol.Empty{}, buffer.Ref{Bytes: content}, nil
				})
			})
			client := testCluster.NewClient(site, cluster.NodeRole)
			for index := range clipCount {
				require.EqualValues(t, min(index, 1), testCluster.Network.DialCount.Load())
				_, err := rpc.Call(t.Context(), client, endpoint, method, protocol.Empty{})
				require.NoError(t, err)
				synctest.Wait()
			}
			require.EqualValues(t, 2, testCluster.Network.DialCount.Load())
		})
	}
}

func TestHandlerOnAPooledConnectionEndsSoonAfterTheDeadlineOfItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testCluster, ended := rpctest.NewMemoryCluster(t), make(chan time.Time, 1)
		endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
			registerSleep(server)
			rpc.Handle(server, echoBulk, func(ctx context.Context, _ string) (string, error) {
				<-ctx.Done()
				ended <- time.Now()
				return "", nil
			})
		})
		client := testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
		callRepeatedly(t, client, endpoint, 100, time.Millisecond)
		for _, timeout := range []time.Duration{1100 * time.Microsecond, 25 * time.Millisecond, 8 * time.Second} {
			pooledCount, start := client.CountPooledCalls(), time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			_, err := rpc.Call(ctx, client, endpoint, echoBulk, "")
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Equal(t, pooledCount+1, client.CountPooledCalls())
			require.WithinRange(t, <-ended, start.Add(timeout), start.Add(timeout*11/10))
			synctest.Wait()
		}
	})
}

func TestHandshakesWithinASiteArePacedAndDelayNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testCluster := rpctest.NewMemoryCluster(t)
		endpoints, client := startStores(testCluster, 300, registerEcho), testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
		directory, _ := testCluster.StartServer(cluster.SiteA, cluster.DirectoryRole, registerSleep)
		var calls sync.WaitGroup
		start := time.Now()
		for _, endpoint := range endpoints {
			calls.Go(func() {
				_, err := rpc.Call(t.Context(), client, endpoint, echoBulk, "")
				assert.NoError(t, err)
			})
		}
		synctest.Wait()
		_, err := rpc.Call(t.Context(), client, directory, sleepInDirectory, 0)
		require.NoError(t, err)
		require.Zero(t, time.Since(start))
		calls.Wait()
		require.Equal(t, 100*time.Millisecond, time.Since(start).Round(time.Millisecond))
	})
}
