package rpc_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

var (
	echoControl = protocol.NewNodeMethod[string, string]("EchoControl", protocol.AllowAll)
	echoBulk    = protocol.NewNodeMethod[string, string]("EchoBulk", protocol.AllowNodes|protocol.BulkData)
	askLeader   = protocol.NewDirectoryMethod[protocol.Empty, int]("AskLeader", protocol.AllowAll|protocol.LeaderOnly)
)

func registerEcho(server *rpc.Server) {
	echo := func(_ context.Context, text string) (string, error) { return text, nil }
	rpc.Handle(server, echoControl, echo)
	rpc.Handle(server, echoBulk, echo)
}

func TestPayloadsOfEverySizeArriveIntact(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	testCluster.PlaintextSiteData = true
	method := protocol.NewNodeMethod[int, protocol.Empty]("Generate", protocol.AllowNodes|protocol.BulkData)
	endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.HandlePayload(server, method, func(_ context.Context, length int) (protocol.Empty, buffer.Ref, error) {
			return protocol.Empty{}, buffer.Ref{Bytes: needletest.GenerateContent(1, length)}, nil
		})
	})
	for _, site := range []cluster.Site{cluster.SiteA, cluster.SiteB} {
		client := testCluster.NewClient(site, cluster.NodeRole)
		for _, length := range []int{1, 511, 16 << 10, 256<<10 + 1, 17 << 20} {
			_, payload, err := rpc.CallPayload(t.Context(), client, endpoint, method, length)
			require.NoError(t, err)
			require.Equal(t, string(needletest.GenerateContent(1, length)), string(payload.Bytes))
			payload.Release()
		}
	}
}

func TestErrorCodeSurvivesTheTransport(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.Handle(server, echoControl, func(_ context.Context, text string) (string, error) {
			if text == "deleted" {
				return "", errcode.ErrDeleted
			}
			return "", errors.New(text)
		})
	})
	client := testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
	_, err := rpc.Call(t.Context(), client, endpoint, echoControl, "deleted")
	require.ErrorIs(t, err, errcode.ErrDeleted)
	_, err = rpc.Call(t.Context(), client, endpoint, echoControl, "disk failed")
	require.ErrorContains(t, err, "disk failed")
	require.Equal(t, errcode.Unavailable, errcode.GetCode(err))
}

func TestOversizeMessageFailsWithItsSizeAndKeepsTheConnection(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	oversize := strings.Repeat("x", rpc.MaxMessageBytes)
	var callCount atomic.Int32
	endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.Handle(server, echoControl, func(_ context.Context, text string) (string, error) {
			if text == "oversize" {
				callCount.Add(1)
				return oversize, nil
			}
			return text, nil
		})
	})
	endpoint.Address, _ = recordFirstConnection(t, endpoint.Address)
	client := testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second) // the proxy serves no second connection
	defer cancel()
	for _, request := range []string{"oversize", oversize} {
		_, err := rpc.Call(ctx, client, endpoint, echoControl, request)
		require.ErrorContains(t, err, "message of 67108869 bytes")
		require.Equal(t, errcode.Invalid, errcode.GetCode(err))
		_, err = rpc.Call(ctx, client, endpoint, echoControl, "small")
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, callCount.Load())
}

func TestCallerNeedsThePermittedRoleSiteAndCluster(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	method := protocol.NewNodeMethod[protocol.Empty, protocol.Empty]("Restricted", protocol.AllowLocalDirectory)
	var callCount atomic.Int32
	endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.Handle(server, method, func(context.Context, protocol.Empty) (protocol.Empty, error) {
			callCount.Add(1)
			return protocol.Empty{}, nil
		})
	})
	call := func(client *rpc.Client) error {
		_, err := rpc.Call(t.Context(), client, endpoint, method, protocol.Empty{})
		return err
	}
	require.Equal(t, errcode.Denied, errcode.GetCode(call(testCluster.NewClient(cluster.SiteA, cluster.NodeRole))))
	require.Equal(t, errcode.Denied, errcode.GetCode(call(testCluster.NewClient(cluster.SiteB, cluster.DirectoryRole))))
	require.ErrorContains(t, call(rpctest.NewCluster(t).NewClient(cluster.SiteA, cluster.DirectoryRole)), "certificate")
	require.Zero(t, callCount.Load())
	require.NoError(t, call(testCluster.NewClient(cluster.SiteA, cluster.DirectoryRole)))
}

