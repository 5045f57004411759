// Package dialtest checks dial functions.
package dialtest

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/hostdial"
	"github.com/mipic/haystore/internal/testing/waittest"
)

var lookupCount atomic.Int64

// The counter is installed before any test, because a dial may outlive its test.
func init() {
	lookupHost := hostdial.Default.LookupHost
	hostdial.Default.LookupHost = func(ctx context.Context, host string) ([]string, error) {
		lookupCount.Add(1)
		return lookupHost(ctx, host)
	}
}

// RequireCachingResolver fails unless dial resolves a host name with hostdial.Default.
func RequireCachingResolver(t *testing.T, dial func(ctx context.Context, network, address string) (net.Conn, error)) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	previousCount := lookupCount.Load()
	// A dial may join an earlier lookup, and does not wait for a slow one of a known name.
	waittest.WaitUntil(t, "hostdial.Default looks the name up", func() bool {
		connection, err := dial(t.Context(), "tcp", "localhost:"+port)
		require.NoError(t, err)
		require.NoError(t, connection.Close())
		return lookupCount.Load() > previousCount
	})
}
