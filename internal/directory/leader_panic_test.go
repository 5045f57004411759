package directory

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestPanicInALeadersHandlerDiscardsItsSoftState(t *testing.T) {
	d := &Directory{state: &replicated.State{}}
	l := &leader{Directory: d}
	l.term, l.endTerm = context.WithCancel(t.Context())
	d.leader.Store(l)
	network := rpctest.NewCluster(t)
	endpoint, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
		handleAsLeader(d, server, protocol.Heartbeat, func(_ *leader, _ context.Context, request protocol.HeartbeatRequest) (protocol.HeartbeatResponse, error) {
			return protocol.HeartbeatResponse{ReplayStartUnix: 1 / request.UnixMilli}, nil
		})
	})
	client := network.NewClient(cluster.SiteA, cluster.NodeRole)
	_, err := rpc.Call(t.Context(), client, endpoint, protocol.Heartbeat, protocol.HeartbeatRequest{UnixMilli: 1})
	require.NoError(t, err)
	require.NoError(t, l.term.Err())
	_, err = rpc.Call(t.Context(), client, endpoint, protocol.Heartbeat, protocol.HeartbeatRequest{})
	require.ErrorContains(t, err, "divide by zero")
	require.Error(t, l.term.Err())
}
