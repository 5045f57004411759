package store

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func (f *fakeDirectory) discardAttempts(_ context.Context, request []protocol.LosingAttempt) (outcomes []protocol.AttemptOutcome, _ error) {
	f.runLocked(func() { outcomes = slices.Repeat([]protocol.AttemptOutcome{f.attemptOutcome}, len(request)) })
	return outcomes, nil
}

func (f *fakeDirectory) checkTornTail(context.Context, cluster.NeedleKey) (isUnneeded bool, _ error) {
	f.runLocked(func() { isUnneeded = f.isTailUnneeded })
	return isUnneeded, nil
}

func TestShardIsKeptUntilItsEarlierAttemptsAreSettled(t *testing.T) {
	f := startFixture(t)
	f.directories[0].runLocked(func() { f.directories[0].attemptOutcome = protocol.AttemptDiscarded })
	replica, builder := f.createWriteReplica(1, 0), needletest.NewRecordBuilder([]byte("hedge"), "")
	builder.SetEarlierAttempts([]needle.Attempt{{Key: cluster.NeedleKey{Volume: 2}}})
	replica.sendBytes(builder.Bind(cluster.NeedleKey{Volume: 1}, testSalt).Bytes)
	require.NoError(t, replica.awaitOutcome())
	replica.closeAndAwaitReport()
	shard, now := f.ListShards(1)[0], time.Now()
	reportTwice := func(interval time.Duration) []needle.Attempt {
		shard.Disk.reportDueAttempts(t.Context(), shard.Disk.reportDueAttempts(t.Context(), nil, now), now.Add(interval))
		return shard.ListEarlierAttempts()
	}
	require.NotEmpty(t, reportTwice(attemptRetention))
	require.ErrorContains(t, f.tryRemoval(replica.getRemovalOrder()), "yet to settle 1 earlier attempts")

	f.directories[0].runLocked(func() { f.directories[0].attemptOutcome = protocol.AttemptSettled })
	require.NotEmpty(t, reportTwice(time.Second))
	require.Empty(t, reportTwice(attemptRetention))
	f.inspectAndRemove(replica.getRemovalOrder())
}

func TestAttemptsAreComparedWithTheStoredHeaders(t *testing.T) {
	f := startFixture(t)
	request := protocol.CheckAttemptsRequest{Shard: f.createWriteReplica(1, 3).getRemovalOrder()}
	for sequence := range cluster.Sequence(4) {
		header, err := needle.ParseHeader(buildRecord(cluster.NeedleKey{Volume: 1, Sequence: sequence}), testSalt)
		require.NoError(t, err)
		request.Attempts = append(request.Attempts, header.GetAttempt(testSalt))
	}
	request.Attempts[1].HeaderChecksum++
	f.directories[0].deleteNeedles(1, 2)
	f.waitUntil("the store has the tombstone", func() bool { return f.IsDeleted(request.Attempts[2].Key) })
	outcomes, err := f.checkAttempts(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []protocol.AttemptOutcome{protocol.AttemptDiscarded, protocol.AttemptKept, protocol.AttemptSettled, protocol.AttemptDiscarded}, outcomes)
	request.MayLag = true
	outcomes, err = f.checkAttempts(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []protocol.AttemptOutcome{protocol.AttemptDiscarded, protocol.AttemptKept, protocol.AttemptSettled, protocol.AttemptAbsent}, outcomes)
}

func TestTornTailCountsAsStoredUntilTheDirectoryPermitsItsPurge(t *testing.T) {
	f := startFixture(t)
	path := f.createWriteReplica(1, 1).getPath(volume.DataSuffix)
	intactBytes := f.ListShards(1)[0].GetState().SizeBytes
	f.stop()
	contents, err := vfs.ReadFile(f.memory, path)
	require.NoError(t, err)
	require.NoError(t, vfs.WriteFileAtomically(f.memory, path, append(contents, buildRecord(cluster.NeedleKey{Volume: 1, Sequence: 1})[:50_000]...)))
	f.startStore()
	f.waitUntilReady()
	isStored := func() bool {
		found, err := f.findStoredNeedles(t.Context(), protocol.FindStoredNeedlesRequest{Volume: 1, Needles: metadata.NewNeedleSet(roaring.BitmapOf(1))})
		return err != nil || !found.Needles.IsZero()
	}
	require.NoError(t, f.ListShards(1)[0].purgeUnneededTail(t.Context()))
	require.True(t, isStored())
	f.directories[0].runLocked(func() { f.directories[0].isTailUnneeded = true })
	f.waitUntil("the tail is purged", func() bool { return !isStored() })
	sizeBytes, err := f.memory.GetSize(path)
	require.NoError(t, err)
	require.Equal(t, intactBytes, sizeBytes)
}
