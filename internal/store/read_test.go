package store

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestEachReadIsOneDiskRead(t *testing.T) {
	f := startFixture(t)
	f.createWriteReplica(1, 6)
	require.NoError(t, f.readNeedle(1, 0))
	endpoint, _ := f.cluster.StartServer(cluster.SiteA, cluster.NodeRole, f.RegisterHandlers)
	client := f.cluster.NewClient(cluster.SiteA, cluster.NodeRole)

	for _, isCached := range []bool{false, true} {
		var readCount, byteCount atomic.Int64
		f.setHook(func(operation vfs.Operation) error {
			if operation.Kind == vfs.OpTryRead && !isCached {
				return vfs.ErrWouldBlock
			}
			if operation.Kind == vfs.OpTryRead || operation.Kind == vfs.OpRead {
				readCount.Add(1)
				byteCount.Add(operation.Length)
			}
			return nil
		})
		whole := newReadRequest(1, 5)
		for _, request := range []protocol.ReadRequest{whole, {Needle: whole.Needle, Offset: 65_584, Length: 65_544}, {Needle: whole.Needle}} {
			_, data, err := rpc.CallPayload(t.Context(), client, endpoint, protocol.ReadNeedle, request)
			require.NoError(t, err)
			require.Equal(t, string(buildRecord(request.Needle)[request.Offset:][:request.Length]), string(data.Bytes))
			require.EqualValues(t, min(request.Length, 1), readCount.Swap(0))
			require.EqualValues(t, request.Length, byteCount.Swap(0))
		}
	}
	require.EqualValues(t, 5, f.getCounter("haystore_store_reads_total"))
	require.EqualValues(t, 5, f.getCounter("haystore_store_disk_reads_total"))
}

func TestReadErrorsAreNeverEvidenceOfADelete(t *testing.T) {
	f := startFixture(t)
	build, _ := f.beginReplica(f.disks[0], 1, 3, 1)
	_, err := build.Commit()
	require.NoError(t, err)
	require.ErrorIs(t, f.readNeedle(1, 1), errcode.ErrNotHeld, "dropped without a tombstone")
	require.ErrorIs(t, f.readNeedle(1, 3), errcode.ErrNotHeld, "beyond the end")
	require.ErrorIs(t, f.readNeedle(2, 0), errcode.ErrNotHeld, "unknown volume")
	for _, span := range [][2]int{{-1, 1}, {0, -1}, {0, 1 << 40}, {1 << 62, 1}, {0, 1 << 20}} {
		_, err := f.ReadNeedle(t.Context(), protocol.ReadRequest{Needle: cluster.NeedleKey{Volume: 1}, Offset: span[0], Length: span[1]})
		require.Equal(t, errcode.Invalid, errcode.GetCode(err), "span %v", span)
	}
}

func TestStoreThatMissedADeleteServesNothingUntilItHasCaughtUp(t *testing.T) {
	f := startFixture(t)
	f.createWriteReplica(1, 2)
	require.NoError(t, f.readNeedle(1, 0))
	f.stop()
	for _, directory := range f.directories {
		directory.deleteNeedles(1, 0)
		directory.setDown(true)
	}
	f.startStore()
	require.NoError(t, f.disks[0].AwaitMount(t.Context()))
	require.ErrorIs(t, f.readNeedleOnce(1, 0), errcode.ErrNoLease)
	require.ErrorIs(t, f.CheckLease(t.Context(), cluster.NeedleKey{Volume: 1}), errcode.ErrNoLease)
	_, err := f.TryReadNeedle(newReadRequest(1, 0))
	require.ErrorIs(t, err, errcode.ErrWouldBlock)
	require.False(t, f.IsReady())

	f.directories[cluster.SiteB].setDown(false)
	require.ErrorIs(t, f.readNeedle(1, 0), errcode.ErrDeleted)
	require.NoError(t, f.readNeedle(1, 1))
	f.waitUntilReady()
}

func TestDeleteDuringADiskReadWins(t *testing.T) {
	f := startFixture(t)
	f.createWriteReplica(1, 1)
	require.NoError(t, f.readNeedle(1, 0))
	stalled := f.stallOperations(vfs.OpRead, volume.DataSuffix)
	outcome := make(chan error)
	go func() { outcome <- f.readNeedleOnce(1, 0) }()
	f.waitUntilBlocked(stalled, 1)

	f.directories[cluster.SiteA].deleteNeedles(1, 0)
	f.waitUntil("the tombstone is pushed", func() bool { return f.IsDeleted(cluster.NeedleKey{Volume: 1}) })
	stalled.resume()
	require.ErrorIs(t, <-outcome, errcode.ErrDeleted)

	f.directories[cluster.SiteA].setDown(true)
	_, err := f.TryReadNeedle(newReadRequest(1, 0))
	require.ErrorIs(t, err, errcode.ErrDeleted)
}

