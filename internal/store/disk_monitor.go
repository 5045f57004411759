package store

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// spaceRefreshInterval bounds how long a change that another program makes to the free space goes unnoticed.
const spaceRefreshInterval = 5 * time.Second

// monitorDisk keeps the disk's free space and sync latency current, so that heartbeats need no I/O.
func (d *Disk) monitorDisk(ctx context.Context) {
	var lastProbeAt clock.Instant
	for ctx.Err() == nil {
		if d.space.refusesWrites.Load() && d.trackPending(d.recreateProbe) == nil {
			d.space.refusesWrites.Store(false)
		}
		d.refreshSpace()
		if lastProbeAt == 0 || d.store.clock.Now() >= d.health.getNextProbeTime(lastProbeAt) {
			_ = d.measureSync(d.writeProbe) // it records the error
			lastProbeAt = d.store.clock.Now()
		}
		d.monitorWakeup.Wait(ctx, min(spaceRefreshInterval, d.health.getNextProbeTime(lastProbeAt).Sub(d.store.clock.Now())))
	}
}

func (d *Disk) requestProbe() {
	if d.health.requestProbe() {
		d.monitorWakeup.Notify()
	}
}

// recreateProbe shows that the file system allocates inodes and blocks, which overwriting the probe does not.
func (d *Disk) recreateProbe() error {
	if err := d.checkIdentityExists(); err != nil {
		return err
	}
	return vfs.WriteFileAtomically(d.FS, filepath.Join(d.Path, probeFileName), make([]byte, vfs.DirectAlignment))
}

// checkIdentityExists fails if the disk has been unmounted or wiped under the running process. A file that is created
// then would keep the next process from formatting the directory.
func (d *Disk) checkIdentityExists() error {
	_, err := d.FS.GetSize(filepath.Join(d.Path, identityFileName))
	return err
}

// writeProbe writes and syncs one block.
func (d *Disk) writeProbe() error {
	if err := d.checkIdentityExists(); err != nil {
		return err
	}
	path := filepath.Join(d.Path, probeFileName)
	file, err := d.FS.Open(path, vfs.ReadWrite)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = d.FS.Open(path, vfs.Create)
	}
	if err != nil {
		return err
	}
	if err = file.WriteAt(0, make([]byte, vfs.DirectAlignment)); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
