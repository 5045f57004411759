package directory_test

import (
	"context"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// leaseTombstones returns a volume's tombstones as a new session gets them from a member of s.
func (s *testSite) leaseTombstones(client *rpc.Client, subscription protocol.Subscription) (sequences []uint32, cursor metadata.Cursor) {
	var response protocol.RenewLeaseResponse
	waittest.WaitUntil(s.t, "a lease is granted", func() bool {
		request := protocol.RenewLeaseRequest{Session: cluster.NewRandomID[uint64](), Subscribe: []protocol.Subscription{subscription}}
		response, _ = rpc.Call(context.Background(), client, s.client.ListMembers()[len(s.members)-1], protocol.RenewLease, request)
		return response.Granted
	})
	for _, update := range response.Updates {
		bitmap := roaring.New()
		require.NoError(s.t, bitmap.UnmarshalBinary(update.Bitmap))
		sequences, cursor = bitmap.ToArray(), update.Cursor
	}
	return sequences, cursor
}

// Failure kind 3.
func TestAllocationsAndDeletesAreInBothSitesWhenAcknowledged(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 3, 2)
		feed := mustCall(siteB, protocol.FollowRoutes, protocol.FollowRoutesRequest{})
		require.Len(t, feed.Keys, 2)
		require.Equal(t, feed.Keys, mustCall(siteB, protocol.GetKeys, protocol.Empty{}).Keys)

		volume := siteA.nodes[1].openVolume()
		require.Equal(t, "a-1", volume.WriteReplicas[cluster.SiteA][0].Node, "the writer's own store comes first")
		require.Equal(t, volume, siteB.getVolume(volume.ID).Volume)
		for len(feed.Routes) == 0 {
			feed = mustCall(siteB, protocol.FollowRoutes, protocol.FollowRoutesRequest{Cursor: feed.Cursor, Wait: time.Second})
		}
		require.ElementsMatch(t, []cluster.DiskID{siteB.nodes[0].disk, siteB.nodes[1].disk}, feed.Routes[0].Disks)

		siteA.deleteRange(volume.ID, 3, 5)
		sequences, cursor := siteB.leaseTombstones(siteA.client.Client, protocol.Subscription{Volume: volume.ID})
		require.Equal(t, []uint32{3, 4}, sequences)
		sequences, _ = siteB.leaseTombstones(siteB.client.Client, protocol.Subscription{Volume: volume.ID, Cursor: cursor})
		require.Empty(t, sequences)
		siteB.deleteRange(volume.ID, 7, 8)
		sequences, _ = siteB.leaseTombstones(siteB.client.Client, protocol.Subscription{Volume: volume.ID, Cursor: cursor})
		require.Contains(t, [][]uint32{{7}, {3, 4, 7}}, sequences, "one delete in 64 is folded with the earlier ones")
		sequences, _ = siteA.leaseTombstones(siteB.client.Client, protocol.Subscription{Volume: volume.ID, Cursor: cursor})
		require.Equal(t, []uint32{3, 4, 7}, sequences)

		lookup := mustCall(siteA, protocol.LookupNeedle, cluster.NeedleKey{Volume: volume.ID, Sequence: 5})
		require.False(t, lookup.Deleted)
		require.Len(t, mustCall(siteA, protocol.SampleNodes, protocol.SampleNodesRequest{Count: 5}).Nodes, 2)
	})
}

// Failure kinds 3 and 18.
func TestLinkOutageRefusesWritesAndSealsNothing(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 2)
		volume := siteA.nodes[0].openVolume(5, 5, 5, 5)
		deleteNeedle := func(sequence cluster.Sequence) errcode.Code {
			_, err := callSite(siteA, protocol.DeleteNeedles, protocol.DeleteNeedlesRequest{Needles: []cluster.NeedleKey{{Volume: volume.ID, Sequence: sequence}}})
			return errcode.GetCode(err)
		}
		siteA.deleteRange(volume.ID, 0, 1)
		siteA.isCut.Store(true)
		require.Equal(t, errcode.LinkDown, deleteNeedle(1))
		require.Equal(t, errcode.LinkDown, deleteNeedle(0), "a repeat needs a confirmation too")
		require.Equal(t, errcode.LinkDown, deleteNeedle(2))
		_, err := callSite(siteA, protocol.AllocateVolume, protocol.AllocateVolumeRequest{})
		require.Equal(t, errcode.LinkDown, errcode.GetCode(err))
		require.NotEmpty(t, siteA.getStatus().UploadProblem)
		committed, _ := siteA.leaseTombstones(siteA.client.Client, protocol.Subscription{Volume: volume.ID})
		require.NotContains(t, committed, uint32(2), "nothing is committed while the link is known to be down")

		siteA.isCut.Store(false)
		siteA.awaitStatus("the outbox is confirmed", func(status protocol.SiteStatus) bool { return status.Link.Up && status.Link.UnconfirmedCount == 0 })
		forwarded, _ := siteB.leaseTombstones(siteB.client.Client, protocol.Subscription{Volume: volume.ID})
		require.Equal(t, committed, forwarded)
		require.False(t, siteA.getVolume(volume.ID).Sealed)
		require.False(t, siteB.getVolume(volume.ID).Sealed)
	})
}

