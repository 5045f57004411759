package store

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/clock"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/volume"
	"github.com/mipic/haystore/internal/wakeup"
)

const (
	// mountConcurrency fills the command queue of a SATA disk.
	mountConcurrency = 32
	mountBackoff     = 2 * time.Second
)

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
func (d *Disk) recordMountProgress() { d.health.setMountProgress(clock.Now()) }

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
	d.lastOpenedAt.Store(int64(clock.Now()))
	switch {
	case err == nil:
		d.mountCopy(opened)
	case isResourceShortage(err):
		return err
	default:
		d.logger.Error("copy is unreadable", "volume", name.Volume, "copy", name.Copy, "error", err)
		d.RecordError(err)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.unreadable[name] = struct{}{}
	}
	return nil
}

// mountCopy makes a copy visible to readers, jobs and reports.
func (d *Disk) mountCopy(opened *volume.Copy) *Copy {
	held := &Copy{Copy: opened, Disk: d}
	d.store.catalog.addCopy(held)
	d.tombstones.AddCopy(held.GetInfo().Volume)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.copies[held.getName()] = held
	delete(d.unreadable, held.getName())
	return held
}

// unmountCopy returns nil if the copy was not mounted.
func (d *Disk) unmountCopy(name volume.Name) *Copy {
	d.mutex.Lock()
	held := d.copies[name]
	delete(d.copies, name)
	delete(d.unreadable, name)
	d.mutex.Unlock()
	if held != nil {
		d.store.catalog.removeCopy(held)
		d.tombstones.RemoveCopy(name.Volume)
	}
	return held
}

// queueRecoveredGaps queues the needles that recovery could not read, waiting for room in the queue.
func (d *Disk) queueRecoveredGaps(ctx context.Context) {
	for _, held := range d.ListCopies() {
		for _, sequence := range held.ListBadNeedles() {
			d.store.badNeedles.awaitPush(ctx, cluster.NeedleKey{Volume: held.GetInfo().Volume, Sequence: sequence})
		}
	}
}
