package store

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/flashcache"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// cacheFixture has needles 0, 2 and 3 of volume 1 on a hard disk, whose page cache is always empty.
type cacheFixture struct {
	*fixture
	shard             metadata.ShardAddress
	hardDiskReadCount atomic.Int64
	// fault, if set, runs before each operation.
	fault atomic.Pointer[vfs.Hook]
}

var cachedKey = cluster.NeedleKey{Volume: 1, Sequence: 2}

func startCacheFixture(t *testing.T, version cluster.Version) *cacheFixture {
	f := &cacheFixture{fixture: newFixture(t, "/disk", "/flash")}
	f.options.FlashDiskPaths, f.options.FlashCacheMemory = []string{"/flash"}, 1<<20
	f.setHook(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpTryRead {
			return vfs.ErrWouldBlock
		}
		if operation.Kind == vfs.OpRead && strings.HasSuffix(operation.Path, volume.DataSuffix) {
			f.hardDiskReadCount.Add(1)
		}
		if fault := f.fault.Load(); fault != nil {
			return (*fault)(operation)
		}
		return nil
	})
	f.startStore()
	f.shard = f.commitReplica()
	f.exchangeHeartbeat(protocol.HeartbeatResponse{ClusterVersion: version})
	return f
}

func (f *cacheFixture) setFault(fault vfs.Hook) { f.fault.Store(&fault) }

func (f *cacheFixture) failPath(pathPart string) {
	f.setFault(func(operation vfs.Operation) error {
		if strings.Contains(operation.Path, pathPart) {
			return syscall.EIO
		}
		return nil
	})
}

// waitUntilCached reads the needle until a read takes no access to the hard disk.
func (f *cacheFixture) waitUntilCached() {
	f.waitUntil("the needle is served from flash", func() bool {
		previousCount := f.hardDiskReadCount.Load()
		require.NoError(f.t, f.readNeedle(cachedKey.Volume, cachedKey.Sequence))
		return f.hardDiskReadCount.Load() == previousCount
	})
}

// startWithSyncedEntry returns a fixture whose entry survives a power loss.
func startWithSyncedEntry(t *testing.T) *cacheFixture {
	f := startCacheFixture(t, cluster.Version6)
	f.waitUntilCached()
	f.restartOn(f.memory.CloneAfterPowerLoss(1, 1))
	f.waitUntilReady()
	f.waitUntilCached() // the new process has no cluster version, so it admits nothing
	require.True(t, f.hasDurableSecret())
	return f
}

// hasDurableSecret reports whether the key table would have the needle after a power loss.
func (f *cacheFixture) hasDurableSecret() bool {
	cache := flashcache.New(flashcache.Options{
		FS: f.memory.CloneAfterPowerLoss(1, 0), TablePath: "/disk/" + cacheKeysFileName, IsStored: func(cluster.NeedleKey) bool { return true },
	})
	defer cache.Close()
	require.NoError(f.t, cache.Load())
	return cache.Contains(cachedKey)
}

func (f *cacheFixture) purgeCachedNeedle() error {
	return f.FindShardByID(f.shard.Volume, f.shard.Shard).PurgeNeedles(f.t.Context(), roaring.BitmapOf(uint32(cachedKey.Sequence)), nil, nil)
}

func TestFlashCacheServesRangesAndHoldsNoPlaintext(t *testing.T) {
	f := startWithSyncedEntry(t)
	record, previousCount := buildRecord(cachedKey), f.hardDiskReadCount.Load()
	data, err := f.ReadNeedle(t.Context(), protocol.ReadRequest{Needle: cachedKey, Offset: 70_000, Length: 5000})
	require.NoError(t, err)
	require.Equal(t, record[70_000:75_000], data.Bytes)
	data.Release()
	require.Equal(t, previousCount, f.hardDiskReadCount.Load())

	ring, err := vfs.ReadFile(f.memory, "/flash/cache/"+f.shard.Disk.String())
	require.NoError(t, err)
	require.Greater(t, len(ring), len(record))
	require.False(t, bytes.Contains(ring, record[1000:1032]))
	for _, disk := range f.ListDisks() {
		otherFiles, err := disk.listOtherFiles()
		require.NoError(t, err)
		require.Empty(t, otherFiles)
	}
}