func TestDirectoryCallFollowsEachLeaderHintOnce(t *testing.T) {
	for name, test := range map[string]struct {
		// hints are indexed by member. The last member leads.
		hints, expectedCalls []int
	}{
		"current": {hints: []int{3, 3, 3}, expectedCalls: []int{0, 3}},
		"cyclic":  {hints: []int{1, 0, 0}, expectedCalls: []int{0, 1, 0, 1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				testCluster, addresses, calls := rpctest.NewMemoryCluster(t), make([]string, 4), make(chan int, 100)
				for index := range addresses {
					endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
						rpc.Handle(server, askLeader, func(context.Context, protocol.Empty) (int, error) {
							if calls <- index; index < len(test.hints) {
								return 0, errcode.NewLeaderHint(addresses[test.hints[index]])
							}
							return index, nil
						})
					})
					addresses[index] = endpoint.Address
				}
				directory := rpc.NewDirectoryClient(testCluster.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, addresses)
				directory.PreferLeader(addresses[0])
				_, err := rpc.CallDirectory(t.Context(), directory, askLeader, protocol.Empty{})
				require.NoError(t, err)
				var actualCalls []int
				for len(calls) > 0 {
					actualCalls = append(actualCalls, <-calls)
				}
				require.Equal(t, test.expectedCalls, actualCalls)
			})
		})
	}
}

func TestNodeCannotPoseAsDirectory(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.Handle(server, askLeader, func(context.Context, protocol.Empty) (int, error) { return 1, nil })
	})
	_, err := rpc.Call(t.Context(), testCluster.NewClient(cluster.SiteA, cluster.NodeRole), endpoint, askLeader, protocol.Empty{})
	require.ErrorContains(t, err, "certificate is valid for node.a.")
}

// recordFirstConnection proxies one connection to address, and returns what the client sent once it has closed.
func recordFirstConnection(t *testing.T, address string) (proxyAddress string, sent <-chan string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, err := net.Dial("tcp", address)
	require.NoError(t, err)
	recorded := make(chan string, 1)
	go func() {
		defer listener.Close()
		defer server.Close()
		var received strings.Builder
		if client, err := listener.Accept(); assert.NoError(t, err) {
			go func() { _, _ = io.Copy(client, server) }()
			_, _ = io.Copy(io.MultiWriter(&received, server), client)
		}
		recorded <- received.String()
	}()
	return listener.Addr().String(), recorded
}

func TestOnlyBulkDataWithinASiteCanBePlaintext(t *testing.T) {
	for name, test := range map[string]struct {
		method     protocol.Method[string, string]
		callerSite cluster.Site
		// These ends keep the default options.
		isServerDefault, isClientDefault bool
		isPlaintext                      bool
	}{
		"bulk in site":     {method: echoBulk, isPlaintext: true},
		"bulk across link": {method: echoBulk, callerSite: cluster.SiteB},
		"control in site":  {method: echoControl},
		"default server":   {method: echoBulk, isServerDefault: true},
		"default client":   {method: echoBulk, isClientDefault: true},
	} {
		t.Run(name, func(t *testing.T) {
			testCluster := rpctest.NewCluster(t)
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			options := testCluster.NewOptions(cluster.SiteA, cluster.NodeRole)
			options.PlaintextSiteData = !test.isServerDefault
			server := rpc.NewServer(options, slog.New(slog.DiscardHandler))
			registerEcho(server)
			go server.Serve(t.Context(), listener)

			proxyAddress, sent := recordFirstConnection(t, listener.Addr().String())
			testCluster.PlaintextSiteData = !test.isClientDefault
			client := testCluster.NewClient(test.callerSite, cluster.NodeRole)
			stream, err := rpc.OpenStream(t.Context(), client, cluster.Endpoint{Address: proxyAddress}, test.method, "secret marker")
			require.NoError(t, err)
			require.NoError(t, stream.Close())
			require.Equal(t, test.isPlaintext, strings.Contains(<-sent, "secret marker"))

			proxyAddress, sent = recordFirstConnection(t, listener.Addr().String())
			_, err = rpc.Call(t.Context(), client, cluster.Endpoint{Address: proxyAddress}, test.method, "secret marker")
			require.NoError(t, err)
			client.Close()
			require.NotContains(t, <-sent, "secret marker", "the multiplexed connection also carries control calls")
		})
	}
}

