package socket_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/sys/socket"
)

func connectPair(t *testing.T) (client, server *socket.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialled.Close(), accepted.Close() })
	return socket.Wrap(dialled), socket.Wrap(accepted)
}

func TestPiecesArriveInOrderAcrossPartialWrites(t *testing.T) {
	client, server := connectPair(t)
	random := rand.New(rand.NewPCG(1, 1))
	expected := needletest.GenerateContent(1, 40<<20)
	var pieces [][]byte
	for rest := expected; len(rest) > 0; {
		length := min(random.IntN(3)*random.IntN(20_000), len(rest))
		pieces, rest = append(pieces, rest[:length]), rest[length:]
	}
	go func() {
		defer client.Close()
		count, err := client.WritePieces(pieces)
		assert.NoError(t, err)
		assert.Equal(t, len(expected), count)
	}()
	actual, err := io.ReadAll(server)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestFullSocketReportsProgressAndDeadline(t *testing.T) {
	client, server := connectPair(t)
	pieces := [][]byte{make([]byte, 256<<20)}
	tried, err := client.TryWritePieces(pieces)
	require.NoError(t, err)
	require.Less(t, tried, len(pieces[0]))
	require.NoError(t, client.SetDeadline(time.Now().Add(50*time.Millisecond)))
	written, err := client.WritePieces(pieces)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	_, err = client.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, client.Close())
	received, err := io.Copy(io.Discard, server)
	require.NoError(t, err)
	require.EqualValues(t, tried+written, received)
}

func TestResetIsAnErrorInBothDirections(t *testing.T) {
	client, server := connectPair(t)
	require.NoError(t, server.Conn.(*net.TCPConn).SetLinger(0))
	require.NoError(t, server.Close())
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = client.Write([]byte{1})
	require.ErrorIs(t, err, syscall.EPIPE)
}
