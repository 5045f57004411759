package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestMemberRefusesNodesWhileItReceivesASnapshot(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, _ := startCluster(t, newTestConfig(), 1, 0)
		client, member := siteA.client.Client, siteA.client.ListMembers()[0]
		listCodes := func() [3]errcode.Code {
			_, routesErr := rpc.Call(t.Context(), client, member, protocol.FollowRoutes, protocol.FollowRoutesRequest{})
			_, lookupErr := rpc.Call(t.Context(), client, member, protocol.LookupNeedle, cluster.NeedleKey{})
			_, leaseErr := rpc.Call(t.Context(), client, member, protocol.RenewLease, protocol.RenewLeaseRequest{Session: cluster.NewRandomID[uint64]()})
			return [3]errcode.Code{errcode.GetCode(routesErr), errcode.GetCode(lookupErr), errcode.GetCode(leaseErr)}
		}
		type envelope struct{ Raft []byte }
		descriptor, err := proto.Marshal(&raftpb.Message{Type: raftpb.MsgSnap.Enum()})
		require.NoError(t, err)
		sender := siteA.network.NewClient(cluster.SiteA, cluster.DirectoryRole)
		stream, err := rpc.OpenStream(t.Context(), sender, member, protocol.NewDirectoryMethod[envelope, protocol.Empty]("Consensus1.Snapshot", 0), envelope{descriptor})
		require.NoError(t, err)
		waittest.WaitUntil(t, "the member refuses", func() bool {
			return listCodes() == [3]errcode.Code{errcode.Unavailable, errcode.Unavailable, errcode.Unavailable}
		})
		require.NoError(t, stream.Close())
		waittest.WaitUntil(t, "the member serves again", func() bool { return listCodes() == [3]errcode.Code{} })
	})
}
