package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/identity"
)

func TestNodeOfAnOlderBuildIsRefusedAfterTheCommit(t *testing.T) {
	authority, err := identity.NewAuthority(identity.NewClusterID())
	require.NoError(t, err)
	pair, err := authority.IssueKeyPair(cluster.SiteA, cluster.NodeRole)
	require.NoError(t, err)
	credentials, err := identity.NewCredentials(authority.Certificate, pair)
	require.NoError(t, err)
	options := Options{Credentials: credentials}
	acceptCaller := func(handshake func(net.Conn)) remoteCaller {
		clientConn, serverConn := net.Pipe()
		defer serverConn.Close()
		go func() {
			handshake(clientConn)
			_, _ = io.Copy(io.Discard, clientConn) // the server's session ticket
		}()
		_, caller, err := options.handshakeAsServer(serverConn)
		require.NoError(t, err)
		return caller
	}
	current := acceptCaller(func(conn net.Conn) { _, _ = options.handshakeAsClient(conn, peerKey{role: cluster.NodeRole}, 0) })
	released := acceptCaller(func(conn net.Conn) {
		config := credentials.NewTLSConfig()
		config.ServerName, config.NextProtos = credentials.Identity.String(), []string{protocolEncrypted}
		_ = tls.Client(conn, config).Handshake()
	})

	server, committed := NewServer(options, slog.New(slog.DiscardHandler)), cluster.Version4
	server.GetClusterVersion = func() cluster.Version { return committed }
	Handle(server, protocol.Ping, func(context.Context, protocol.Empty) (protocol.Empty, error) { return protocol.Empty{}, nil })
	message, err := encodeMessage(protocol.Empty{})
	require.NoError(t, err)
	sendPing := func(caller remoteCaller) error {
		_, _, err := server.runHandler(t.Context(), frame{name: protocol.Ping.Name, message: message}, caller, nil)
		return err
	}
	require.NoError(t, sendPing(released))
	committed = cluster.NewestVersion
	require.NoError(t, sendPing(current))
	require.ErrorContains(t, sendPing(released), "upgrade it")
}
