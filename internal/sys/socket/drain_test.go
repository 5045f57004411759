package socket

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestDrainingListenerKeepsItsQueueAndCompletesNoHandshake(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	queued, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer queued.Close()
	waittest.WaitUntil(t, "the connection is queued", func() bool { return CountQueuedConnections(listener) == 1 })
	go DrainListener(listener, time.Hour)
	waittest.WaitUntil(t, "a SYN is dropped", func() bool {
		conn, err := net.DialTimeout("tcp", listener.Addr().String(), 200*time.Millisecond)
		if err == nil {
			conn.Close()
		}
		return os.IsTimeout(err)
	})
	require.Less(t, CountQueuedConnections(listener), 1000, "a full queue drops SYNs too")
	accepted, err := listener.Accept()
	require.NoError(t, err)
	for ; err == nil; accepted, err = listener.Accept() {
		accepted.Close()
	}
	require.ErrorIs(t, err, net.ErrClosed)
}
