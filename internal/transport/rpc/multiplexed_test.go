package rpc_test

import (
	"context"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// blockReader keeps the server from reading its connection for a duration.
var blockReader = protocol.NewNodeMethod[time.Duration, protocol.Empty]("BlockReader", protocol.AllowLocalNode|protocol.OneWay)

// startBlockingServer returns a channel with the request of each finished call of blockReader.
func startBlockingServer(testCluster *rpctest.Cluster) (cluster.Endpoint, chan time.Duration) {
	finished := make(chan time.Duration, 100)
	endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		registerEcho(server)
		rpc.Handle(server, blockReader, func(ctx context.Context, duration time.Duration) (protocol.Empty, error) {
			wakeup.Sleep(ctx, duration)
			finished <- duration
			return protocol.Empty{}, nil
		})
	})
	return endpoint, finished
}

func TestOneWayCallsDoNotWaitAndAreHandledInOrderIfAllowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testCluster, start := rpctest.NewMemoryCluster(t), time.Now()
		endpoint, finished := startBlockingServer(testCluster)
		durations := []time.Duration{3 * time.Second, 2 * time.Second, time.Second}
		for _, site := range []cluster.Site{cluster.SiteB, cluster.SiteA} {
			client := testCluster.NewClient(site, cluster.NodeRole)
			for _, duration := range durations {
				_, err := rpc.Call(t.Context(), client, endpoint, blockReader, duration)
				require.NoError(t, err)
			}
		}
		require.Zero(t, time.Since(start))
		time.Sleep(time.Minute)
		require.Len(t, finished, len(durations), "the other site may not call")
		require.Equal(t, durations, []time.Duration{<-finished, <-finished, <-finished})
	})
}

func TestCallsBehindAFullSocketEndWithTheirContexts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testCluster := rpctest.NewMemoryCluster(t)
		endpoint, _ := startBlockingServer(testCluster)
		client, large := testCluster.NewClient(cluster.SiteA, cluster.NodeRole), strings.Repeat("x", 3<<20)
		_, err := rpc.Call(t.Context(), client, endpoint, blockReader, 10*time.Second)
		require.NoError(t, err)
		for _, request := range []string{large, "small", large} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			start := time.Now()
			_, err := rpc.Call(ctx, client, endpoint, echoControl, request)
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Equal(t, time.Second, time.Since(start))
		}
		reply, err := rpc.Call(t.Context(), client, endpoint, echoControl, large)
		require.NoError(t, err)
		require.Len(t, reply, len(large))
		require.EqualValues(t, 1, testCluster.Network.DialCount.Load())
	})
}

// A handler that waits for a hung disk does not end with its context.
func TestHungHandlersDoNotBlockOtherCallsIndefinitely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testCluster, resumed := rpctest.NewMemoryCluster(t), make(chan struct{})
		defer close(resumed)
		waitForDisk := protocol.NewNodeMethod[protocol.Empty, protocol.Empty]("WaitForDisk", protocol.AllowLocalNode)
		endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
			registerEcho(server)
			rpc.Handle(server, waitForDisk, func(context.Context, protocol.Empty) (protocol.Empty, error) {
				<-resumed
				return protocol.Empty{}, nil
			})
		})
		client := testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
		const maxCallsPerPeer = 1024
		for range maxCallsPerPeer {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := rpc.Call(ctx, client, endpoint, waitForDisk, protocol.Empty{})
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := rpc.Call(ctx, client, endpoint, echoControl, "text")
		require.NoError(t, err)
	})
}

func TestCallFailsOnceItsPeerIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testCluster := rpctest.NewMemoryCluster(t)
		var conn *mutedConn
		endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
			rpc.Handle(server, echoControl, func(_ context.Context, text string) (string, error) {
				conn.isMuted.Store(true)
				return text, nil
			})
		})
		options := testCluster.NewOptions(cluster.SiteA, cluster.NodeRole)
		options.Dial = func(ctx context.Context, target rpc.DialTarget) (net.Conn, error) {
			dialled, err := testCluster.Network.Dial(ctx, target)
			conn = &mutedConn{Conn: dialled}
			return conn, err
		}
		client, start := rpc.NewClient(options), time.Now()
		defer client.Close()
		_, err := rpc.Call(t.Context(), client, endpoint, echoControl, "text")
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, 30*time.Second, time.Since(start))
	})
}

// mutedConn discards its input once isMuted is set.
type mutedConn struct {
	net.Conn
	isMuted atomic.Bool
}

func (c *mutedConn) Read(destination []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(destination); err != nil || !c.isMuted.Load() {
			return count, err
		}
	}
}
