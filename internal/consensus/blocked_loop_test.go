package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestBlockedLoopBlocksNoOtherCallOnTheConnection(t *testing.T) {
	blocked := &Group{router: NewRouter(defaultMethods), lifetime: t.Context(), tasks: make(chan func() error, maxQueuedTasks)}
	require.NoError(t, blocked.router.addGroup(blocked))
	otherMethod := protocol.NewDirectoryMethod[protocol.Empty, protocol.Empty]("Other", protocol.AllowLocalDirectory)
	servers := rpctest.NewCluster(t)
	endpoint, _ := servers.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
		blocked.RegisterHandlers(server)
		rpc.Handle(server, otherMethod, func(context.Context, protocol.Empty) (protocol.Empty, error) { return protocol.Empty{}, nil })
	})
	client := servers.NewClient(cluster.SiteA, cluster.DirectoryRole)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second) // a silent connection is replaced after 30 s
	defer cancel()
	for range 2 * maxQueuedTasks {
		_, err := rpc.Call(ctx, client, endpoint, defaultMethods.deliver, nil)
		require.NoError(t, err)
	}
	_, err := rpc.Call(ctx, client, endpoint, otherMethod, protocol.Empty{})
	require.NoError(t, err)
	require.Len(t, blocked.tasks, maxQueuedTasks)
}
