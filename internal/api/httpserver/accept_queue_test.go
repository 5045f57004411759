package httpserver

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/sys/socket"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestLongAcceptQueueDropsClosedConnectionsUnread(t *testing.T) {
	const excessCount = 200
	socketListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	sendRequest := func() *net.TCPConn {
		conn, err := net.Dial("tcp", socketListener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n")
		require.NoError(t, err)
		return conn.(*net.TCPConn)
	}
	waiting := []*net.TCPConn{sendRequest()}
	for range excessCount {
		require.NoError(t, sendRequest().Close())
	}
	for range longAcceptQueueLength {
		halfClosed := sendRequest()
		require.NoError(t, halfClosed.CloseWrite())
		waiting = append(waiting, halfClosed)
	}
	waittest.WaitUntil(t, "all connections are queued", func() bool { return socket.CountQueuedConnections(socketListener) == len(waiting)+excessCount })

	var requestCount atomic.Int32
	serveListener(t, socketListener, func(options *Options) {
		options.MaxConnections, options.Handle = 1000, func(*fasthttp.RequestCtx) { requestCount.Add(1) }
	})
	for _, conn := range waiting {
		response, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.Contains(t, string(response), " 200 ")
	}
	require.EqualValues(t, len(waiting), requestCount.Load())
}
