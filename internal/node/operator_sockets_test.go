package node

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestOperatorListenerSeesAClosedClientWithoutARead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	conn, err := limitConnections(listener).Accept()
	require.NoError(t, err)
	defer conn.Close()
	hasClosed := httpserver.GetClientClosedCheck(attachClientSocket(t.Context(), conn))
	require.False(t, hasClosed())
	require.NoError(t, client.Close())
	waittest.WaitUntil(t, "the FIN has arrived", hasClosed)
}