func TestFlashCacheAdmitsNothingBeforeVersion6(t *testing.T) {
	f := startCacheFixture(t, cluster.Version5)
	f.waitUntil("the ring has a disk", func() bool { return f.disks[0].flashCache.flash.Load() != nil })
	for range 20 {
		require.NoError(t, f.readNeedle(cachedKey.Volume, cachedKey.Sequence))
	}
	_, isPopular := f.disks[0].flashCache.RecordMiss(cachedKey, 1)
	require.False(t, isPopular)
	require.NotContains(t, f.listFiles("/disk"), cacheKeysFileName)
}

func TestFlashCacheIsBehindTheTombstones(t *testing.T) {
	f := startWithSyncedEntry(t)
	f.directories[0].deleteNeedles(cachedKey.Volume, uint32(cachedKey.Sequence))
	f.waitUntil("the read fails", func() bool {
		return errcode.GetCode(f.readNeedle(cachedKey.Volume, cachedKey.Sequence)) == errcode.Deleted
	})
	require.True(t, f.disks[0].flashCache.Contains(cachedKey))
}

func TestFailedFlashFallsBackToTheHardDisk(t *testing.T) {
	f := startWithSyncedEntry(t)
	f.failPath("/flash")
	require.NoError(t, f.readNeedle(cachedKey.Volume, cachedKey.Sequence))
	require.Equal(t, 1.0, f.getCounter("haystore_store_flash_cache_errors_total"))
}

func TestHungFlashBlocksNeitherLaterReadsNorAPurge(t *testing.T) {
	f := startWithSyncedEntry(t)
	flashReads := f.stallOperations(vfs.OpRead, "/flash/cache/")
	blockedResult := make(chan error, 1)
	go func() { blockedResult <- f.readNeedleOnce(cachedKey.Volume, cachedKey.Sequence) }()
	f.waitUntilBlocked(flashReads, 1)
	f.waitUntil("the flash disk is stalled", f.disks[1].Scheduler.IsStalled)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	context.AfterFunc(ctx, flashReads.resume)
	require.NoError(t, f.readNeedle(cachedKey.Volume, cachedKey.Sequence))
	require.EqualValues(t, 1, flashReads.blockedCount.Load())

	f.directories[0].deleteNeedles(cachedKey.Volume, uint32(cachedKey.Sequence))
	f.waitUntil("the store has the tombstone", func() bool { return f.IsDeleted(cachedKey) })
	require.NoError(t, f.purgeCachedNeedle())
	require.False(t, f.hasDurableSecret())
	require.NoError(t, ctx.Err())
	flashReads.resume()
	require.Error(t, <-blockedResult, "the read has the key from before the purge")
}

func TestRingDoesNotGrowOnAnAlmostFullFlashDisk(t *testing.T) {
	const capacityBytes = 64 << 20
	f := startCacheFixture(t, cluster.Version5) // only this test admits
	f.stop()
	f.memory.SetCapacity(capacityBytes)
	require.NoError(t, vfs.WriteFile(f.memory, "/filler", make([]byte, capacityBytes-capacityBytes/cacheGrowthDivisor)))
	f.startStore()
	hardDisk, flash := f.disks[0], f.disks[1]
	f.waitUntil("the ring has a disk", func() bool { return hardDisk.flashCache.flash.Load() != nil })
	admitNeedle := func() {
		flash.refreshSpace()
		for range 2 * 4 { // the write budget is a quarter of the missed bytes
			if candidate, isPopular := hardDisk.flashCache.RecordMiss(cachedKey, len(buildRecord(cachedKey))); isPopular {
				hardDisk.admitToFlashCache(flash, candidate)
			}
		}
	}
	admitNeedle()
	require.False(t, hardDisk.flashCache.Contains(cachedKey))
	require.NoError(t, f.memory.Remove("/filler"))
	admitNeedle()
	require.True(t, hardDisk.flashCache.Contains(cachedKey))
}

