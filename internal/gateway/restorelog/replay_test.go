package restorelog

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/deletion"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestReplayedDeleteCountsAsALostRecord(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		var isLossReported atomic.Bool
		network, logger := rpctest.NewMemoryCluster(t), slog.New(slog.DiscardHandler)
		member, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
			rpc.Handle(server, protocol.DeleteNeedles, func(_ context.Context, request protocol.DeleteNeedlesRequest) (response protocol.DeleteNeedlesResponse, _ error) {
				isLossReported.Store(request.IsFromStore)
				return response, nil
			})
		})
		directory := rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{member.Address})

		replayer := &Replayer{Committer: deletion.NewBatcher(directory, remotesite.NewMonitor(directory, logger), logger)}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, replayer.commitLogPage(ctx, protocol.GatewayRecords{Deleted: []cluster.NeedleKey{{Volume: 1}}}))
		require.True(t, isLossReported.Load())
	})
}
