package rpc_test

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func getNewestVersion() cluster.Version { return cluster.NewestVersion }

func registerEchoAndSleep(server *rpc.Server) {
	registerEcho(server)
	registerSleep(server)
}

func startNode(testCluster *rpctest.Cluster, site cluster.Site) rpctest.Node {
	return testCluster.StartNode(site, getNewestVersion, registerEchoAndSleep)
}

func callEcho(t *testing.T, caller, callee rpctest.Node) {
	reply, err := rpc.Call(t.Context(), caller.Client, callee.Endpoint, echoBulk, callee.Endpoint.Address)
	assert.NoError(t, err)
	assert.Equal(t, callee.Endpoint.Address, reply)
}

// callAllPairs makes one call after the other, or all at once.
func callAllPairs(t *testing.T, nodes []rpctest.Node, isConcurrent bool) {
	synctest.Wait()
	var calls sync.WaitGroup
	for _, caller := range nodes {
		for _, callee := range nodes {
			if caller.Endpoint != callee.Endpoint {
				calls.Go(func() { callEcho(t, caller, callee) })
			}
			if !isConcurrent {
				synctest.Wait()
			}
		}
	}
	calls.Wait()
}

func TestEachPairOfNodesKeepsOneConnection(t *testing.T) {
	const nodeCount, pairCount = 6, 15
	for isConcurrent, maxDialCount := range map[bool]int64{false: pairCount, true: 2 * pairCount} {
		synctest.Test(t, func(t *testing.T) {
			testCluster := rpctest.NewMemoryCluster(t)
			var nodes []rpctest.Node
			for range nodeCount {
				nodes = append(nodes, startNode(testCluster, cluster.SiteA))
			}
			for range 5 {
				callAllPairs(t, nodes, isConcurrent)
				time.Sleep(50 * time.Minute)
				require.EqualValues(t, pairCount, testCluster.Network.OpenCount.Load())
			}
			require.LessOrEqual(t, testCluster.Network.DialCount.Load(), maxDialCount)
			time.Sleep(time.Hour)
			require.Zero(t, testCluster.Network.OpenCount.Load())
		})
	}
}

func TestConnectionsAreSharedOnlyFromTheCommitOfVersion6(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var version atomic.Int64
		testCluster, getVersion := rpctest.NewMemoryCluster(t), func() cluster.Version { return cluster.Version(version.Load()) }
		nodes := []rpctest.Node{testCluster.StartNode(cluster.SiteA, getVersion, registerEcho), testCluster.StartNode(cluster.SiteA, getVersion, registerEcho)}
		for _, phase := range [][2]int64{{int64(cluster.Version5), 2}, {int64(cluster.Version6), 1}} {
			version.Store(phase[0])
			for range 2 {
				time.Sleep(2 * time.Minute)
				callAllPairs(t, nodes, false)
			}
			require.Equal(t, phase[1], testCluster.Network.OpenCount.Load())
		}
	})
}

func TestNodesOfTwoSitesShareNoConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testCluster := rpctest.NewMemoryCluster(t)
		callAllPairs(t, []rpctest.Node{startNode(testCluster, cluster.SiteA), startNode(testCluster, cluster.SiteB)}, false)
		require.EqualValues(t, 2, testCluster.Network.DialCount.Load())
	})
}

func TestCallOnAnAdoptedConnectionNeedsItsPermissionAndEndsWithTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		restricted := protocol.NewNodeMethod[string, string]("ForDirectories", protocol.AllowDirectories)
		testCluster := rpctest.NewMemoryCluster(t)
		acceptor, dialler := startNode(testCluster, cluster.SiteA), testCluster.StartNode(cluster.SiteA, getNewestVersion, func(server *rpc.Server) {
			registerSleep(server)
			rpc.Handle(server, restricted, func(context.Context, string) (string, error) { return "", nil })
		})
		synctest.Wait()
		callEcho(t, dialler, acceptor)
		synctest.Wait()
		_, err := rpc.Call(t.Context(), acceptor.Client, dialler.Endpoint, restricted, "")
		require.Equal(t, errcode.Denied, errcode.GetCode(err))
		require.EqualValues(t, 1, testCluster.Network.DialCount.Load())

		dialler.Stop()
		_, err = rpc.Call(t.Context(), acceptor.Client, dialler.Endpoint, sleepInStore, 0)
		require.Error(t, err)
		callEcho(t, dialler, acceptor)
	})
}

