package directory_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/config/units"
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

func TestSlowSnapshotToAWipedMemberDelaysNoDelete(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.Consensus.LogSize, config.Consensus.SnapshotRate = units.KiB, 64*units.KiB
		site, _ := startCluster(t, config, 3, 2)
		var ids []cluster.VolumeID
		for range 6 {
			ids = append(ids, site.nodes[0].openVolume().ID)
		}
		deleteNeedles := func(count int) time.Duration {
			request, id := protocol.DeleteNeedlesRequest{}, ids[rand.N(len(ids))]
			for range count {
				request.Needles = append(request.Needles, cluster.NeedleKey{Volume: id, Sequence: rand.N[cluster.Sequence](cluster.MaxNeedleCount)})
			}
			start := time.Now()
			mustCall(site, protocol.DeleteNeedles, request)
			defer time.Sleep(50 * time.Millisecond) // virtual, for the limit on the delete rate
			return time.Since(start)
		}
		for range 350 {
			deleteNeedles(1000)
		}
		leader := site.findLeader()
		wiped := site.members[(slices.Index(site.members, leader)+1)%len(site.members)]
		wiped.stop()
		wiped.options.DataDirectory = t.TempDir()
		site.startMember(wiped)
		var slowest time.Duration
		start := time.Now()
		for isRecovering := true; isRecovering; {
			slowest = max(slowest, deleteNeedles(10))
			status, err := rpc.Call(t.Context(), site.client.Client, wiped.options.Endpoint, protocol.GetMemberStatus, protocol.Empty{})
			isRecovering = err != nil || status.Recovering || !status.Imported
			require.Less(t, time.Since(start), time.Minute)
		}
		require.Greater(t, time.Since(start), 3*time.Second, "the snapshot must be slow")
		require.Less(t, slowest, 100*time.Millisecond)
	})
}