func TestDeletesAreValidatedAndThrottled(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.DeletesPerSecond = 1
		site, _ := startCluster(t, config, 1, 0)
		for _, test := range []struct {
			count    int
			expected errcode.Code
		}{{0, errcode.Invalid}, {protocol.MaxDeleteBatch + 1, errcode.Invalid}, {protocol.MaxDeleteBatch / 2, errcode.OK}, {protocol.MaxDeleteBatch, errcode.Overloaded}} {
			_, err := callSite(site, protocol.DeleteNeedles, protocol.DeleteNeedlesRequest{Needles: make([]cluster.NeedleKey, test.count)})
			require.Equal(t, test.expected, errcode.GetCode(err), "%d needles: %v", test.count, err)
		}
		_, err := callSite(site, protocol.AllocateVolume, protocol.AllocateVolumeRequest{})
		require.Equal(t, errcode.NoSpace, errcode.GetCode(err))
	})
}

// Failure kind 21.
func TestLeaderChangesAndRestartsReissueNoID(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 3, 2)
		ids := map[cluster.VolumeID]bool{site.nodes[0].openVolume().ID: true}
		leader := site.findLeader()
		waittest.WaitUntil(t, "the leader's restart is safe", func() bool {
			return mustCall(site, protocol.CheckRestart, protocol.CheckRestartRequest{Name: leader.options.Name}).Safe
		})
		leader.stop()
		ids[site.nodes[0].openVolume().ID] = true
		waittest.WaitUntil(t, "a second restart is unsafe", func() bool {
			return !mustCall(site, protocol.CheckRestart, protocol.CheckRestartRequest{Name: site.findLeader().options.Name}).Safe
		})
		site.stopDirectory()
		for _, member := range site.members {
			site.startMember(member)
		}
		ids[site.nodes[0].openVolume().ID] = true
		require.Len(t, ids, 3)
	})
}

// Failure kind 23.
func TestNodesOfAnotherClusterOrSiteAreRefused(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 0)
		request := protocol.HeartbeatRequest{Node: cluster.Node{Name: "foreign", Process: 1, Machine: "foreign"}}
		for _, client := range []*rpc.Client{rpctest.NewCluster(t).NewClient(cluster.SiteA, cluster.NodeRole), siteB.client.Client} {
			_, err := rpc.Call(t.Context(), client, siteA.client.ListMembers()[0], protocol.Heartbeat, request)
			require.Error(t, err)
		}
		require.Empty(t, siteA.getStatus().Nodes)
	})
}

// Failure kinds 1 and 21.
func TestRebuiltDirectoryWaitsForItsPeerAndAdoptsShards(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.Detector.RepairGrace *= 60
		siteA, siteB := startCluster(t, config, 1, 7)
		striped := siteA.nodes[0].writeVolume().ID
		siteA.runOperation(protocol.OperationConvert)
		replicated := siteA.nodes[0].writeVolume().ID
		siteA.deleteRange(replicated, 0, 2)
		before := []protocol.VolumeStatus{siteA.awaitVolume(striped, "striped"), siteA.awaitVolume(replicated, "replicated")}
		_, cursor := siteA.leaseTombstones(siteA.client.Client, protocol.Subscription{Volume: replicated})

		siteA.stopDirectory()
		siteA.isCut.Store(true)
		siteA.bootstrapDirectory()
		require.False(t, siteA.getStatus().Directory.Imported)
		member, client := siteA.client.ListMembers()[0], siteA.client.Client
		_, keysErr := rpc.Call(t.Context(), client, member, protocol.GetKeys, protocol.Empty{})
		_, leaseErr := rpc.Call(t.Context(), client, member, protocol.RenewLease, protocol.RenewLeaseRequest{Session: 1})
		_, allocateErr := rpc.Call(t.Context(), client, member, protocol.AllocateVolume, protocol.AllocateVolumeRequest{})
		_, lookupErr := rpc.Call(t.Context(), client, member, protocol.LookupNeedle, cluster.NeedleKey{})
		for _, err := range []error{keysErr, leaseErr, allocateErr, lookupErr} {
			require.ErrorContains(t, err, "has not imported")
		}

		siteA.isCut.Store(false)
		sequences, _ := siteA.leaseTombstones(client, protocol.Subscription{Volume: replicated, Cursor: cursor})
		require.Equal(t, []uint32{0, 1}, sequences)
		for _, volume := range before {
			require.ElementsMatch(t, volume.Shards, siteA.awaitVolume(volume.Volume.ID, volume.Stage).Shards)
		}
		require.NotEqual(t, striped.GetIncarnation(), siteA.nodes[0].openVolume().ID.GetIncarnation())
		require.Len(t, mustCall(siteB, protocol.GetKeys, protocol.Empty{}).Keys, 3)
	})
}

func TestRebuiltSiteRefillsItselfFromTheOther(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 2)
		id := siteA.nodes[0].writeVolume().ID
		siteA.deleteRange(id, 0, 2)
		siteB.awaitVolume(id, "replicated")
		siteA.stopDirectory()
		for _, node := range siteA.nodes {
			node.stop()
			node.replaceDisk()
			node.startProcess()
		}
		siteA.bootstrapDirectory()
		for _, stored := range siteA.awaitVolume(id, "replicated").Shards {
			require.EqualValues(t, 2, stored.DroppedCount)
		}
	})
}
