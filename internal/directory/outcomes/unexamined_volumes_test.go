package outcomes

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// storeFixture replaces the topology of fixture by one store with one disk.
type storeFixture struct {
	*fixture
	store cluster.Node
}

func (f storeFixture) ReadTopology(read func(*replicated.Topology)) {
	disk := state.Disk{ID: f.store.Disks[0], Node: f.store.Name}
	read(&replicated.Topology{
		Nodes: map[string]state.Node{f.store.Name: {NodeRecord: metadata.NodeRecord{Node: f.store}}},
		Disks: map[cluster.DiskID]state.Disk{disk.ID: disk},
	})
}

func TestNeedleCountOfARemovedWriteReplicaBlocksNoErasure(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f, network := newFixture(t), rpctest.NewMemoryCluster(t)
		replica := cluster.WriteReplica{Node: "a-2", Disk: 2, Shard: 5}
		var isRemoved atomic.Bool
		store, _ := network.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
			rpc.Handle(server, protocol.FenceShard, func(context.Context, protocol.FenceRequest) (protocol.FenceResponse, error) {
				return protocol.FenceResponse{LengthSource: protocol.Authoritative, NeedleCount: 1}, nil
			})
			rpc.Handle(server, protocol.FindStoredNeedles, func(context.Context, protocol.FindStoredNeedlesRequest) (response protocol.StoredNeedles, _ error) {
				if !isRemoved.Load() {
					response.Shards, response.Needles = []cluster.ShardID{replica.Shard}, metadata.NewNeedleSet(roaring.BitmapOf(0))
				}
				return response, nil
			})
		})
		f.recorder.Client = network.NewClient(cluster.SiteA, cluster.DirectoryRole)
		f.recorder.State = storeFixture{f, cluster.Node{Name: replica.Node, Endpoint: store, Disks: []cluster.DiskID{replica.Disk}}}
		f.local.MustApply(state.SealVolume{Volume: f.volume, FinalLength: new(cluster.Sequence), IsExact: true})

		require.ErrorContains(t, f.recorder.examineVolume(t.Context(), state.UnexaminedVolume{ID: f.volume, WriteReplicas: []cluster.WriteReplica{replica}}), "still unread")
		isRemoved.Store(true)
		require.NoError(t, f.recorder.examineVolume(t.Context(), state.UnexaminedVolume{ID: f.volume, WriteReplicas: []cluster.WriteReplica{replica}}))
	})
}

func TestTornAppendKeepsAProvisionalVolumeUnexamined(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f, network := newFixture(t), rpctest.NewMemoryCluster(t)
		replica := cluster.WriteReplica{Node: "a-2", Disk: 2, Shard: 5}
		var isPurged atomic.Bool
		store, _ := network.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
			rpc.Handle(server, protocol.FenceShard, func(context.Context, protocol.FenceRequest) (protocol.FenceResponse, error) {
				return protocol.FenceResponse{LengthSource: protocol.Restarted}, nil
			})
			rpc.Handle(server, protocol.FindStoredNeedles, func(_ context.Context, request protocol.FindStoredNeedlesRequest) (response protocol.StoredNeedles, _ error) {
				if !isPurged.Load() {
					response.Needles = request.Needles
				}
				return response, nil
			})
		})
		f.recorder.Client = network.NewClient(cluster.SiteA, cluster.DirectoryRole)
		f.recorder.State = storeFixture{f, cluster.Node{Name: replica.Node, Endpoint: store, Disks: []cluster.DiskID{replica.Disk}}}
		f.sealVolume(0, 0)

		require.ErrorContains(t, f.recorder.examineVolume(t.Context(), state.UnexaminedVolume{ID: f.volume, WriteReplicas: []cluster.WriteReplica{replica}}), "still unread")
		isPurged.Store(true)
		require.NoError(t, f.recorder.examineVolume(t.Context(), state.UnexaminedVolume{ID: f.volume, WriteReplicas: []cluster.WriteReplica{replica}}))
	})
}
