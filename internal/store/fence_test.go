package store

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestFenceAnswersDuringAHungSyncAndTheBatchIsNeverAcknowledged(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 3)
	stalled := f.stallOperations(vfs.OpSync, volume.DataSuffix)
	o.sendRecords(2)
	f.waitUntilBlocked(stalled, 1)

	endpoint, _ := f.cluster.StartServer(cluster.SiteA, cluster.NodeRole, f.RegisterHandlers)
	remoteDirectory := f.cluster.NewClient(cluster.SiteB, cluster.DirectoryRole)
	lengthSource, err := rpc.Call(t.Context(), remoteDirectory, endpoint, protocol.FenceShard, protocol.FenceRequest{Volume: 1, WriteReplica: o.request.WriteReplica})
	require.NoError(t, err)
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Authoritative, NeedleCount: 3, UnconfirmedCount: 2}, lengthSource)

	stalled.resume()
	require.Equal(t, errcode.Conflict, errcode.GetCode(o.awaitOutcome()))
	require.False(t, f.awaitReport(o.request.WriteReplica.Shard).Open)
	require.EqualValues(t, 3, o.getDurableCount())
	require.Equal(t, lengthSource, o.fenceShard())
}

func TestFenceCoversEveryAcknowledgementUnderLoad(t *testing.T) {
	f := startFixture(t)
	for id := range cluster.VolumeID(50) {
		o := f.createWriteReplica(id, 0)
		fenced := make(chan protocol.FenceResponse)
		o.sendRecords(int(id % 7))
		go func() { fenced <- o.fenceShard() }()
		o.sendRecords(5)
		lengthSource := <-fenced
		o.sendRecords(1)
		require.Error(t, o.awaitOutcome())
		require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Authoritative, NeedleCount: o.getDurableCount(), UnconfirmedCount: lengthSource.UnconfirmedCount}, lengthSource)
		require.GreaterOrEqual(t, f.awaitReport(o.request.WriteReplica.Shard).End, lengthSource.NeedleCount)
	}
}

func TestFencePreventsCreation(t *testing.T) {
	f := startFixture(t)
	o := f.assignWriteReplica(1)
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Authoritative}, o.fenceShard())
	require.Equal(t, errcode.Conflict, errcode.GetCode(o.openSink(t.Context())))
	require.Empty(t, f.listFiles("/disk/volumes"))
}

func TestForgottenClaimsNeitherAdmitAnWriteReplicaNorTestifyToZero(t *testing.T) {
	f := startFixture(t)
	closed, open, fenced := f.createWriteReplica(1, 3), f.createWriteReplica(2, 2), f.assignWriteReplica(3)
	closed.closeAndAwaitReport()
	f.waitUntil("the claim has ended", func() bool {
		return f.claims.revokeClaim(volume.Name{Volume: 1, Shard: closed.request.WriteReplica.Shard}, errFenced).writer == nil
	})
	fenced.fenceShard()
	for id := range cluster.ShardID(2 * maxEndedClaims) {
		f.claims.revokeClaim(volume.Name{Shard: id}, errRemovalOrdered)
	}
	require.Len(t, f.claims.claims, maxEndedClaims+1)

	require.Equal(t, errcode.Conflict, errcode.GetCode(fenced.openSink(t.Context())))
	for range 2 {
		require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Restarted, NeedleCount: 3}, closed.fenceShard())
	}
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Authoritative, NeedleCount: 2}, open.fenceShard())
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Authoritative}, f.assignWriteReplica(5).fenceShard())
	f.createWriteReplica(4, 1)
}

func TestFenceDuringCreationFailsTheOpen(t *testing.T) {
	f := startFixture(t)
	o := f.assignWriteReplica(1)
	stalled := f.stallOperations(vfs.OpSync, volume.DataSuffix)
	opened := make(chan error)
	go func() { opened <- o.openSink(t.Context()) }()
	f.waitUntilBlocked(stalled, 1)
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Authoritative}, o.fenceShard())

	stalled.resume()
	require.Equal(t, errcode.Conflict, errcode.GetCode(<-opened))
	require.False(t, f.awaitReport(o.request.WriteReplica.Shard).Open)
}

func TestCountOfARunningProcessIsExactWhateverBecameOfTheFile(t *testing.T) {
	f := startFixture(t)
	removed, damaged := f.createWriteReplica(1, 3), f.createWriteReplica(2, 3)
	f.inspectAndRemove(removed.getRemovalOrder())
	f.FindShardByID(2, damaged.request.WriteReplica.Shard).MarkDamaged(errors.New("test"))
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Authoritative, NeedleCount: 3}, removed.fenceShard())
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Authoritative, NeedleCount: 3}, damaged.fenceShard())
}

func TestRestartedWriteReplicaCountsPastABadNeedle(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 4)
	torn := f.memory.CloneAfterPowerLoss(1, 0)
	data, err := vfs.ReadFile(torn, o.getPath(volume.DataSuffix))
	require.NoError(t, err)
	offset := bytes.Index(data, buildRecord(cluster.NeedleKey{Volume: 1, Sequence: 2}))
	clear(data[offset:][:needle.Alignment])
	require.NoError(t, vfs.WriteFileAtomically(torn, o.getPath(volume.DataSuffix), data))
	f.restartOn(torn)
	f.waitUntilReady()
	f.FindShardByID(1, o.request.WriteReplica.Shard).MarkDamaged(errors.New("no copy has needle 2"))
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Restarted, NeedleCount: 4}, o.fenceShard())
}

func TestRestartedStoreIsNeverAuthoritative(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 2)
	rolledBack := f.memory.CloneAfterPowerLoss(1, 0)
	o.sendRecords(3)
	require.NoError(t, o.awaitOutcome())
	newer := f.createWriteReplica(2, 1)

	f.restartAfterPowerLoss()
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Restarted, NeedleCount: 5}, o.fenceShard())

	f.restartOn(rolledBack)
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Restarted, NeedleCount: 2}, o.fenceShard())
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Restarted}, newer.fenceShard())
	require.ErrorIs(t, f.readNeedle(1, 4), errcode.ErrNotHeld)

	f.restartOn(vfs.NewMemory())
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.DiskAbsent}, o.fenceShard())
	require.ErrorIs(t, f.readNeedle(1, 0), errcode.ErrNotHeld)
}

func TestFileTruncatedUnderTheProcessDoesNotShortenTheFenceResult(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 3)
	file, err := f.memory.Open(o.getPath(volume.DataSuffix), vfs.ReadWrite)
	require.NoError(t, err)
	require.NoError(t, file.Truncate(4096))
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Authoritative, NeedleCount: 3}, o.fenceShard())
}

func TestContestedDiskIsFencedButGivesNoExactCount(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 3)
	f.disks[0].isClone.Store(true)
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Restarted, NeedleCount: 3}, o.fenceShard())
	f.waitUntil("the copy is closed", func() bool { return !f.FindShardByID(1, o.request.WriteReplica.Shard).GetState().IsOpen })
}

func TestFenceWaitsForTheMount(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 3)
	f.stop()
	stalled := f.stallOperations(vfs.OpRead, volume.IndexSuffix)
	f.startStore()
	f.waitUntilBlocked(stalled, 1)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := f.fenceShard(ctx, protocol.FenceRequest{Volume: 1, WriteReplica: o.request.WriteReplica})
	require.ErrorContains(t, err, "not mounted yet")
	stalled.resume()
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Restarted, NeedleCount: 3}, o.fenceShard())
}
