package outcomes

import (
	"context"
	"testing"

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

// stoppedStoresState adds registered disks without a running owner to the fixture's topology.
type stoppedStoresState struct {
	State
	disks map[cluster.DiskID]state.Disk
}

func (s stoppedStoresState) ReadTopology(read func(*replicated.Topology)) {
	s.State.ReadTopology(func(topology *replicated.Topology) {
		topology.Disks = s.disks
		read(topology)
	})
}

func TestAppendOnlyOnStoppedStoresKeepsItsRepeatPending(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		created := cluster.Volume{WriterNode: f.gateway.Name, WriterProcess: writerProcess}
		f.local.MustApply(state.SealVolume{Volume: f.volume, FinalLength: new(cluster.Sequence(0)), IsExact: true})
		disks := map[cluster.DiskID]state.Disk{}
		for index, name := range []string{"a-2", "a-3"} {
			replica := cluster.WriteReplica{Shard: cluster.ShardID(index + 2), Disk: cluster.DiskID(index + 2), Node: name, Process: cluster.ProcessID(index + 2)}
			f.local.AddStore(name, replica.Process, replica.Disk)
			created.WriteReplicas[cluster.SiteA][index], disks[replica.Disk] = replica, state.Disk{Node: name}
		}
		f.recorder.State = stoppedStoresState{f, disks}
		f.setVolume(f.local.MustApply(state.CreateVolume{Volume: created}).Volume)
		f.sendReport(3, metadata.UploadOrigin{})
		f.gateway.Process++
		// Site B's stores give the length. Site A's have reported no shard, and may have needle 3.
		f.local.MustApply(state.SealVolume{Volume: f.volume, FinalLength: new(cluster.Sequence(3)), IsExact: true, MayHaveTail: true})
		require.NoError(t, f.recorder.settleAbandonedVolumes(t.Context()))
		repeats := f.listUnsettled().PossibleRepeats
		require.Equal(t, []cluster.VolumeID{f.volume}, repeats.Volumes)
		require.Contains(t, repeats.Blocker, "node a-2 may have an unfinished append")
	})
}

// newStoppedWriterFixture has a sealed volume of length 3 on the absent disk 2, and on a store that answers fences with response.
func newStoppedWriterFixture(t *testing.T, created cluster.Volume, seal state.SealVolume, response protocol.FenceResponse) *fixture {
	f, network := newFixture(t), rpctest.NewMemoryCluster(t)
	store, _ := network.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.FenceShard, func(context.Context, protocol.FenceRequest) (protocol.FenceResponse, error) { return response, nil })
		rpc.Handle(server, protocol.FindStoredNeedles, func(context.Context, protocol.FindStoredNeedlesRequest) (protocol.StoredNeedles, error) {
			return protocol.StoredNeedles{}, nil
		})
	})
	f.recorder.Client = network.NewClient(cluster.SiteA, cluster.DirectoryRole)
	f.recorder.State = stoppedStoresState{
		storeFixture{f, cluster.Node{Name: "a-3", Endpoint: store, Disks: []cluster.DiskID{3}}}, map[cluster.DiskID]state.Disk{2: {Node: "a-2"}, 3: {ID: 3, Node: "a-3"}},
	}
	created.WriterProcess, created.WriteReplicas[cluster.SiteA][1] = writerProcess, cluster.WriteReplica{Shard: 3, Disk: 3, Node: "a-3"}
	f.local.MustApply(state.SealVolume{Volume: f.volume, FinalLength: new(cluster.Sequence(0)), IsExact: true})
	f.setVolume(f.local.MustApply(state.CreateVolume{Volume: created}).Volume)
	f.sendReport(3, metadata.UploadOrigin{})
	seal.Volume, seal.FinalLength, seal.IsExact, seal.MayHaveTail = f.volume, new(cluster.Sequence(3)), true, true
	f.local.MustApply(seal)
	return f
}

func TestStoppedStoreDelaysNoUnrelatedErasure(t *testing.T) {
	const otherProcess = writerProcess + 1
	witness := protocol.FenceResponse{LengthSource: protocol.Authoritative, NeedleCount: 3}
	for name, test := range map[string]struct {
		stoppedProcess   cluster.ProcessID
		defersOwnReplica bool
		seal             state.SealVolume
		response         protocol.FenceResponse
		isBlocked        bool
	}{
		"the writer has reported every append": {otherProcess, true, state.SealVolume{HasSentCount: true, SentCount: 3}, witness, false},
		"the writer has an unreported append":  {otherProcess, true, state.SealVolume{HasSentCount: true, SentCount: 4}, witness, true},
		"the writer is gone too":               {otherProcess, true, state.SealVolume{}, witness, true},
		"the writer's own store":               {writerProcess, true, state.SealVolume{}, witness, false},
		"a volume of cluster version 5":        {writerProcess, false, state.SealVolume{}, witness, true},
		"the other store has restarted":        {writerProcess, true, state.SealVolume{}, protocol.FenceResponse{LengthSource: protocol.Restarted, NeedleCount: 3}, true},
		"the other store has dropped a record": {writerProcess, true, state.SealVolume{}, protocol.FenceResponse{LengthSource: protocol.Authoritative, NeedleCount: 3, UnconfirmedCount: 1}, true},
	} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				created := cluster.Volume{DefersOwnReplica: test.defersOwnReplica}
				created.WriteReplicas[cluster.SiteA][0] = cluster.WriteReplica{Shard: 2, Disk: 2, Node: "a-2", Process: test.stoppedProcess}
				unsettled := newStoppedWriterFixture(t, created, test.seal, test.response).listUnsettled()
				require.Empty(t, unsettled.Blocker)
				require.Equal(t, test.isBlocked, len(unsettled.PossibleRepeats.Volumes) > 0, unsettled.PossibleRepeats.Blocker)
			})
		})
	}
}
