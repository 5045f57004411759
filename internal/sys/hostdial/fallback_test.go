package hostdial

import (
	"context"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDialFallsBackWhileIPv6IsPending(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	resolver := Resolver{LookupHost: func(context.Context, string) ([]string, error) {
		return append(slices.Repeat([]string{"::1"}, 100), "127.0.0.1"), nil
	}}
	dialer := net.Dialer{ControlContext: func(ctx context.Context, network, _ string, _ syscall.RawConn) error {
		if network == "tcp6" {
			<-ctx.Done()
		}
		return ctx.Err()
	}}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	connection, err := resolver.Dial(ctx, dialer, "gateway:"+port)
	require.NoError(t, err)
	require.NoError(t, connection.Close())

	dialer.Timeout = time.Second
	_, err = resolver.Dial(ctx, dialer, "gateway:0") // another process could listen on any other port
	require.Error(t, err)
	require.NoError(t, ctx.Err(), "dialer.Timeout must bound all attempts together")
}