// startWrappedNode returns a node that claims address, and whose dialled connections are the results of wrap.
func startWrappedNode(t *testing.T, testCluster *rpctest.Cluster, listener net.Listener, address string, wrap func(net.Conn) net.Conn) rpctest.Node {
	options := testCluster.NewOptions(cluster.SiteA, cluster.NodeRole)
	if dial := options.Dial; wrap != nil {
		options.Dial = func(ctx context.Context, target rpc.DialTarget) (net.Conn, error) {
			conn, err := dial(ctx, target)
			return wrap(conn), err
		}
	}
	client := rpc.NewClient(options)
	t.Cleanup(client.Close)
	testCluster.ServeListener(listener, cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		server.GetClusterVersion = getNewestVersion
		server.ShareConnections(client, address, server.GetClusterVersion)
	})
	return rpctest.Node{Client: client}
}

func TestConnectionIsAdoptedOnlyFromTheClaimedHost(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	acceptor := startNode(testCluster, cluster.SiteA)
	for _, address := range []string{"127.0.0.2:1", "127.0.0.1:1"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		dialler := startWrappedNode(t, testCluster, listener, address, nil)
		waittest.WaitUntil(t, "the node serves", dialler.Client.IsSharing)
		callEcho(t, dialler, acceptor)
	}
	waittest.WaitUntil(t, "the second connection is adopted", func() bool { return acceptor.Client.IsConnected(cluster.Endpoint{Address: "127.0.0.1:1"}) })
	require.False(t, acceptor.Client.IsConnected(cluster.Endpoint{Address: "127.0.0.2:1"}))
}

// meteredConn counts the reads and writes that have moved bytes.
type meteredConn struct {
	mutedConn
	transferCount atomic.Int64
}

func (c *meteredConn) Read(destination []byte) (int, error) {
	defer c.transferCount.Add(1)
	return c.mutedConn.Read(destination)
}

func (c *meteredConn) Write(source []byte) (int, error) {
	c.transferCount.Add(1)
	return c.Conn.Write(source)
}

func TestConnectionBetweenNodesHasKeepalivesAndATimeoutOnlyDuringCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testCluster, conn := rpctest.NewMemoryCluster(t), &meteredConn{}
		callee, caller := startNode(testCluster, cluster.SiteA), startWrappedNode(t, testCluster, testCluster.Network.Listen("caller:1"), "caller:1", func(dialled net.Conn) net.Conn {
			if conn.Conn != nil {
				return dialled
			}
			conn.Conn = dialled
			return conn
		})
		sleep := func(duration, timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err := rpc.Call(ctx, caller.Client, callee.Endpoint, sleepInStore, duration)
			return err
		}
		for _, timeout := range []time.Duration{time.Hour, time.Second, time.Hour} {
			synctest.Wait()
			require.Equal(t, timeout == time.Hour, sleep(10*time.Minute, timeout) == nil)
			synctest.Wait()
			conn.transferCount.Store(0)
			time.Sleep(10 * time.Minute)
			require.Zero(t, conn.transferCount.Load())
		}
		require.EqualValues(t, 1, testCluster.Network.DialCount.Load())

		conn.isMuted.Store(true)
		start := time.Now()
		for sleep(0, time.Second) != nil {
			require.LessOrEqual(t, time.Since(start), 31*time.Second)
		}
		require.EqualValues(t, 2, testCluster.Network.DialCount.Load())
	})
}

func TestBothEndsSendLargeRepliesAtOnce(t *testing.T) {
	content := needletest.GenerateContent(1, 6<<20)
	method := protocol.NewNodeMethod[int, protocol.Empty]("ReadSuffix", protocol.AllowNodes)
	register := func(server *rpc.Server) {
		rpc.HandlePayload(server, method, func(_ context.Context, offset int) (protocol.Empty, buffer.Ref, error) {
			return protocol.Empty{}, buffer.Ref{Bytes: content[offset:]}, nil
		})
	}
	testCluster := rpctest.NewCluster(t)
	nodes := [2]rpctest.Node{testCluster.StartNode(cluster.SiteA, getNewestVersion, register), testCluster.StartNode(cluster.SiteA, getNewestVersion, register)}
	waittest.WaitUntil(t, "the node serves", nodes[0].Client.IsSharing)
	_, err := rpc.Call(t.Context(), nodes[0].Client, nodes[1].Endpoint, method, len(content))
	require.NoError(t, err)
	waittest.WaitUntil(t, "the connection is adopted", func() bool { return nodes[1].Client.IsConnected(nodes[0].Endpoint) })
	var calls sync.WaitGroup
	for index := range 24 {
		calls.Go(func() {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			if index%3 == 0 {
				time.AfterFunc(time.Duration(index)*time.Millisecond, cancel)
			}
			_, payload, err := rpc.CallPayload(ctx, nodes[index%2].Client, nodes[1-index%2].Endpoint, method, index)
			defer payload.Release()
			if err == nil || index%3 != 0 {
				assert.True(t, bytes.Equal(content[index:], payload.Bytes), "offset %d: %v", index, err)
			}
		})
	}
	calls.Wait()
}
