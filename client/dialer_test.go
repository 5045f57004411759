package client

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstOfSmallReadsOpensConnectionsGradually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialer := newPacedDialer(func(context.Context, string, string) (net.Conn, error) {
			connection, _ := net.Pipe()
			return connection, nil
		})
		ctx, endRequests := withPacedDial(t.Context())
		connections := make(chan net.Conn, 1000)
		dialGateway := func(ctx context.Context, address string) {
			if connection, err := dialer.dialContext(ctx, "tcp", address); err == nil {
				connections <- connection
			}
		}
		var dials sync.WaitGroup
		for range 900 {
			dials.Go(func() { dialGateway(ctx, "busy") })
		}
		synctest.Wait()
		require.Len(t, connections, initialConnectionLimit)

		start := time.Now()
		require.NoError(t, (<-connections).Close())
		synctest.Wait()
		require.Len(t, connections, initialConnectionLimit)
		dialGateway(ctx, "other")
		dialGateway(t.Context(), "busy")
		require.Zero(t, time.Since(start), "a replacement, another gateway and an upload do not wait")

		time.Sleep(limitGrowthTime)
		endRequests()
		dials.Wait()
		require.InDelta(t, 2.72*initialConnectionLimit, len(connections), 5)
		for len(connections) > 0 {
			require.NoError(t, (<-connections).Close())
		}
		require.Empty(t, dialer.hosts)
	})
}
