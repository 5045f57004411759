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
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/needle/needletest"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/rpc/rpctest"
)

var (
	echoControl = rpc.NewNodeMethod[string, string]("EchoControl", rpc.AllowAll)
	echoBulk    = rpc.NewNodeMethod[string, string]("EchoBulk", rpc.AllowNodes|rpc.BulkData)
	askLeader   = rpc.NewDirectoryMethod[rpc.Empty, int]("AskLeader", rpc.AllowAll|rpc.LeaderOnly)
)

func registerEcho(server *rpc.Server) {
	echo := func(_ context.Context, text string) (string, error) { return text, nil }
	rpc.Handle(server, echoControl, echo)
	rpc.Handle(server, echoBulk, echo)
}

func TestPayloadsOfEverySizeArriveIntact(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	testCluster.PlaintextSiteData = true
	method := rpc.NewNodeMethod[int, rpc.Empty]("Generate", rpc.AllowNodes|rpc.BulkData)
	endpoint, _ := testCluster.StartServer(cluster.SiteA, identity.Node, func(server *rpc.Server) {
		rpc.HandlePayload(server, method, func(_ context.Context, length int) (rpc.Empty, buffer.Ref, error) {
			return rpc.Empty{}, buffer.Ref{Bytes: needletest.GenerateContent(1, length)}, nil
		})
	})
	for _, site := range []cluster.Site{cluster.SiteA, cluster.SiteB} {
		client := testCluster.NewClient(site, identity.Node)
		for _, length := range []int{1, 511, 16 << 10, 256<<10 + 1, 17 << 20} {
			_, payload, err := method.CallPayload(t.Context(), client, endpoint, length)
			require.NoError(t, err)
			require.Equal(t, string(needletest.GenerateContent(1, length)), string(payload.Bytes))
			payload.Release()
		}
	}
}

func TestErrorCodeSurvivesTheTransport(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	endpoint, _ := testCluster.StartServer(cluster.SiteA, identity.Node, func(server *rpc.Server) {
		rpc.Handle(server, echoControl, func(_ context.Context, text string) (string, error) {
			if text == "deleted" {
				return "", rpc.ErrDeleted
			}
			return "", errors.New(text)
		})
	})
	client := testCluster.NewClient(cluster.SiteA, identity.Node)
	_, err := echoControl.Call(t.Context(), client, endpoint, "deleted")
	require.ErrorIs(t, err, rpc.ErrDeleted)
	_, err = echoControl.Call(t.Context(), client, endpoint, "disk failed")
	require.ErrorContains(t, err, "disk failed")
	require.Equal(t, rpc.CodeUnavailable, rpc.GetCode(err))
}

func TestOversizeMessageFailsWithItsSizeAndKeepsTheConnection(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	oversize := strings.Repeat("x", rpc.MaxMessageBytes)
	var callCount atomic.Int32
	endpoint, _ := testCluster.StartServer(cluster.SiteA, identity.Node, func(server *rpc.Server) {
		rpc.Handle(server, echoControl, func(_ context.Context, text string) (string, error) {
			if text == "oversize" {
				callCount.Add(1)
				return oversize, nil
			}
			return text, nil
		})
	})
	endpoint.Address, _ = recordFirstConnection(t, endpoint.Address)
	client := testCluster.NewClient(cluster.SiteA, identity.Node)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second) // the proxy serves no second connection
	defer cancel()
	for _, request := range []string{"oversize", oversize} {
		_, err := echoControl.Call(ctx, client, endpoint, request)
		require.ErrorContains(t, err, "message of 67108869 bytes")
		require.Equal(t, rpc.CodeInvalid, rpc.GetCode(err))
		_, err = echoControl.Call(ctx, client, endpoint, "small")
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, callCount.Load())
}

func TestCallerNeedsThePermittedRoleSiteAndCluster(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	method := rpc.NewNodeMethod[rpc.Empty, rpc.Empty]("Restricted", rpc.AllowLocalDirectory)
	var callCount atomic.Int32
	endpoint, _ := testCluster.StartServer(cluster.SiteA, identity.Node, func(server *rpc.Server) {
		rpc.Handle(server, method, func(context.Context, rpc.Empty) (rpc.Empty, error) {
			callCount.Add(1)
			return rpc.Empty{}, nil
		})
	})
	call := func(client *rpc.Client) error {
		_, err := method.Call(t.Context(), client, endpoint, rpc.Empty{})
		return err
	}
	require.Equal(t, rpc.CodeDenied, rpc.GetCode(call(testCluster.NewClient(cluster.SiteA, identity.Node))))
	require.Equal(t, rpc.CodeDenied, rpc.GetCode(call(testCluster.NewClient(cluster.SiteB, identity.Directory))))
	require.ErrorContains(t, call(rpctest.NewCluster(t).NewClient(cluster.SiteA, identity.Directory)), "certificate")
	require.Zero(t, callCount.Load())
	require.NoError(t, call(testCluster.NewClient(cluster.SiteA, identity.Directory)))
}

