package store

import (
	"context"
	"errors"
	"io/fs"
	"math/bits"
	"path/filepath"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	purgeReserveFileName = "purge-reserve"
	// maxPurgeReserveBytes covers an index file with the intent of the largest needle.
	maxPurgeReserveBytes = 32 << 20
	// purgeReserveDivisor bounds the share of a small disk.
	purgeReserveDivisor = 128
)

// purgeReserve is a preallocated file. Unlike the reserve of diskSpace, other programs cannot use its blocks.
type purgeReserve struct {
	// mutex is held during I/O.
	mutex sync.Mutex
	// allocatedBytes counts only what this process has allocated.
	allocatedBytes int64
}

// RunPurgeReserves maintains each disk's purge reserve until ctx ends. Before cluster version 5, its file would fail an older build's audit.
func (s *Store) RunPurgeReserves(ctx context.Context, getClusterVersion func() cluster.Version) {
	s.RunOnEachDisk(ctx, func(ctx context.Context, disk *Disk) {
		for ; ctx.Err() == nil; wakeup.Sleep(ctx, spaceRefreshInterval) {
			if getClusterVersion() < cluster.Version5 {
				continue
			}
			if err := disk.GrowPurgeReserve(); err != nil {
				disk.logger.Debug("cannot allocate the purge reserve", "error", err)
			}
		}
	})
}

// GrowPurgeReserve makes the purge reserve exceed the disk's largest shard, within its bounds and the free space.
// A flash disk gets none, because a full one demotes its volumes.
func (d *Disk) GrowPurgeReserve() error {
	var largestBytes int64
	for _, shard := range d.ListShards() {
		largestBytes = max(largestBytes, shard.GetState().SizeBytes)
	}
	computeSize := func() int64 {
		return min(1<<bits.Len64(uint64(largestBytes+vfs.DirectAlignment)), maxPurgeReserveBytes, d.space.capacityBytes.Load()/purgeReserveDivisor)
	}
	d.purgeReserve.mutex.Lock()
	defer d.purgeReserve.mutex.Unlock()
	if d.IsFlash || largestBytes == 0 || computeSize() <= d.purgeReserve.allocatedBytes || d.checkWritable() != nil {
		return nil
	}
	d.refreshSpace() // the file keeps its blocks, so an outdated estimate would take them from compactions for good
	sizeBytes := computeSize()
	if sizeBytes <= d.purgeReserve.allocatedBytes {
		return nil
	}
	// A purge may have shrunk an existing file, which therefore grows within the reserve of diskSpace too.
	storedBytes, err := d.FS.GetSize(filepath.Join(d.Path, purgeReserveFileName))
	return d.runWithSpace(max(sizeBytes-storedBytes, 0), err == nil, func() error { return d.allocatePurgeReserveLocked(sizeBytes) })
}

func (d *Disk) allocatePurgeReserveLocked(sizeBytes int64) error {
	if err := d.checkIdentityExists(); err != nil {
		return err
	}
	path := filepath.Join(d.Path, purgeReserveFileName)
	file, err := d.FS.Open(path, vfs.ReadWrite)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = d.FS.Open(path, vfs.Create)
	}
	if err != nil {
		return err
	}
	if err = file.Allocate(0, sizeBytes); err == nil {
		d.purgeReserve.allocatedBytes = sizeBytes
	}
	return errors.Join(err, file.Close())
}

// runWithPurgeReserve calls purge while the blocks of the purge reserve are free, and then allocates them again.
func (d *Disk) runWithPurgeReserve(purge func() error) error {
	d.purgeReserve.mutex.Lock()
	defer d.purgeReserve.mutex.Unlock()
	path := filepath.Join(d.Path, purgeReserveFileName)
	if sizeBytes, err := d.FS.GetSize(path); err == nil && d.truncateFile(path) == nil {
		d.purgeReserve.allocatedBytes = 0
		defer func() {
			// A longer index file, or another writer, may have taken some of the blocks.
			for sizeBytes >= vfs.DirectAlignment && isOutOfSpace(d.allocatePurgeReserveLocked(sizeBytes)) {
				sizeBytes -= max(sizeBytes/16, vfs.DirectAlignment)
			}
		}()
	}
	return purge()
}

func (d *Disk) truncateFile(path string) error {
	file, err := d.FS.Open(path, vfs.ReadWrite)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(0), file.Close())
}
