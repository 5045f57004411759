package node

import (
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func startOperatorListener(t *testing.T) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() {
		_ = (&process{secrets: new(secrets)}).serveOperatorHTTP(t.Context(), listener, http.HandlerFunc(serveUnknownPath))
	}()
	return listener.Addr().String()
}

// Clients take a HEAD's 404 with the type of JSON for a deleted object.
func TestHeadOfAnUnknownPathDeniesNoObject(t *testing.T) {
	response, err := http.Head("http://" + startOperatorListener(t) + "/v1/v1/objects/x")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusNotFound, response.StatusCode)
	require.Empty(t, response.Header.Get("Content-Type"))
}

func TestOperatorConnectionsLeaveDescriptorsFree(t *testing.T) {
	const descriptorLimit, connectionLimit = 1024, 64
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorLimit, Max: original.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	address := startOperatorListener(t)
	awaitResponse := func(conn net.Conn, timeout time.Duration) error {
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(timeout)))
		_, err := conn.Read(make([]byte, 1))
		return err
	}
	conns := make([]net.Conn, connectionLimit+1)
	for index := range conns {
		conn, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_, err = conn.Write([]byte("GET / HTTP/1.1\r\nHost: test\r\n\r\n"))
		require.NoError(t, err)
		if conns[index] = conn; index < connectionLimit {
			require.NoError(t, awaitResponse(conn, time.Minute))
		}
	}
	require.ErrorIs(t, awaitResponse(conns[connectionLimit], 200*time.Millisecond), os.ErrDeadlineExceeded)
	require.NoError(t, conns[0].Close())
	require.NoError(t, awaitResponse(conns[connectionLimit], time.Minute))
}
