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
	o := f.createOriginal(1, 3)
	stalled := f.stallOperations(vfs.OpSync, volume.DataSuffix)
	o.sendRecords(2)
	f.waitUntilBlocked(stalled, 1)

	endpoint, _ := f.cluster.StartServer(cluster.SiteA, cluster.NodeRole, f.RegisterHandlers)
	remoteDirectory := f.cluster.NewClient(cluster.SiteB, cluster.DirectoryRole)
	testimony, err := rpc.Call(t.Context(), remoteDirectory, endpoint, protocol.FenceCopy, protocol.FenceRequest{Volume: 1, Original: o.request.Original})
	require.NoError(t, err)
	require.Equal(t, protocol.FenceResponse{Testimony: protocol.Authoritative, NeedleCount: 3}, testimony)

	stalled.resume()
	require.Equal(t, errcode.Conflict, errcode.GetCode(o.awaitOutcome()))
	require.False(t, f.awaitReport(o.request.Original.Copy).Open)
	require.EqualValues(t, 3, o.getDurableCount())
	require.Equal(t, testimony, o.fenceCopy())
}

func TestFenceCoversEveryAcknowledgementUnderLoad(t *testing.T) {
	f := startFixture(t)
	for id := range cluster.VolumeID(50) {
		o := f.createOriginal(id, 0)
		fenced := make(chan protocol.FenceResponse)
		o.sendRecords(int(id % 7))
		go func() { fenced <- o.fenceCopy() }()
		o.sendRecords(5)
		testimony := <-fenced
		o.sendRecords(1)
		require.Error(t, o.awaitOutcome())
		require.Equal(t, protocol.FenceResponse{Testimony: protocol.Authoritative, NeedleCount: o.getDurableCount()}, testimony)
		require.GreaterOrEqual(t, f.awaitReport(o.request.Original.Copy).End, testimony.NeedleCount)
	}
}

func TestFencePreventsCreation(t *testing.T) {
	f := startFixture(t)
	o := f.assignOriginal(1)
	require.Equal(t, protocol.FenceResponse{Testimony: protocol.Authoritative}, o.fenceCopy())
	require.Equal(t, errcode.Conflict, errcode.GetCode(o.openSink(t.Context())))
	require.Empty(t, f.listFiles("/disk/volumes"))
}

func TestForgottenClaimsNeitherAdmitAnOriginalNorTestifyToZero(t *testing.T) {
	f := startFixture(t)
	closed, open, fenced := f.createOriginal(1, 3), f.createOriginal(2, 2), f.assignOriginal(3)
	closed.closeAndAwaitReport()
	f.waitUntil("the claim has ended", func() bool {
		return f.claims.revokeClaim(volume.Name{Volume: 1, Copy: closed.request.Original.Copy}, errFenced).writer == nil
	})
	fenced.fenceCopy()
	for id := range cluster.CopyID(2 * maxEndedClaims) {
		f.claims.revokeClaim(volume.Name{Copy: id}, errRemovalOrdered)
	}
	require.Len(t, f.claims.claims, maxEndedClaims+1)

	require.Equal(t, errcode.Conflict, errcode.GetCode(fenced.openSink(t.Context())))
	for range 2 {
		require.Equal(t, protocol.FenceResponse{Testimony: protocol.Restarted, NeedleCount: 3}, closed.fenceCopy())
	}
	require.Equal(t, protocol.FenceResponse{Testimony: protocol.Authoritative, NeedleCount: 2}, open.fenceCopy())
	require.Equal(t, protocol.FenceResponse{Testimony: protocol.Authoritative}, f.assignOriginal(5).fenceCopy())
	f.createOriginal(4, 1)
}

func TestFenceDuringCreationFailsTheOpen(t *testing.T) {
	f := startFixture(t)
	o := f.assignOriginal(1)
	stalled := f.stallOperations(vfs.OpSync, volume.DataSuffix)
	opened := make(chan error)
	go func() { opened <- o.openSink(t.Context()) }()
	f.waitUntilBlocked(stalled, 1)
	require.Equal(t, protocol.FenceResponse{Testimony: protocol.Authoritative}, o.fenceCopy())

	stalled.resume()
	require.Equal(t, errcode.Conflict, errcode.GetCode(<-opened))
	require.False(t, f.awaitReport(o.request.Original.Copy).Open)
}

