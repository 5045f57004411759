package httpserver

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

// delayedListener keeps connections in the kernel's accept queue until it is closed, or for 10 s.
type delayedListener struct {
	*net.TCPListener
	ctx    context.Context
	cancel context.CancelFunc
}

func (l delayedListener) Accept() (net.Conn, error) {
	wakeup.Sleep(l.ctx, 10*time.Second)
	return l.TCPListener.Accept()
}

func (l delayedListener) Close() error {
	defer l.cancel()
	return l.TCPListener.Close()
}

func TestStoppingServerAnswersItsAcceptQueue(t *testing.T) {
	socketListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	delayed := delayedListener{TCPListener: socketListener.(*net.TCPListener)}
	delayed.ctx, delayed.cancel = context.WithCancel(t.Context())
	client := dialServer(t, socketListener.Addr().String()).sendText(formatRequest("/"))
	ctx, stop := context.WithCancel(t.Context())
	stop()
	require.NoError(t, Serve(ctx, delayed, Options{
		Handle: func(*fasthttp.RequestCtx) {}, IsHealthCheck: func([]byte) bool { return false },
		MaxConnections: 10, HeaderTimeout: time.Minute, ShutdownTimeout: time.Minute,
		Pace: Pace{StallTimeout: time.Minute, MinBytesPerSecond: 1}, Logger: discardLogger,
	}))
	statusLine, _ := client.reader.ReadString('\n')
	require.Contains(t, statusLine, " 200 ")
}
