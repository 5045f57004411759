package replication

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

func TestRelayWithoutAGatewayReportsItsIsolation(t *testing.T) {
	f := newFixture(t, 1<<30)
	relay, stores := f.nodes[4], f.nodes[2:4]
	isAvoided := func() bool {
		sessionCount, err := sitelink.RPCNetwork{Client: f.client}.CountSessions(t.Context(), relay.node.Endpoint)
		require.NoError(t, err)
		return sessionCount > 1000
	}
	var addresses []string
	for _, store := range stores {
		silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = silent.Close() })
		addresses, store.node.Endpoint.Address = append(addresses, store.node.Endpoint.Address), silent.Addr().String()
	}
	require.False(t, isAvoided())
	f.openLog(relay)
	waittest.WaitUntil(t, "the relay reports its isolation", isAvoided)

	f.log.Close()
	for index, store := range stores {
		store.node.Endpoint.Address = addresses[index]
	}
	f.openLog(relay)
	waittest.WaitUntil(t, "a store's answer ends the isolation", func() bool { return !isAvoided() })
}