func TestCallSurvivesARestartOfThePeer(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	endpoint, stop := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, registerEcho)
	client := testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
	_, err := rpc.Call(t.Context(), client, endpoint, echoBulk, "before")
	require.NoError(t, err)
	stop()
	var listener net.Listener
	waittest.WaitUntil(t, "the previous listener is closed", func() bool {
		listener, err = net.Listen("tcp", endpoint.Address)
		return err == nil
	})
	testCluster.ServeListener(listener, cluster.SiteA, cluster.NodeRole, registerEcho)
	reply, err := rpc.Call(t.Context(), client, endpoint, echoBulk, "after")
	require.NoError(t, err)
	require.Equal(t, "after", reply)
}

func TestCancellationReachesTheHandler(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	handlerEnded := make(chan struct{})
	endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.Handle(server, echoControl, func(handlerCtx context.Context, _ string) (string, error) {
			cancel()
			<-handlerCtx.Done()
			close(handlerEnded)
			return "", nil
		})
	})
	_, err := rpc.Call(ctx, testCluster.NewClient(cluster.SiteA, cluster.NodeRole), endpoint, echoControl, "")
	require.ErrorIs(t, err, context.Canceled)
	<-handlerEnded
}

func TestStreamCarriesBytesBothWays(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	method := protocol.NewNodeMethod[int64, protocol.Empty]("Reflect", protocol.AllowNodes)
	endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.HandleStream(server, method, func(_ context.Context, length int64) (func(*rpc.Stream), error) {
			return func(stream *rpc.Stream) { _, _ = io.CopyN(stream, stream, length) }, nil
		})
	})
	sent := needletest.GenerateContent(2, 3<<20)
	stream, err := rpc.OpenStream(t.Context(), testCluster.NewClient(cluster.SiteB, cluster.NodeRole), endpoint, method, int64(len(sent)))
	require.NoError(t, err)
	defer stream.Close()
	go func() { assert.NoError(t, stream.WriteBuffers(sent[:5], sent[5:])) }()
	received, err := io.ReadAll(stream)
	require.NoError(t, err)
	require.Equal(t, string(sent), string(received))
}

func TestDirectoryClientFindsTheLeaderPastStalledAndDeadMembers(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	var leader, followerCalls atomic.Int32
	var addresses []string
	for member := range int32(5) {
		endpoint, stop := testCluster.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
			rpc.Handle(server, askLeader, func(ctx context.Context, _ protocol.Empty) (int, error) {
				if member == 0 {
					<-ctx.Done()
				}
				if member != leader.Load() {
					followerCalls.Add(1)
					return 0, errcode.ErrNotLeader
				}
				return int(member), nil
			})
		})
		if member == 1 {
			stop()
		}
		addresses = append(addresses, endpoint.Address)
	}
	directory := rpc.NewDirectoryClient(testCluster.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, addresses)
	for _, expected := range []int{4, 3, 2} {
		leader.Store(int32(expected))
		actual, err := rpc.CallDirectory(t.Context(), directory, askLeader, protocol.Empty{})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}

	leader.Store(-1)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := rpc.CallDirectory(ctx, directory, askLeader, protocol.Empty{})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Less(t, followerCalls.Load(), int32(100), "refused calls must back off")
}

func TestCallReplacesAMultiplexedConnectionThatLosesEveryPacket(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, registerEcho)
	options, dialled := testCluster.NewOptions(cluster.SiteA, cluster.NodeRole), make(chan net.Conn, 2)
	options.Dial = func(ctx context.Context, target rpc.DialTarget) (net.Conn, error) {
		conn, err := rpc.DialTCP(ctx, target)
		dialled <- conn
		return conn, err
	}
	client := rpc.NewClient(options)
	defer client.Close()
	_, err := rpc.Call(t.Context(), client, endpoint, echoControl, "before")
	require.NoError(t, err)

	raw, err := (<-dialled).(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second) // before a ping times out
	defer cancel()
	_, err = rpc.Call(ctx, client, endpoint, echoControl, "after")
	require.NoError(t, err)
}
