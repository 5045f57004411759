package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/waittest"
)

func TestMemberRefusesNodesWhileItReceivesASnapshot(t *testing.T) {
	t.Parallel()
	siteA, _ := startCluster(t, newTestConfig(), 1, 0)
	client, member := siteA.client.Client, siteA.client.ListMembers()[0]
	listCodes := func() [3]rpc.Code {
		_, routesErr := rpc.FollowRoutes.Call(t.Context(), client, member, rpc.FollowRoutesRequest{})
		_, lookupErr := rpc.LookupNeedle.Call(t.Context(), client, member, cluster.NeedleKey{})
		_, leaseErr := rpc.RenewLease.Call(t.Context(), client, member, rpc.RenewLeaseRequest{Session: cluster.NewRandomID[uint64]()})
		return [3]rpc.Code{rpc.GetCode(routesErr), rpc.GetCode(lookupErr), rpc.GetCode(leaseErr)}
	}
	type envelope struct{ Raft []byte }
	descriptor, err := proto.Marshal(&raftpb.Message{Type: raftpb.MsgSnap.Enum()})
	require.NoError(t, err)
	sender := siteA.network.NewClient(cluster.SiteA, identity.Directory)
	stream, err := rpc.NewDirectoryMethod[envelope, rpc.Empty]("Consensus1.Snapshot", 0).OpenStream(t.Context(), sender, member, envelope{descriptor})
	require.NoError(t, err)
	waittest.WaitUntil(t, "the member refuses", func() bool {
		return listCodes() == [3]rpc.Code{rpc.CodeUnavailable, rpc.CodeUnavailable, rpc.CodeUnavailable}
	})
	require.NoError(t, stream.Close())
	waittest.WaitUntil(t, "the member serves again", func() bool { return listCodes() == [3]rpc.Code{} })
}
