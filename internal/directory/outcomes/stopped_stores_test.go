package outcomes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
)

// stoppedStoresState adds registered disks without a running owner to the fixture's topology.
type stoppedStoresState struct {
	*fixture
	disks map[cluster.DiskID]state.Disk
}

func (s stoppedStoresState) ReadTopology(read func(*replicated.Topology)) {
	s.fixture.ReadTopology(func(topology *replicated.Topology) {
		topology.Disks = s.disks
		read(topology)
	})
}

func TestAppendOnlyOnStoppedStoresKeepsItsRepeatPending(t *testing.T) {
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
}
