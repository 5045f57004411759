package rpc_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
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
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// These methods answer with their request, after that duration.
var (
	sleepInDirectory = protocol.NewDirectoryMethod[time.Duration, time.Duration]("SleepInDirectory", protocol.AllowAll)
	sleepInStore     = protocol.NewNodeMethod[time.Duration, time.Duration]("SleepInStore", protocol.AllowAll|protocol.BulkData)
)

func registerSleep(server *rpc.Server) {
	for _, method := range []protocol.Method[time.Duration, time.Duration]{sleepInDirectory, sleepInStore} {
		rpc.Handle(server, method, func(ctx context.Context, duration time.Duration) (time.Duration, error) {
			wakeup.Sleep(ctx, duration)
			return duration, nil
		})
	}
}

// Each case is named after the journal entry of a collapse in which handshakes kept a slow peer slow.
func TestSlowPeerGetsFewHandshakes(t *testing.T) {
	for name, test := range map[string]struct {
		method                       protocol.Method[time.Duration, time.Duration]
		callerSite                   cluster.Site
		callerRole                   cluster.Role
		callCount, maxHandshakeCount int64
		interval, latency, timeout   time.Duration
	}{
		"handshake-storm":   {sleepInDirectory, cluster.SiteA, cluster.NodeRole, 100, 1, 200 * time.Millisecond, 15 * time.Second, 2 * time.Second},
		"allocation-storm":  {sleepInDirectory, cluster.SiteB, cluster.DirectoryRole, 1000, 1, 0, 2 * time.Second, 1500 * time.Millisecond},
		"stall-collapse":    {sleepInStore, cluster.SiteA, cluster.NodeRole, 300, 1, time.Millisecond, 300 * time.Millisecond, 301 * time.Millisecond},
		"admission-control": {sleepInStore, cluster.SiteA, cluster.NodeRole, 3000, 1, 10 * time.Millisecond, 3 * time.Second, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				testCluster := rpctest.NewMemoryCluster(t)
				endpoint, _ := testCluster.StartServer(cluster.SiteA, test.method.Server, registerSleep)
				client := testCluster.NewClient(test.callerSite, test.callerRole)
				var calls sync.WaitGroup
				for range test.callCount {
					calls.Go(func() {
						ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
						defer cancel()
						start := time.Now()
						_, err := rpc.Call(ctx, client, endpoint, test.method, test.latency)
						assert.Equal(t, test.latency < test.timeout, err == nil, "%v", err)
						assert.Equal(t, min(test.latency, test.timeout), time.Since(start), "no call waits for another")
					})
					time.Sleep(test.interval)
				}
				calls.Wait()
				reply, err := rpc.Call(t.Context(), client, endpoint, test.method, 1)
				require.NoError(t, err)
				require.EqualValues(t, 1, reply)
				require.LessOrEqual(t, testCluster.Network.DialCount.Load(), test.maxHandshakeCount)
			})
		})
	}
}

func TestCallsThatAreCancelledAtAnyPointKeepTheirConnections(t *testing.T) {
	content := needletest.GenerateContent(1, 2<<20)
	method := protocol.NewNodeMethod[int, protocol.Empty]("ReadSuffix", protocol.AllowNodes|protocol.BulkData)
	for _, isPlaintext := range []bool{false, true} {
		testCluster := rpctest.NewMemoryCluster(t)
		testCluster.PlaintextSiteData = isPlaintext
		var cancelCall atomic.Pointer[context.CancelFunc]
		endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
			rpc.HandlePayload(server, method, func(_ context.Context, offset int) (protocol.Empty, buffer.Ref, error) {
				if offset%2 == 0 {
					time.AfterFunc(rand.N(time.Millisecond), *cancelCall.Load())
				}
				return protocol.Empty{}, buffer.Ref{Bytes: content[offset:]}, nil
			})
		})
		client := testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
		for offset := range 200 {
			ctx, cancel := context.WithCancel(t.Context())
			cancelCall.Store(&cancel)
			_, payload, err := rpc.CallPayload(ctx, client, endpoint, method, offset)
			if err == nil || offset%2 == 1 {
				require.True(t, bytes.Equal(content[offset:], payload.Bytes), "offset %d: %v", offset, err)
			}
			payload.Release()
			cancel()
		}
		require.Equal(t, testCluster.Network.DialCount.Load(), testCluster.Network.OpenCount.Load())
	}
}

func startStores(testCluster *rpctest.Cluster, count int, register func(*rpc.Server)) (endpoints []cluster.Endpoint) {
	for range count {
		endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, register)
		endpoints = append(endpoints, endpoint)
	}
	return endpoints
}

