package store

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/sys/machine"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// mountConcurrency fills the command queue of a SATA disk.
	mountConcurrency = 32
	mountBackoff     = 2 * time.Second
	// maxReopenBackoff spaces the attempts to read a file again, each of which may scan all of it.
	maxReopenBackoff = time.Hour
)

// getHandleCache returns the cache that all disks of the process share. It leaves seven eighths of the descriptors to
// connections and to files in use.
var getHandleCache = sync.OnceValue(func() *volume.HandleCache {
	const maxCachedFiles = 16_384
	return volume.NewHandleCache(min(machine.GetDescriptorLimit()/8, maxCachedFiles))
})

func (d *Disk) newVolumeDisk() *volume.Disk {
	options := volume.Options{Logger: d.logger, Handles: getHandleCache(), OnScanRead: d.recordScanProgress, IsIdle: d.Scheduler.IsIdle}
	if cache := d.store.cache; cache != nil {
		options.RecordCache = cache
	}
	return volume.NewDisk(d.FS, filepath.Join(d.Path, volumesDirectoryName), options)
}

// mountShards opens the disk's shards, each of which is served as soon as it is open. It fails only when ctx
// ends: a disk that cannot be listed is retried, because an empty inventory would declare its shards lost.
func (d *Disk) mountShards(ctx context.Context) error {
	startedAt := time.Now()
	// A disk that has become read-only is still served. The directory repeats the removal of its leftover files.
	removalErr := d.trackWrite(d.files.RemovePartialFiles)
	if removalErr != nil {
		d.logger.Warn("cannot remove unfinished files", "error", removalErr)
	}
	for {
		err := d.openShards(ctx)
		if err == nil && removalErr != nil {
			err = d.loadPartialShards()
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err == nil {
			break
		}
		d.logger.Error("cannot mount disk", "error", err)
		d.recordWriteError(err)
		wakeup.Sleep(ctx, mountBackoff)
	}
	d.loadFlashCache()
	close(d.mounted)
	d.logger.Info("disk mounted", "id", d.ID, "copy_count", len(d.ListShards()), "duration", time.Since(startedAt))
	return nil
}

func (d *Disk) loadPartialShards() error {
	names, err := d.files.ListPartialShards()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.partialShards = names
	return err
}

// recordMountProgress keeps the scan for a lost index from looking like a hung disk, all of whose shards the
// directory would rebuild.
func (d *Disk) recordMountProgress() { d.health.setMountProgress(d.store.clock.Now()) }

// recordScanProgress ignores the scans of retryUnreadFiles, which follow the mount.
func (d *Disk) recordScanProgress() {
	if !d.isMounted() {
		d.recordMountProgress()
	}
}

func (d *Disk) openShards(ctx context.Context) error {
	d.recordMountProgress()
	defer d.health.setMountProgress(0)
	names, err := d.files.List()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(mountConcurrency)
	for _, name := range names {
		if ctx.Err() == nil && d.findShard(name) == nil {
			group.Go(func() error { return d.openShard(name) })
		}
	}
	return group.Wait()
}

// openShard returns only errors that are no evidence against the shard.
func (d *Disk) openShard(name volume.Name) error {
	opened, err := d.files.Open(name)
	d.recordMountProgress()
	d.lastOpenedAt.Store(int64(d.store.clock.Now()))
	switch {
	case err == nil:
		d.mountStoredShard(opened)
	case isResourceShortage(err):
		return err
	default:
		d.logger.Error("cannot open a shard; its files are kept", "volume", name.Volume, "copy", name.Shard, "error", err)
		d.RecordError(err)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.unreadable[name] = err
	}
	return nil
}

// unopenedFile is a data file that the store cannot use. It may hold any needle of its volume.
type unopenedFile struct {
	Name           volume.Name
	Err            error
	IsNewerVersion bool
}

func isVersionError(err error) bool { return errors.Is(err, volume.ErrUnknownVersion) }

func (d *Disk) listUnopenedFiles() (files []unopenedFile) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name, err := range d.unreadable {
		files = append(files, unopenedFile{Name: name, Err: err, IsNewerVersion: isVersionError(err)})
	}
	return files
}

// isNewerVersion reports whether a later build wrote the shard, which this one must leave alone.
func (d *Disk) isNewerVersion(name volume.Name) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return isVersionError(d.unreadable[name])
}

// retryUnreadFiles opens the files that the mount could not open or read in full, until none remains or ctx ends.
func (d *Disk) retryUnreadFiles(ctx context.Context) {
	for backoff := mountBackoff; ctx.Err() == nil; backoff = min(2*backoff, maxReopenBackoff) {
		var names []volume.Name
		for _, file := range d.listUnopenedFiles() {
			if !file.IsNewerVersion {
				names = append(names, file.Name)
			}
		}
		for _, shard := range d.ListShards() {
			if shard.GetState().UnreadBytes > 0 {
				names = append(names, shard.getName())
			}
		}
		if len(names) == 0 {
			return
		}
		wakeup.Sleep(ctx, backoff)
		for _, name := range names {
			if ctx.Err() != nil {
				return
			}
			if opened, err := d.files.Open(name); err == nil {
				d.remountShard(name, opened)
			}
		}
	}
}

