package httpserver

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionWhoseRequestIsReadButNotParsedIsNotEvicted(t *testing.T) {
	socketListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer socketListener.Close()
	client, err := net.Dial("tcp", socketListener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	l := &listener{Listener: socketListener, startedAt: time.Now().Add(-time.Hour), reserve: make(chan struct{})}
	conn, err := l.acceptConn()
	require.NoError(t, err)
	defer conn.abort()
	l.open = map[*Conn]chan struct{}{conn: l.reserve}
	conn.idleSince.Store(1)

	_, err = io.WriteString(client, "G")
	require.NoError(t, err)
	_, err = conn.readUntil(make([]byte, 1), time.Now().Add(time.Minute))
	require.NoError(t, err)
	require.Nil(t, l.detachIdleConn(l.reserve))

	_, err = conn.readUntil(make([]byte, 1), time.Now())
	require.Error(t, err)
	require.Same(t, conn, l.detachIdleConn(l.reserve), "the server waits for the rest of the header")
}