func TestCountOfARunningProcessIsExactWhateverBecameOfTheFile(t *testing.T) {
	f := startFixture(t)
	removed, damaged := f.createOriginal(1, 3), f.createOriginal(2, 3)
	f.inspectAndRemove(removed.getRemovalOrder())
	f.FindCopy(2, damaged.request.Original.Copy).MarkDamaged(errors.New("test"))
	require.Equal(t, protocol.FenceResponse{Testimony: protocol.Authoritative, NeedleCount: 3}, removed.fenceCopy())
	require.Equal(t, protocol.FenceResponse{Testimony: protocol.Authoritative, NeedleCount: 3}, damaged.fenceCopy())
}

func TestRestartedWriteReplicaCountsPastABadNeedle(t *testing.T) {
	f := startFixture(t)
	o := f.createOriginal(1, 4)
	torn := f.memory.CloneAfterPowerLoss(1, 0)
	data, err := vfs.ReadFile(torn, o.getPath(volume.DataSuffix))
	require.NoError(t, err)
	offset := bytes.Index(data, buildRecord(cluster.NeedleKey{Volume: 1, Sequence: 2}))
	clear(data[offset:][:needle.Alignment])
	require.NoError(t, vfs.WriteFileAtomically(torn, o.getPath(volume.DataSuffix), data))
	f.restartOn(torn)
	f.waitUntilReady()
	f.FindCopy(1, o.request.Original.Copy).MarkDamaged(errors.New("no copy has needle 2"))
	require.Equal(t, protocol.FenceResponse{Testimony: protocol.Restarted, NeedleCount: 4}, o.fenceCopy())
}

func TestRestartedStoreIsNeverAuthoritative(t *testing.T) {
	f := startFixture(t)
	o := f.createOriginal(1, 2)
	rolledBack := f.memory.CloneAfterPowerLoss(1, 0)
	o.sendRecords(3)
	require.NoError(t, o.awaitOutcome())
	newer := f.createOriginal(2, 1)

	f.restartAfterPowerLoss()
	require.Equal(t, protocol.FenceResponse{Testimony: protocol.Restarted, NeedleCount: 5}, o.fenceCopy())

	f.restartOn(rolledBack)
	require.Equal(t, protocol.FenceResponse{Testimony: protocol.Restarted, NeedleCount: 2}, o.fenceCopy())
	require.Equal(t, protocol.FenceResponse{Testimony: protocol.Restarted}, newer.fenceCopy())
	require.ErrorIs(t, f.readNeedle(1, 4), errcode.ErrNotHeld)

	f.restartOn(vfs.NewMemory())
	require.Equal(t, protocol.FenceResponse{Testimony: protocol.NoTestimony}, o.fenceCopy())
	require.ErrorIs(t, f.readNeedle(1, 0), errcode.ErrNotHeld)
}

func TestFileTruncatedUnderTheProcessDoesNotShortenTestimony(t *testing.T) {
	f := startFixture(t)
	o := f.createOriginal(1, 3)
	file, err := f.memory.Open(o.getPath(volume.DataSuffix), vfs.ReadWrite)
	require.NoError(t, err)
	require.NoError(t, file.Truncate(4096))
	require.Equal(t, protocol.FenceResponse{Testimony: protocol.Authoritative, NeedleCount: 3}, o.fenceCopy())
}

func TestContestedDiskIsFencedButGivesNoExactCount(t *testing.T) {
	f := startFixture(t)
	o := f.createOriginal(1, 3)
	f.disks[0].isClone.Store(true)
	require.Equal(t, protocol.FenceResponse{Testimony: protocol.Restarted, NeedleCount: 3}, o.fenceCopy())
	f.waitUntil("the copy is closed", func() bool { return !f.FindCopy(1, o.request.Original.Copy).GetState().IsOpen })
}

func TestFenceWaitsForTheMount(t *testing.T) {
	f := startFixture(t)
	o := f.createOriginal(1, 3)
	f.stop()
	stalled := f.stallOperations(vfs.OpRead, volume.IndexSuffix)
	f.startStore()
	f.waitUntilBlocked(stalled, 1)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := f.fenceCopy(ctx, protocol.FenceRequest{Volume: 1, Original: o.request.Original})
	require.ErrorContains(t, err, "not mounted yet")
	stalled.resume()
	require.Equal(t, protocol.FenceResponse{Testimony: protocol.Restarted, NeedleCount: 3}, o.fenceCopy())
}