func TestShardProvesNoErasureBeforeItsKeyTableIsSynced(t *testing.T) {
	f := startWithSyncedEntry(t)
	f.stop()
	tableSyncs := f.stallOperations(vfs.OpSync, cacheKeysFileName)
	f.startStore()
	f.waitUntilBlocked(tableSyncs, 1)
	listShards := func() []cluster.ShardID {
		stored, err := f.findStoredNeedles(t.Context(), protocol.FindStoredNeedlesRequest{Volume: cachedKey.Volume})
		require.NoError(t, err)
		return stored.Shards
	}
	require.Empty(t, listShards())
	tableSyncs.resume()
	require.NoError(t, f.disks[0].AwaitMount(t.Context()))
	require.Equal(t, []cluster.ShardID{f.shard.Shard}, listShards())
}

func TestErasureOfAShardsNeedleCoversTheFlashCache(t *testing.T) {
	for name, erase := range map[string]func(*cacheFixture){
		"purge":   func(f *cacheFixture) { require.NoError(f.t, f.purgeCachedNeedle()) },
		"removal": func(f *cacheFixture) { f.inspectAndRemove(f.shard) },
		"removal beside a shard on another disk": func(f *cacheFixture) {
			build, moved := f.beginReplica(f.disks[1], cachedKey.Volume, 4, 1)
			_, err := build.Commit()
			require.NoError(f.t, err)
			f.inspectAndRemove(f.shard)
			require.False(f.t, f.hasDurableSecret())
			f.inspectAndRemove(moved)
		},
		"purge beside a failed flash disk": func(f *cacheFixture) {
			f.failPath("/flash")
			require.NoError(f.t, f.purgeCachedNeedle())
		},
		"purge after the key table has failed": func(f *cacheFixture) {
			f.failPath(cacheKeysFileName)
			require.Error(f.t, f.purgeCachedNeedle())
			require.Error(f.t, f.tryRemoval(f.shard))
			stored, err := f.findStoredNeedles(f.t.Context(), protocol.FindStoredNeedlesRequest{Volume: 1, Needles: metadata.NewNeedleSet(roaring.BitmapOf(2))})
			require.NoError(f.t, err)
			require.False(f.t, stored.Needles.ToBitmap().IsEmpty())
			f.fault.Store(nil)
			require.NoError(f.t, f.purgeCachedNeedle())
		},
		"shard that is gone at the next start": func(f *cacheFixture) {
			f.stop()
			for _, name := range f.listFiles("/disk/volumes") {
				require.NoError(f.t, f.memory.Remove("/disk/volumes/"+name))
			}
			f.startStore()
			require.NoError(f.t, f.disks[0].AwaitMount(f.t.Context()))
		},
		"purge without the flash disk": func(f *cacheFixture) {
			f.options.DiskPaths = []string{"/disk"}
			f.restartAfterPowerLoss()
			require.NoError(f.t, f.disks[0].AwaitMount(f.t.Context()))
			require.NoError(f.t, f.purgeCachedNeedle())
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startWithSyncedEntry(t)
			erase(f)
			require.False(t, f.hasDurableSecret())
			require.Error(t, f.readNeedle(cachedKey.Volume, cachedKey.Sequence))
		})
	}
}

func TestCompactionOnOneDiskKeepsTheFlashCache(t *testing.T) {
	f := startWithSyncedEntry(t)
	replacement := f.commitReplica()
	f.inspectAndRemove(f.shard)
	f.waitUntilCached()
	f.inspectAndRemove(replacement)
	require.False(t, f.hasDurableSecret())
}

func TestReleasedHardDiskFreesItsRing(t *testing.T) {
	f := startWithSyncedEntry(t)
	_, err := f.releaseDisk(t.Context(), protocol.ReleaseDiskRequest{Process: f.node.Process, Disk: f.shard.Disk})
	require.NoError(t, err)
	f.waitUntil("the ring is removed", func() bool { return !slices.Contains(f.listFiles("/flash/cache"), f.shard.Disk.String()) })
}