// remountShard mounts a reopened shard, unless it has been removed meanwhile or no more of it is readable than before.
func (d *Disk) remountShard(name volume.Name, opened *volume.Shard) {
	d.mountMutex.Lock()
	defer d.mountMutex.Unlock()
	previous := d.findShard(name)
	if d.isUnreadable(name) || previous != nil && opened.GetState().UnreadBytes < previous.GetState().UnreadBytes {
		d.replaceShardLocked(previous, opened)
	}
}

// RescanWithSalt indexes the needles that records in uploaded content have hidden, if the shard has lost its metadata.
func (sh *Shard) RescanWithSalt(salt uint32) error {
	if !sh.IsSaltDisputed() || sh.GetInfo().Salt == salt || !sh.isRescanning.CompareAndSwap(false, true) {
		return nil
	}
	defer sh.isRescanning.Store(false)
	opened, err := sh.Disk.files.OpenWithSalt(sh.getName(), &salt)
	if err != nil || opened.GetInfo().Salt != salt {
		return err
	}
	sh.Disk.mountMutex.Lock()
	defer sh.Disk.mountMutex.Unlock()
	if sh.Disk.findShard(sh.getName()) == sh {
		sh.Disk.replaceShardLocked(sh, opened)
	}
	return nil
}

// replaceShardLocked needs mountMutex. previous may be nil.
func (d *Disk) replaceShardLocked(previous *Shard, opened *volume.Shard) {
	d.reporter.queueChange(d.mountStoredShard(opened))
	d.logger.Info("shard reopened", "volume", opened.GetInfo().Volume, "copy", opened.GetInfo().Shard, "unread_bytes", opened.GetState().UnreadBytes)
	if previous != nil {
		d.withdrawShard(previous)
		_ = previous.Close() // it takes no appends, so this performs no I/O
	}
}

// mountStoredShard is mountShard for a file that this process may not have written.
func (d *Disk) mountStoredShard(opened *volume.Shard) *Shard {
	shard := &Shard{Shard: opened, Disk: d}
	shard.isUnverified.Store(opened.GetInfo().Volume < d.unverifiedEnd)
	return d.publishShard(shard)
}

// mountShard makes a shard visible to readers, jobs and reports.
func (d *Disk) mountShard(opened *volume.Shard) *Shard { return d.mountBuiltShard(opened, time.Time{}) }

func (d *Disk) mountBuiltShard(opened *volume.Shard, builtAt time.Time) *Shard {
	return d.publishShard(&Shard{Shard: opened, Disk: d, BuiltAt: builtAt})
}

func (d *Disk) publishShard(shard *Shard) *Shard {
	d.store.catalog.addShard(shard)
	d.tombstones.AddShard(shard.GetInfo().Volume)
	d.mutex.Lock()
	d.shards[shard.getName()] = shard
	if shard.GetState().IsOpen {
		d.appendableShards[shard.getName()] = shard
	}
	delete(d.unreadable, shard.getName())
	d.mutex.Unlock()
	if d.isReleased() { // releaseDisk may have missed this shard
		d.store.catalog.removeShard(shard)
	}
	if err := shard.GetState().CheckComplete(); err != nil {
		shard.MarkDamaged(err)
	}
	if shard.queueAttemptReport(); shard.HasTornTail() {
		d.tornTailAdded.Notify()
	}
	return shard
}

// unmountShard returns nil if the shard was not mounted.
func (d *Disk) unmountShard(name volume.Name) *Shard {
	d.mountMutex.Lock()
	defer d.mountMutex.Unlock()
	d.mutex.Lock()
	shard := d.shards[name]
	delete(d.shards, name)
	delete(d.unreadable, name)
	d.mutex.Unlock()
	if shard != nil {
		d.withdrawShard(shard)
	}
	return shard
}

// withdrawShard hides a shard from readers and jobs.
func (d *Disk) withdrawShard(shard *Shard) {
	d.store.catalog.removeShard(shard)
	d.store.purgeCache(shard)
	d.tombstones.RemoveShard(shard.GetInfo().Volume)
}

// queueRecoveredGaps queues the needles that recovery could not read, waiting for room in the queue.
func (d *Disk) queueRecoveredGaps(ctx context.Context) {
	for _, shard := range d.ListShards() {
		for _, sequence := range shard.ListBadNeedles() {
			d.store.badNeedles.awaitPush(ctx, cluster.NeedleKey{Volume: shard.GetInfo().Volume, Sequence: sequence})
		}
	}
}
