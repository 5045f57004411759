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

// mountCopies opens the disk's copies, each of which is served as soon as it is open. It fails only when ctx
// ends: a disk that cannot be listed is retried, because an empty inventory would declare its copies lost.
func (d *Disk) mountCopies(ctx context.Context) error {
	startedAt := time.Now()
	// Debris costs only space, so a disk that has become read-only is still served.
	if err := d.trackWrite(d.files.RemovePartialFiles); err != nil {
		d.logger.Warn("cannot remove unfinished files", "error", err)
	}
	for {
		err := d.openCopies(ctx)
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
	close(d.mounted)
	d.logger.Info("disk mounted", "id", d.ID, "copy_count", len(d.ListCopies()), "duration", time.Since(startedAt))
	return nil
}

// recordMountProgress keeps the scan for a lost index from looking like a hung disk, all of whose copies the
// directory would rebuild.
func (d *Disk) recordMountProgress() { d.health.setMountProgress(d.store.clock.Now()) }

// recordScanProgress ignores the scans of retryUnreadFiles, which follow the mount.
func (d *Disk) recordScanProgress() {
	if !d.isMounted() {
		d.recordMountProgress()
	}
}

func (d *Disk) openCopies(ctx context.Context) error {
	d.recordMountProgress()
	defer d.health.setMountProgress(0)
	names, err := d.files.List()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(mountConcurrency)
	for _, name := range names {
		if ctx.Err() == nil && d.findCopy(name) == nil {
			group.Go(func() error { return d.openCopy(name) })
		}
	}
	return group.Wait()
}

// openCopy returns only errors that are no evidence against the copy.
func (d *Disk) openCopy(name volume.Name) error {
	opened, err := d.files.Open(name)
	d.recordMountProgress()
	d.lastOpenedAt.Store(int64(d.store.clock.Now()))
	switch {
	case err == nil:
		d.mountCopy(opened)
	case isResourceShortage(err):
		return err
	default:
		d.logger.Error("cannot open a shard; its files are kept", "volume", name.Volume, "copy", name.Copy, "error", err)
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
		for _, held := range d.ListCopies() {
			if held.GetState().UnreadBytes > 0 {
				names = append(names, held.getName())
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
				d.remountCopy(name, opened)
			}
		}
	}
}

// remountCopy mounts a reopened shard, unless it has been removed meanwhile or no more of it is readable than before.
func (d *Disk) remountCopy(name volume.Name, opened *volume.Copy) {
	d.mountMutex.Lock()
	defer d.mountMutex.Unlock()
	previous := d.findCopy(name)
	if !d.isUnreadable(name) && (previous == nil || opened.GetState().UnreadBytes >= previous.GetState().UnreadBytes) {
		return
	}
	d.reporter.queueChange(d.mountCopy(opened))
	d.logger.Info("shard reopened", "volume", name.Volume, "copy", name.Copy, "unread_bytes", opened.GetState().UnreadBytes)
	if previous != nil {
		d.withdrawCopy(previous)
		_ = previous.Close() // it takes no appends, so this performs no I/O
	}
}

// mountCopy makes a copy visible to readers, jobs and reports.
func (d *Disk) mountCopy(opened *volume.Copy) *Copy { return d.mountBuiltCopy(opened, time.Time{}) }

func (d *Disk) mountBuiltCopy(opened *volume.Copy, builtAt time.Time) *Copy {
	held := &Copy{Copy: opened, Disk: d, BuiltAt: builtAt}
	d.store.catalog.addCopy(held)
	d.tombstones.AddCopy(held.GetInfo().Volume)
	d.mutex.Lock()
	d.copies[held.getName()] = held
	delete(d.unreadable, held.getName())
	d.mutex.Unlock()
	if d.isReleased() { // releaseDisk may have missed this copy
		d.store.catalog.removeCopy(held)
	}
	if err := opened.GetState().CheckComplete(); err != nil {
		held.MarkDamaged(err)
	}
	return held
}

// unmountCopy returns nil if the copy was not mounted.
func (d *Disk) unmountCopy(name volume.Name) *Copy {
	d.mountMutex.Lock()
	defer d.mountMutex.Unlock()
	d.mutex.Lock()
	held := d.copies[name]
	delete(d.copies, name)
	delete(d.unreadable, name)
	d.mutex.Unlock()
	if held != nil {
		d.withdrawCopy(held)
	}
	return held
}

// withdrawCopy hides a copy from readers and jobs.
func (d *Disk) withdrawCopy(held *Copy) {
	d.store.catalog.removeCopy(held)
	d.tombstones.RemoveCopy(held.GetInfo().Volume)
}

// queueRecoveredGaps queues the needles that recovery could not read, waiting for room in the queue.
func (d *Disk) queueRecoveredGaps(ctx context.Context) {
	for _, held := range d.ListCopies() {
		for _, sequence := range held.ListBadNeedles() {
			d.store.badNeedles.awaitPush(ctx, cluster.NeedleKey{Volume: held.GetInfo().Volume, Sequence: sequence})
		}
	}
}
