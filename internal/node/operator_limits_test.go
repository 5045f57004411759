package node

import (
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/waittest"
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

func setDescriptorLimit(t *testing.T, descriptorLimit uint64) {
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorLimit, Max: original.Max}))
	t.Cleanup(func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) })
}

// These clients are never idle for minIdleTime, so no eviction frees a connection for the others.
func TestPollingClientsDoNotBlockTheOperatorListener(t *testing.T) {
	const descriptorLimit, clientCount = 1024, 70
	setDescriptorLimit(t, descriptorLimit)
	require.Greater(t, clientCount, getConnectionLimit())
	url := "http://" + startOperatorListener(t)
	var servedClientCount atomic.Int32
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	for range clientCount {
		clients.Go(func() {
			client := &http.Client{Transport: new(http.Transport)}
			countClient := sync.OnceFunc(func() { servedClientCount.Add(1) })
			for ; t.Context().Err() == nil; time.Sleep(minIdleTime / 10) {
				if response, err := client.Head(url); err == nil {
					_ = response.Body.Close()
					countClient()
				}
			}
		})
	}
	waittest.WaitUntil(t, "every client has a response", func() bool { return servedClientCount.Load() == clientCount })
}

func TestOperatorConnectionsLeaveDescriptorsFree(t *testing.T) {
	const descriptorLimit, connectionLimit = 1024, 64
	setDescriptorLimit(t, descriptorLimit)
	address := startOperatorListener(t)
	conns := make([]net.Conn, 2*connectionLimit)
	for index := range conns {
		conn, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		require.NoError(t, conn.SetDeadline(time.Now().Add(httpTimeout/2)))
		conns[index] = conn
	}
	response, err := (&http.Client{Timeout: httpTimeout / 2}).Head("http://" + address)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	for _, evicted := range conns[:connectionLimit] {
		_, err := evicted.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestNewOperatorConnectionIsEvictedOnlyOnceItIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		evictor, start := &connectionEvictor{limit: 2, idleSince: map[net.Conn]time.Time{}}, time.Now()
		client, first := net.Pipe()
		_, second := net.Pipe()
		evictor.recordState(first, http.StateNew)
		time.Sleep(time.Millisecond)
		evictor.recordState(second, http.StateNew)
		_, err := client.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.GreaterOrEqual(t, time.Since(start), 250*time.Millisecond)
	})
}
