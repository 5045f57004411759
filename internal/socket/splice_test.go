package socket

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/waittest"
)

func acceptUnpaced(t *testing.T) (server *Conn, client net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	DisableLoopbackPacing(listener)
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
	server = Wrap(accepted)
	require.True(t, server.SupportsZeroCopy())
	return server, client
}

func newSinglePipePool(t *testing.T) *PipePool {
	pool := NewPipePool(pinnedBytesPerPipe)
	if !IsSpliceAllowed() {
		t.Skip("vmsplice is not available")
	}
	t.Cleanup(pool.Close)
	return pool
}

func spliceAndReceive(t *testing.T, pool *PipePool, server *Conn, client net.Conn) {
	waittest.WaitUntil(t, "the pipe is free", func() bool { return server.BeginZeroCopy(pool, 4) })
	header := []byte("head")
	_, err := server.WritePieces([][]byte{header, []byte("body")})
	require.NoError(t, err)
	server.EndZeroCopy()
	clear(header) // it was copied
	received := make([]byte, 8)
	_, err = io.ReadFull(client, received)
	require.NoError(t, err)
	require.Equal(t, "headbody", string(received))
}

func TestPipeIsReusedOnlyAfterItsBytesHaveLeft(t *testing.T) {
	for name, endStall := range map[string]func(client net.Conn){
		"client reads":  func(client net.Conn) { go func() { _, _ = io.Copy(io.Discard, client) }() },
		"client resets": func(client net.Conn) { client.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			pool := newSinglePipePool(t)
			stalled, stalledClient := acceptUnpaced(t)
			other, otherClient := acceptUnpaced(t)
			require.True(t, stalled.BeginZeroCopy(pool, 0))
			require.False(t, other.BeginZeroCopy(pool, 0))
			_, err := stalled.TryWritePieces([][]byte{bytes.Repeat([]byte{1}, 64<<20)})
			require.NoError(t, err)
			require.Positive(t, stalled.pipedLength)
			stalled.EndZeroCopy()
			require.False(t, other.BeginZeroCopy(pool, 0))
			endStall(stalledClient)
			spliceAndReceive(t, pool, other, otherClient)
		})
	}
}
