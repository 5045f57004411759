package httpserver

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/waittest"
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

func TestNewConnectionTakesTheSlotOfTheOldestSilentOne(t *testing.T) {
	l := &listener{startedAt: time.Now().Add(-time.Hour), slots: make(chan struct{}, maxProtectedSilentCount+2), open: map[*Conn]chan struct{}{}}
	l.reserve = make(chan struct{}, 1)
	var err error
	l.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	addClient := func(input string) *Conn {
		client, err := net.Dial("tcp", l.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		conn, err := l.acceptConn()
		require.NoError(t, err)
		t.Cleanup(conn.abort)
		_, err = io.WriteString(client, input)
		require.NoError(t, err)
		waittest.WaitUntil(t, "the input has arrived", func() bool { return input == "" || conn.socket.HasInput() })
		require.NoError(t, l.addConn(conn))
		return conn
	}
	unread, oldestSilent := addClient("G"), addClient("")
	for range maxProtectedSilentCount {
		addClient("")
	}
	require.True(t, addClient("G").hasRegularSlot)
	require.Contains(t, l.open, unread)
	require.NotContains(t, l.open, oldestSilent)
	require.Len(t, l.open, cap(l.slots))
}
