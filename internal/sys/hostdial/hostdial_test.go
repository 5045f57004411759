package hostdial

import (
	"cmp"
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestLookupOutlivesItsDialAndServesLaterOnes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	outcomes := make(chan error)
	resolver := Resolver{LookupHost: func(ctx context.Context, _ string) ([]string, error) {
		select {
		case err := <-outcomes:
			return []string{"127.0.0.1"}, cmp.Or(ctx.Err(), err)
		case <-t.Context().Done():
			return nil, context.Canceled
		}
	}}
	dialHost := func(ctx context.Context) error {
		connection, err := resolver.Dial(ctx, net.Dialer{}, "store:"+port)
		if err != nil {
			return err
		}
		return connection.Close()
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, dialHost(cancelled), context.Canceled)
	outcomes <- nil
	require.NoError(t, dialHost(t.Context()))
	require.NoError(t, dialHost(t.Context()), "the name server is silent again")

	waittest.WaitUntil(t, "the removed name is forgotten", func() bool {
		select {
		case outcomes <- &net.DNSError{IsNotFound: true}:
		default:
			_ = dialHost(cancelled) // starts a lookup, since the earlier dials may all have joined the first
		}
		_, isKnown := resolver.addresses.Load("store")
		return !isKnown
	})
}
