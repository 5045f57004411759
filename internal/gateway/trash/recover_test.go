package trash

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestRecoveryReportsErasureOnlyIfTheStoresConfirmIt(t *testing.T) {
	var isMounted atomic.Bool
	servers := rpctest.NewCluster(t)
	store, _ := servers.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.HandleRead(server, protocol.ReadDeletedNeedle, func(context.Context, protocol.ReadRequest) (buffer.Ref, bool, error) {
			return buffer.Ref{}, false, errcode.ErrNotHeld
		})
		rpc.Handle(server, protocol.FindStoredNeedles, func(context.Context, protocol.FindStoredNeedlesRequest) (stored protocol.StoredNeedles, _ error) {
			if isMounted.Load() {
				stored.Shards = []cluster.ShardID{0}
			}
			return stored, nil
		})
	})
	member, _ := servers.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.LocateDeleted, func(context.Context, protocol.VolumeNeedles) (protocol.LocateDeletedResponse, error) {
			return protocol.LocateDeletedResponse{Shards: []protocol.JobSource{{Endpoint: store}}}, nil
		})
	})
	directory := rpc.NewDirectoryClient(servers.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{member.Address})
	service := Service{Directory: directory, PeerDirectory: directory}
	_, _, err := service.readDeleted(t.Context(), reader.Query{})
	require.ErrorContains(t, err, "try again later")
	isMounted.Store(true)
	_, _, err = service.readDeleted(t.Context(), reader.Query{})
	require.ErrorIs(t, err, errErased)
}
