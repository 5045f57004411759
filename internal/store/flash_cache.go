package store

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/flashcache"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// A disk's flash cache has the secret of a needle only while a shard on that disk has the needle: a purge or a removal
// erases the entry first, and a mount erases those without a shard. So whatever proves the shard's erasure covers the cache.

const (
	// cacheKeysFileName is on a hard disk. cacheDirectoryName is on a flash disk, and has a ring for each hard disk's ID.
	cacheKeysFileName  = "cache-keys"
	cacheDirectoryName = "cache"
	// cacheBytesPerEntry is below the mean image, and sizes the cache's memory.
	cacheBytesPerEntry = 96 << 10
	// A ring grows only while its flash disk has 1/cacheGrowthDivisor of its capacity free.
	cacheGrowthDivisor  = 16
	maxQueuedAdmissions = 64
)

// flashCache caches the popular images of one hard disk.
type flashCache struct {
	*flashcache.Cache
	// flash is the disk of the ring, or nil.
	flash      atomic.Pointer[Disk]
	candidates chan flashcache.Candidate
}

func (d *Disk) initializeFlashCache() {
	d.flashCache.candidates = make(chan flashcache.Candidate, maxQueuedAdmissions)
	d.flashCache.Cache = flashcache.New(flashcache.Options{
		FS: d.FS, TablePath: filepath.Join(d.Path, cacheKeysFileName),
		IsStored: func(key cluster.NeedleKey) bool { return d.findCacheableShard(key) != nil },
	})
}

// findCacheableShard returns the disk's shard with the live needle, or nil. The next mount completes an intent, whose
// needles the shard may not list as purged.
func (d *Disk) findCacheableShard(key cluster.NeedleKey) *Shard {
	for _, shard := range d.store.ListShards(key.Volume) {
		if _, err := shard.LocateRange(key.Sequence, 0, 0); err == nil && shard.Disk == d && !shard.GetState().HasIntent && !d.store.IsDeleted(key) {
			return shard
		}
	}
	return nil
}

// loadFlashCache follows the opening of the shards, and precedes their first purge, removal or report.
func (d *Disk) loadFlashCache() {
	if err := d.flashCache.Load(); err != nil {
		d.logger.Warn("cannot load the flash cache, which starts empty", "error", err)
		d.RecordError(err)
	}
}

// eraseUnstoredEntries follows the unmounting of a shard of the volume.
func (d *Disk) eraseUnstoredEntries(id cluster.VolumeID) error {
	resume, err := d.flashCache.Erase(id, func(key cluster.NeedleKey) bool { return d.findCacheableShard(key) == nil })
	resume()
	return err
}

// findCacheDisk returns the flash disk among disks that has d's ring, or nil.
func (d *Disk) findCacheDisk(disks []*Disk) *Disk {
	flashDisks := slices.DeleteFunc(slices.Clone(disks), func(other *Disk) bool { return !other.IsFlash })
	if d.IsFlash || len(flashDisks) == 0 || d.store.config.FlashCacheShare == 0 {
		return nil
	}
	return flashDisks[uint64(d.ID)%uint64(len(flashDisks))]
}

// locateFlashCache divides a flash disk's share evenly among its rings.
func (d *Disk) locateFlashCache(disks []*Disk) (flash *Disk, _ flashcache.Location) {
	if flash = d.findCacheDisk(disks); flash == nil {
		return nil, flashcache.Location{}
	}
	ringCount := int64(1)
	for _, other := range disks {
		if other != d && other.findCacheDisk(disks) == flash {
			ringCount++
		}
	}
	capacityBytes := int64(d.store.config.FlashCacheShare*float64(flash.space.capacityBytes.Load())) / ringCount
	return flash, flashcache.Location{
		Path: filepath.Join(flash.Path, cacheDirectoryName, d.ID.String()), CapacityBytes: capacityBytes,
		MaxEntryCount: int(min(capacityBytes/cacheBytesPerEntry, d.store.flashCacheMemory/flashcache.EntryMemoryBytes/int64(len(disks)))),
	}
}

// removeUnusedRings frees the space of the hard disks that have left, or have their ring elsewhere now.
func (d *Disk) removeUnusedRings(disks []*Disk) error {
	directory := filepath.Join(d.Path, cacheDirectoryName)
	names, err := d.FS.ListDirectory(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if !slices.ContainsFunc(disks, func(owner *Disk) bool { return owner.ID.String() == name && owner.findCacheDisk(disks) == d }) {
			err = errors.Join(err, vfs.RemoveIfExists(d.FS, filepath.Join(directory, name)))
		}
	}
	return err
}