// The rate is a tenth of a gateway's peak.
func TestFewReadsFromThreeThousandPeersNeedAHandshake(t *testing.T) {
	const peerCount, readCount, interval = 3000, 20_000, time.Second / 23
	var limit syscall.Rlimit
	if require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)); limit.Cur < 4*peerCount {
		t.Skipf("RLIMIT_NOFILE is %d, and idle connections get a quarter of it", limit.Cur)
	}
	synctest.Test(t, func(t *testing.T) {
		testCluster := rpctest.NewMemoryCluster(t)
		endpoints, client := startStores(testCluster, peerCount, registerEcho), startNode(testCluster, cluster.SiteA).Client
		synctest.Wait()
		for index := range peerCount + readCount {
			if index >= peerCount {
				index = rand.IntN(peerCount)
			}
			_, err := rpc.Call(t.Context(), client, endpoints[index], echoBulk, "")
			require.NoError(t, err)
			time.Sleep(interval)
		}
		require.Less(t, testCluster.Network.DialCount.Load(), int64(peerCount+readCount/100))
		time.Sleep(2 * time.Hour)
		require.Zero(t, testCluster.Network.OpenCount.Load())
	})
}

func TestIdleLimitEvictsTheLeastRecentlyUsedConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testCluster := rpctest.NewMemoryCluster(t)
		endpoints, client := startStores(testCluster, 50, registerEcho), testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
		client.LimitIdleMemory(512 << 10)
		for _, cold := range endpoints {
			for _, endpoint := range []cluster.Endpoint{cold, endpoints[0]} {
				_, err := rpc.Call(t.Context(), client, endpoint, echoBulk, "")
				require.NoError(t, err)
				time.Sleep(time.Second)
			}
		}
		require.EqualValues(t, len(endpoints), testCluster.Network.DialCount.Load())
		require.LessOrEqual(t, testCluster.Network.OpenCount.Load(), int64(8))
		require.True(t, client.IsConnected(endpoints[0]))
		require.False(t, client.IsConnected(endpoints[1]))
	})
}

func TestMultiplexedConnectionOutlastsALongCallAndClosesWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testCluster := rpctest.NewMemoryCluster(t)
		endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.DirectoryRole, registerSleep)
		_, err := rpc.Call(t.Context(), testCluster.NewClient(cluster.SiteA, cluster.NodeRole), endpoint, sleepInDirectory, time.Hour)
		require.NoError(t, err)
		require.EqualValues(t, 1, testCluster.Network.DialCount.Load())
		time.Sleep(2 * time.Minute)
		require.Zero(t, testCluster.Network.OpenCount.Load())
	})
}

func TestPingStreamWorksInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testCluster := rpctest.NewMemoryCluster(t)
		endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
			rpc.Handle(server, protocol.Ping, func(context.Context, protocol.Empty) (protocol.Empty, error) { return protocol.Empty{}, nil })
		})
		stream, err := rpc.OpenPingStream(t.Context(), testCluster.NewClient(cluster.SiteB, cluster.NodeRole), endpoint)
		require.NoError(t, err)
		defer stream.Close()
		require.NoError(t, stream.SendPing())
		synctest.Wait()
		for _, expected := range []bool{true, false} {
			hasReply, err := stream.PollReply()
			require.NoError(t, err)
			require.Equal(t, expected, hasReply)
		}
	})
}

func TestPanicEndsOnlyItsCall(t *testing.T) {
	testCluster := rpctest.NewMemoryCluster(t)
	streamMethod := protocol.NewNodeMethod[protocol.Empty, protocol.Empty]("PanicInStream", protocol.AllowAll)
	methods := []protocol.Method[string, string]{echoControl, echoBulk}
	endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		for _, method := range methods {
			rpc.Handle(server, method, func(context.Context, string) (string, error) { panic(errcode.ErrDeleted) })
		}
		rpc.HandleStream(server, streamMethod, func(context.Context, protocol.Empty) (func(*rpc.Stream), error) {
			return func(*rpc.Stream) { panic("seeded") }, nil
		})
	})
	client := testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
	stream, err := rpc.OpenStream(t.Context(), client, endpoint, streamMethod, protocol.Empty{})
	require.NoError(t, err)
	defer stream.Close()
	_, err = stream.Read(make([]byte, 1))
	require.Error(t, err)
	for _, method := range slices.Repeat(methods, 2) {
		_, err := rpc.Call(t.Context(), client, endpoint, method, "")
		require.ErrorContains(t, err, "panic in rpc "+method.Name)
		require.Equal(t, errcode.Unavailable, errcode.GetCode(err))
	}
	require.EqualValues(t, 2, testCluster.Network.DialCount.Load())
}

func TestStalledHandshakesDoNotBlockOthers(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, registerEcho)
	for range 2 * runtime.GOMAXPROCS(0) {
		conn, err := net.Dial("tcp", endpoint.Address)
		require.NoError(t, err)
		defer conn.Close()
		_, err = conn.Write([]byte{22, 3, 1}) // part of a handshake record's header
		require.NoError(t, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second) // before the stalled handshakes time out
	defer cancel()
	_, err := rpc.Call(ctx, testCluster.NewClient(cluster.SiteA, cluster.NodeRole), endpoint, echoControl, "text")
	require.NoError(t, err)
}