func TestHungDiskShedsReadsAndBlocksNothingElse(t *testing.T) {
	f := newFixture(t, "/disk", "/other")
	f.options.Config.MaxPendingReads = 4
	f.startStore()
	f.createWriteReplica(1, 1)
	build, _ := f.beginReplica(f.disks[1], 2, 2, 1)
	_, err := build.Commit()
	require.NoError(t, err)
	require.NoError(t, f.readNeedle(2, 0))

	stalled := f.stallOperations(vfs.OpRead, "/disk/")
	outcomes := make(chan error)
	for range 4 {
		go func() { outcomes <- f.readNeedleOnce(1, 0) }()
	}
	f.waitUntilBlocked(stalled, 4)
	require.Equal(t, errcode.Overloaded, errcode.GetCode(f.readNeedle(1, 0)))
	_, err = f.TryReadNeedle(newReadRequest(1, 0))
	require.ErrorIs(t, err, errcode.ErrWouldBlock)
	require.NoError(t, f.readNeedle(2, 0))
	require.Positive(t, f.getDiskReport().OldestPending)

	stalled.resume()
	for range 4 {
		require.NoError(t, <-outcomes)
	}
	require.NoError(t, f.readNeedle(1, 0))
	f.waitUntil("nothing is pending", func() bool { return f.getDiskReport().OldestPending == 0 })
}

func TestFailedReadUsesAnotherShardAndQueuesOneRepair(t *testing.T) {
	f := newFixture(t, "/disk", "/other")
	f.startStore()
	f.createWriteReplica(1, 2)
	build, _ := f.beginReplica(f.disks[1], 1, 2, 1)
	_, err := build.Commit()
	require.NoError(t, err)
	require.NoError(t, f.readNeedle(1, 1), "only the older copy has it")

	f.evictAndFailReads("/other/")
	require.NoError(t, f.readNeedle(1, 0))
	f.evictAndFailReads("/")
	require.Equal(t, errcode.Unavailable, errcode.GetCode(f.readNeedle(1, 0)))

	key, err := f.TakeBadNeedle(t.Context())
	require.NoError(t, err)
	require.Equal(t, cluster.NeedleKey{Volume: 1}, key)
	require.Empty(t, f.badNeedles.keys)
}

func TestCancelledDiskReadReportsNoBadNeedle(t *testing.T) {
	f := newFixture(t, "/disk")
	f.startStore()
	f.createWriteReplica(1, 2)
	require.NoError(t, f.readNeedle(1, 0))
	f.evictAndFailReads("/other/")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := f.ReadNeedle(ctx, newReadRequest(1, 1))
	require.Empty(t, f.badNeedles.keys)
	require.ErrorContains(t, err, errReadAbandoned.Error())
}

func (f *fixture) evictAndFailReads(pathPrefix string) {
	f.setHook(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpTryRead {
			return vfs.ErrWouldBlock
		}
		if operation.Kind == vfs.OpRead && strings.HasPrefix(operation.Path, pathPrefix) {
			return syscall.EIO
		}
		return nil
	})
}

func TestReadsSucceedThroughoutACompactionSwitch(t *testing.T) {
	f := startFixture(t)
	replaced := f.createWriteReplica(1, 2).getRemovalOrder()
	require.NoError(t, f.readNeedle(1, 0))
	var isDone atomic.Bool
	outcome := make(chan error, 1)
	go func() {
		var err error
		for err == nil && !isDone.Load() {
			err = f.readNeedleOnce(1, 0)
		}
		outcome <- err
	}()
	for range 20 {
		build, order := f.beginReplica(f.disks[0], 1, 2, 1)
		_, err := build.Commit()
		require.NoError(t, err)
		f.inspectAndRemove(replaced)
		replaced = order
	}
	isDone.Store(true)
	require.NoError(t, <-outcome)
}

func TestReadFindsAShardThatWasAddedWhileItsOnlyShardWasRemoved(t *testing.T) {
	f := startFixture(t)
	replaced := f.createWriteReplica(1, 2).getRemovalOrder()
	var switchShards sync.Once
	request := protocol.ReadRequest{Needle: cluster.NeedleKey{Volume: 1}, Length: needle.HeaderSize}
	data, err := f.catalog.findVolume(1).readShards(request, func(held *Shard, request protocol.ReadRequest) (buffer.Ref, error) {
		switchShards.Do(func() {
			build, _ := f.beginReplica(f.disks[0], 1, 2, 1)
			_, err := build.Commit()
			require.NoError(t, err)
			f.inspectAndRemove(replaced)
		})
		return held.readFromDisk(t.Context(), request)
	})
	require.NoError(t, err)
	data.Release()
}

func TestHotVolumesAreRankedByReadRate(t *testing.T) {
	f := startFixture(t)
	for id := range cluster.VolumeID(3) {
		f.createWriteReplica(id, 1)
		for range 10 * id {
			require.NoError(t, f.readNeedle(id, 0))
		}
	}
	end := f.readRates.since.Add(readRateInterval)
	require.Equal(t, []protocol.VolumeReadRate{{Volume: 2, ReadsPerSecond: 2}, {Volume: 1, ReadsPerSecond: 1}}, f.readRates.takeHotVolumes(end))
	require.Empty(t, f.readRates.takeHotVolumes(end.Add(readRateInterval)))
}