func TestNodeCannotPoseAsDirectory(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	endpoint, _ := testCluster.StartServer(cluster.SiteA, identity.Node, func(server *rpc.Server) {
		rpc.Handle(server, askLeader, func(context.Context, rpc.Empty) (int, error) { return 1, nil })
	})
	_, err := askLeader.Call(t.Context(), testCluster.NewClient(cluster.SiteA, identity.Node), endpoint, rpc.Empty{})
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
		method     rpc.Method[string, string]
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
			options := testCluster.NewOptions(cluster.SiteA, identity.Node)
			options.PlaintextSiteData = !test.isServerDefault
			server := rpc.NewServer(options, slog.New(slog.DiscardHandler))
			registerEcho(server)
			go server.Serve(t.Context(), listener)

			proxyAddress, sent := recordFirstConnection(t, listener.Addr().String())
			testCluster.PlaintextSiteData = !test.isClientDefault
			client := testCluster.NewClient(test.callerSite, identity.Node)
			_, err = test.method.Call(t.Context(), client, cluster.Endpoint{Address: proxyAddress}, "secret marker")
			require.NoError(t, err)
			client.Close()
			require.Equal(t, test.isPlaintext, strings.Contains(<-sent, "secret marker"))
		})
	}
}

func TestCallSurvivesARestartOfThePeer(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	endpoint, stop := testCluster.StartServer(cluster.SiteA, identity.Node, registerEcho)
	client := testCluster.NewClient(cluster.SiteA, identity.Node)
	_, err := echoBulk.Call(t.Context(), client, endpoint, "before")
	require.NoError(t, err)
	stop()
	listener, err := net.Listen("tcp", endpoint.Address)
	require.NoError(t, err)
	testCluster.ServeListener(listener, cluster.SiteA, identity.Node, registerEcho)
	reply, err := echoBulk.Call(t.Context(), client, endpoint, "after")
	require.NoError(t, err)
	require.Equal(t, "after", reply)
}

func TestCancellationReachesTheHandler(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	handlerEnded := make(chan struct{})
	endpoint, _ := testCluster.StartServer(cluster.SiteA, identity.Node, func(server *rpc.Server) {
		rpc.Handle(server, echoControl, func(handlerCtx context.Context, _ string) (string, error) {
			cancel()
			<-handlerCtx.Done()
			close(handlerEnded)
			return "", nil
		})
	})
	_, err := echoControl.Call(ctx, testCluster.NewClient(cluster.SiteA, identity.Node), endpoint, "")
	require.ErrorIs(t, err, context.Canceled)
	<-handlerEnded
}

func TestStreamCarriesBytesBothWays(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	method := rpc.NewNodeMethod[int64, rpc.Empty]("Reflect", rpc.AllowNodes)
	endpoint, _ := testCluster.StartServer(cluster.SiteA, identity.Node, func(server *rpc.Server) {
		rpc.HandleStream(server, method, func(_ context.Context, length int64) (func(*rpc.Stream), error) {
			return func(stream *rpc.Stream) { _, _ = io.CopyN(stream, stream, length) }, nil
		})
	})
	sent := needletest.GenerateContent(2, 3<<20)
	stream, err := method.OpenStream(t.Context(), testCluster.NewClient(cluster.SiteB, identity.Node), endpoint, int64(len(sent)))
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
		endpoint, stop := testCluster.StartServer(cluster.SiteA, identity.Directory, func(server *rpc.Server) {
			rpc.Handle(server, askLeader, func(ctx context.Context, _ rpc.Empty) (int, error) {
				if member == 0 {
					<-ctx.Done()
				}
				if member != leader.Load() {
					followerCalls.Add(1)
					return 0, rpc.ErrNotLeader
				}
				return int(member), nil
			})
		})
		if member == 1 {
			stop()
		}
		addresses = append(addresses, endpoint.Address)
	}
	directory := rpc.NewDirectoryClient(testCluster.NewClient(cluster.SiteA, identity.Node), cluster.SiteA, addresses)
	for _, expected := range []int{4, 3, 2} {
		leader.Store(int32(expected))
		actual, err := askLeader.CallDirectory(t.Context(), directory, rpc.Empty{})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}

	leader.Store(-1)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := askLeader.CallDirectory(ctx, directory, rpc.Empty{})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Less(t, followerCalls.Load(), int32(100), "refused calls must back off")
}

func TestCallReplacesAMultiplexedConnectionThatLosesEveryPacket(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	endpoint, _ := testCluster.StartServer(cluster.SiteA, identity.Node, registerEcho)
	options, dialled := testCluster.NewOptions(cluster.SiteA, identity.Node), make(chan net.Conn, 2)
	options.Dial = func(ctx context.Context, target rpc.DialTarget) (net.Conn, error) {
		conn, err := rpc.DialTCP(ctx, target)
		dialled <- conn
		return conn, err
	}
	client := rpc.NewClient(options)
	defer client.Close()
	_, err := echoControl.Call(t.Context(), client, endpoint, "before")
	require.NoError(t, err)

	raw, err := (<-dialled).(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second) // before a ping times out
	defer cancel()
	_, err = echoControl.Call(ctx, client, endpoint, "after")
	require.NoError(t, err)
}
