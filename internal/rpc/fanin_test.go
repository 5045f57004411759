package rpc_test

import (
	"context"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/rpc/rpctest"
)

type countingListener struct {
	net.Listener
	acceptedCount atomic.Int32
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.acceptedCount.Add(1)
	return conn, err
}

func TestAbandonedDirectoryCallsKeepTheirConnections(t *testing.T) {
	const callCount = 50
	testCluster := rpctest.NewCluster(t)
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := &countingListener{Listener: inner}
	cancels, abandoned := make(chan context.CancelFunc, 1), make(chan struct{})
	testCluster.ServeListener(listener, cluster.SiteA, identity.Directory, func(server *rpc.Server) {
		rpc.Handle(server, askLeader, func(context.Context, rpc.Empty) (int, error) {
			(<-cancels)()
			<-abandoned
			return 0, nil
		})
	})
	client, endpoint := testCluster.NewClient(cluster.SiteA, identity.Node), cluster.Endpoint{Address: inner.Addr().String()}
	for range callCount {
		ctx, cancel := context.WithCancel(t.Context())
		cancels <- cancel
		_, err := askLeader.Call(ctx, client, endpoint, rpc.Empty{})
		require.ErrorIs(t, err, context.Canceled)
		abandoned <- struct{}{}
	}
	// A call dials only while every connection awaits a reply.
	require.Less(t, listener.acceptedCount.Load(), int32(callCount/2))
}

func TestStalledHandshakesDoNotBlockOthers(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	endpoint, _ := testCluster.StartServer(cluster.SiteA, identity.Node, registerEcho)
	for range 2 * runtime.GOMAXPROCS(0) {
		conn, err := net.Dial("tcp", endpoint.Address)
		require.NoError(t, err)
		defer conn.Close()
		_, err = conn.Write([]byte{22, 3, 1}) // part of a handshake record's header
		require.NoError(t, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second) // before the stalled handshakes time out
	defer cancel()
	_, err := echoControl.Call(ctx, testCluster.NewClient(cluster.SiteA, identity.Node), endpoint, "text")
	require.NoError(t, err)
}

// singleListener completes only the first handshake, like a peer whose CPU is saturated.
type singleListener struct {
	net.Listener
	secondDial, closed chan struct{}
	hasAccepted        bool
}

func (l *singleListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil && l.hasAccepted {
		close(l.secondDial)
		<-l.closed
	}
	l.hasAccepted = true
	return conn, err
}

func TestCallsThatAwaitADialTurnTakeAFreedConnection(t *testing.T) {
	const waiterCount = 10
	testCluster := rpctest.NewCluster(t)
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := &singleListener{Listener: inner, secondDial: make(chan struct{}), closed: make(chan struct{})}
	defer close(listener.closed)
	released := make(chan struct{})
	testCluster.ServeListener(listener, cluster.SiteA, identity.Node, func(server *rpc.Server) {
		rpc.Handle(server, rpc.Ping, func(context.Context, rpc.Empty) (rpc.Empty, error) {
			<-released
			return rpc.Empty{}, nil
		})
	})
	client, endpoint := testCluster.NewClient(cluster.SiteA, identity.Node), cluster.Endpoint{Address: inner.Addr().String()}
	errs := make(chan error, waiterCount+2)
	for range cap(errs) {
		go func() {
			_, err := rpc.Ping.Call(t.Context(), client, endpoint, rpc.Empty{})
			errs <- err
		}()
	}
	<-listener.secondDial
	close(released)
	// The second handshake times out before ten dial turns have.
	for range waiterCount {
		require.NoError(t, <-errs)
	}
}