// runFlashCache admits the disk's candidates, and follows the changes of the store's disks, until ctx ends.
func (d *Disk) runFlashCache(ctx context.Context) {
	for ctx.Err() == nil {
		d.store.diskMutex.RLock()
		disks, changed := d.store.disks, d.store.disksChanged
		d.store.diskMutex.RUnlock()
		flash, location := d.locateFlashCache(disks)
		d.flashCache.flash.Store(nil)
		if err := errors.Join(d.flashCache.SetLocation(location), d.removeUnusedRings(disks)); err != nil {
			d.logger.Warn("cannot open or remove a ring of the flash cache", "error", err)
		}
		d.flashCache.flash.Store(flash)
		for ctx.Err() == nil && !isClosed(changed) {
			select {
			case candidate := <-d.flashCache.candidates:
				d.admitToFlashCache(flash, candidate)
			case <-changed:
			case <-ctx.Done():
			}
		}
	}
}

// admitToFlashCache reads the record from the page cache, where the client's read has left it.
func (d *Disk) admitToFlashCache(flash *Disk, candidate flashcache.Candidate) {
	shard := d.findCacheableShard(candidate.Key)
	if shard == nil || flash == nil || flash.checkWritable() != nil || d.checkWritable() != nil || d.checkIdentityExists() != nil || flash.checkIdentityExists() != nil {
		return
	}
	extent, _ := shard.GetIndex().Locate(candidate.Key.Sequence)
	record, err := shard.ReadNeedle(candidate.Key.Sequence, 0, int(extent.Length))
	if err != nil {
		return // a client's read or a scrub reports the needle
	}
	defer record.Release()
	if _, err := needle.VerifyRecord(record.Bytes, candidate.Key, shard.GetInfo().Salt); err != nil {
		return
	}
	writtenBytes, err := d.flashCache.Admit(candidate, record, flash.space.getFreeBytes() > flash.space.capacityBytes.Load()/cacheGrowthDivisor)
	d.store.metrics.flashCacheWrittenBytes.Add(float64(writtenBytes))
	if err != nil {
		d.store.metrics.flashCacheErrors.Inc()
		flash.RecordError(err)
	}
}

// recordFlashCacheMiss follows a client's read from the shard. Before cluster version 6, an older build could purge a
// needle without its entry.
func (s *Shard) recordFlashCacheMiss(request protocol.ReadRequest) {
	cache := &s.Disk.flashCache
	extent, _ := s.GetIndex().Locate(request.Needle.Sequence)
	isWholeRecord := extent.Length-int64(request.Length) <= vfs.DirectAlignment
	if cache.flash.Load() == nil || !isWholeRecord || !s.Disk.store.hasVersion6.Load() {
		return
	}
	if candidate, isPopular := cache.RecordMiss(request.Needle, int(extent.Length)); isPopular {
		select {
		case cache.candidates <- candidate:
		default: // its next read offers it again
		}
	}
}

// readFromFlashCache returns the whole record, or an empty reference if the hard disk has to serve the read.
func (s *Shard) readFromFlashCache(ctx context.Context, request protocol.ReadRequest) (record buffer.Ref) {
	cache := &s.Disk.flashCache
	flash := cache.flash.Load()
	if flash == nil || !cache.Contains(request.Needle) || flash.isReleased() || flash.Scheduler.IsStalled() || !flash.pendingReads.TryAcquire(1) {
		return buffer.Ref{}
	}
	defer flash.pendingReads.Release(1)
	defer flash.health.endOperation(flash.health.beginOperation(s.Disk.store.clock.Now()))
	// A read of up to iosched.MaxImageBytes is never split.
	err := flash.Scheduler.ReadForeground(ctx, min(request.Length, needle.MaxImageLength), func(int, int) (err error) {
		record, err = cache.Read(request.Needle)
		return err
	})
	if err != nil && ctx.Err() == nil {
		s.Disk.store.metrics.flashCacheErrors.Inc()
		flash.RecordError(err)
	}
	if len(record.Bytes) < request.Offset+request.Length {
		record.Release()
		return buffer.Ref{}
	}
	return record
}
