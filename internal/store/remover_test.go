package store

import (
	"bytes"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func (f *fixture) tryRemoval(shard metadata.ShardAddress) error {
	inspection, err := f.inspectShard(f.t.Context(), protocol.InspectShardRequest{Shard: shard, IsCandidate: true})
	if err == nil {
		_, err = f.removeShard(f.t.Context(), protocol.RemoveShardRequest{Shard: shard, Permit: inspection.Permit})
	}
	return err
}

func (f *fixture) inspectAndRemove(shard metadata.ShardAddress) {
	f.waitUntil("the removal succeeds", func() bool { return f.tryRemoval(shard) == nil })
}

func (f *fixture) mustInspect(request protocol.InspectShardRequest) protocol.ShardInspection {
	inspection, err := f.inspectShard(f.t.Context(), request)
	require.NoError(f.t, err)
	return inspection
}

// commitReplica builds a replica of needles 0 to 3, without needle 1.
func (f *fixture) commitReplica() metadata.ShardAddress {
	build, shard := f.beginReplica(f.disks[0], 1, 4, 1)
	_, err := build.Commit()
	require.NoError(f.t, err)
	return shard
}

func TestRemovalSucceedsOnlyOnceDurable(t *testing.T) {
	f := startFixture(t)
	shard, other := f.commitReplica(), f.createWriteReplica(2, 1)
	f.failOperations(vfs.OpSyncDirectory, "/volumes")
	require.Error(t, f.tryRemoval(shard))
	f.stallOperations(vfs.OpSyncDirectory, "/volumes").resume()
	f.inspectAndRemove(shard)

	f.restartAfterPowerLoss()
	inventory := f.fetchInventory()
	require.Len(t, inventory, 1)
	require.Equal(t, other.request.WriteReplica.Shard, inventory[0].Info.Shard)
}

func TestShardThatCannotBeUnlinkedStaysMounted(t *testing.T) {
	f := startFixture(t)
	shard := f.commitReplica()
	f.failOperations(vfs.OpRemove, volume.DataSuffix)
	require.Error(t, f.tryRemoval(shard))
	require.Equal(t, []uint32{0, 2, 3}, f.mustInspect(protocol.InspectShardRequest{Shard: shard}).Held.ToBitmap().ToArray())
}

func TestRemovalNeedsThePermitOfTheLatestInspection(t *testing.T) {
	f := startFixture(t)
	shard := f.commitReplica()
	requireRefusal := func(permit protocol.RemovalPermit) {
		t.Helper()
		_, err := f.removeShard(t.Context(), protocol.RemoveShardRequest{Shard: shard, Permit: permit})
		require.Equal(t, errcode.Conflict, errcode.GetCode(err))
		require.NotNil(t, f.FindShardByID(shard.Volume, shard.Shard))
	}
	requireRefusal(0)
	for _, isCandidate := range []bool{false, true} {
		permit := f.mustInspect(protocol.InspectShardRequest{Shard: shard, IsCandidate: true}).Permit
		f.mustInspect(protocol.InspectShardRequest{Shard: shard, IsCandidate: isCandidate})
		requireRefusal(permit)
	}
	name := volume.Name{Volume: shard.Volume, Shard: shard.Shard}
	requireRefusal(f.disks[0].removalPermits.issuePermit(name, f.clock.Now().Add(-protocol.RemovalPermitLifetime)))
}

func TestInspectionReadsTheNeedlesToCheck(t *testing.T) {
	f := startFixture(t)
	shard := f.commitReplica()
	path := "/disk/volumes/" + volume.Name{Volume: shard.Volume, Shard: shard.Shard}.String() + volume.DataSuffix
	data, err := vfs.ReadFile(f.memory, path)
	require.NoError(t, err)
	data[bytes.Index(data, buildRecord(cluster.NeedleKey{Volume: 1, Sequence: 2}))+needle.HeaderSize] ^= 1
	require.NoError(t, vfs.WriteFileAtomically(f.memory, path, data))
	f.restartAfterPowerLoss()

	inspection := f.mustInspect(protocol.InspectShardRequest{Shard: shard, Check: metadata.NewNeedleSet(roaring.BitmapOf(2, 3))})
	require.Equal(t, []uint32{0, 3}, inspection.Held.ToBitmap().ToArray())
	require.Equal(t, []uint32{0, 3}, roaring.Flip(inspection.Excluded.ToBitmap(), 0, cluster.MaxNeedleCount).ToArray())
}

func TestFileThatDoesNotOpenMayHoldAnyNeedle(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 3)
	f.stop()
	f.failOperations(vfs.OpOpen, volume.DataSuffix)
	require.NoError(t, vfs.RemoveIfExists(f.memory, o.getPath(volume.IndexSuffix)))
	f.startStore()
	require.Zero(t, f.mustInspect(protocol.InspectShardRequest{Shard: o.getRemovalOrder()}).Excluded)
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.PartlyRead}, o.fenceShard())
}

func TestRemovalOrderPreventsALateCreation(t *testing.T) {
	f := startFixture(t)
	o := f.assignWriteReplica(1)
	f.inspectAndRemove(o.getRemovalOrder())
	require.Equal(t, errcode.Conflict, errcode.GetCode(o.openSink(t.Context())))
	_, err := f.BeginBuild(t.Context(), f.disks[0].ID, cluster.ShardInfo{Volume: 1, Shard: o.request.WriteReplica.Shard}, 0, nil)
	require.Equal(t, errcode.Conflict, errcode.GetCode(err))
}

func TestRemovalOrderCancelsABuild(t *testing.T) {
	f := startFixture(t)
	build, order := f.beginReplica(f.disks[0], 1, 3, 1)
	require.Error(t, f.tryRemoval(order))
	<-build.ctx.Done()
	require.Error(t, f.tryRemoval(order))
	_, err := build.Commit()
	require.Equal(t, errcode.Conflict, errcode.GetCode(err))
	f.inspectAndRemove(order)
	require.Empty(t, f.listFiles("/disk/volumes"))
}

func TestRemovalOrderDuringACommitLeavesNoFile(t *testing.T) {
	f := startFixture(t)
	build, order := f.beginReplica(f.disks[0], 1, 3, 1)
	stalled := f.stallOperations(vfs.OpRename, volume.DataSuffix)
	committed := make(chan error)
	go func() {
		_, err := build.Commit()
		committed <- err
	}()
	f.waitUntilBlocked(stalled, 1)
	require.Error(t, f.tryRemoval(order))
	<-build.ctx.Done()
	require.Error(t, f.tryRemoval(order))

	stalled.resume()
	require.NoError(t, <-committed)
	f.inspectAndRemove(order)
	require.Empty(t, f.listFiles("/disk/volumes"))
	require.Empty(t, f.ListShards(1))
}

func TestGarbageIsMeasuredWithoutDroppedNeedles(t *testing.T) {
	f := startFixture(t)
	measured, err := f.measureGarbage(t.Context(), protocol.MeasureGarbageRequest{Shard: f.commitReplica(), Garbage: metadata.NewNeedleSet(roaring.BitmapOf(1, 2))})
	require.NoError(t, err)
	getLength := func(sequence cluster.Sequence) int {
		return len(buildRecord(cluster.NeedleKey{Volume: 1, Sequence: sequence}))
	}
	require.EqualValues(t, 1, measured.GarbageCount)
	require.EqualValues(t, getLength(2), measured.GarbageBytes)
	require.EqualValues(t, getLength(0)+getLength(2)+getLength(3), measured.TotalBytes)
}
