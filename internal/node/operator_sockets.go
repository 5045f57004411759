package node

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/sys/socket"
)

// connectionRecorder keeps the last accepted connection, because netutil.LimitListener hides its descriptor.
type connectionRecorder struct {
	net.Listener
	lastConn net.Conn
}

func (r *connectionRecorder) Accept() (_ net.Conn, err error) {
	r.lastConn, err = r.Listener.Accept()
	return r.lastConn, err
}

// socketListener wraps recorder, and returns each connection as a socketConn. Accept must not be called concurrently.
type socketListener struct {
	net.Listener
	recorder *connectionRecorder
}

type socketConn struct {
	net.Conn
	socket *socket.Conn
}

func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &socketConn{conn, socket.Wrap(l.recorder.lastConn)}, nil
}

// attachClientSocket is the ConnContext of an operator's listener.
func attachClientSocket(ctx context.Context, conn net.Conn) context.Context {
	if encrypted, isTLS := conn.(*tls.Conn); isTLS {
		conn = encrypted.NetConn()
	}
	if limited, isLimited := conn.(*socketConn); isLimited {
		return httpserver.WithClientSocket(ctx, limited.socket)
	}
	return httpserver.WithClientSocket(ctx, socket.Wrap(conn))
}
