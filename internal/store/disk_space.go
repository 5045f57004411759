package store

import (
	"strings"
	"sync/atomic"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// minFreeInodes covers the files of a few new volumes and their replacements by rename.
const minFreeInodes = 16

// diskSpace is the file system's last reported usage, less every write that it may not include. Jobs allocate
// their files in advance, so it covers their reservations.
type diskSpace struct {
	capacityBytes, reserveBytes atomic.Int64
	// grantedBytes is the sum of all writes that have been permitted, and finishedBytes of those that have ended.
	// The disk is full when grantedBytes reaches limitBytes.
	grantedBytes, finishedBytes, limitBytes atomic.Int64
	// buildBytes is protocol.DiskReport.BuildBytes.
	buildBytes atomic.Int64
	// device identifies the file system. It is zero if unknown.
	device      atomic.Uint64
	lacksInodes atomic.Bool
	// refusesWrites is set from a write that found no space until a new file can be written, as under a quota.
	refusesWrites atomic.Bool
}

// getAvailableBytes includes the reserve.
func (s *diskSpace) getAvailableBytes() int64 {
	return max(s.limitBytes.Load()-s.grantedBytes.Load(), 0)
}

// getFreeBytes returns the space that appends and incoming shards may use. It is negative within the reserve.
func (s *diskSpace) getFreeBytes() int64 { return s.getAvailableBytes() - s.reserveBytes.Load() }

// describeProblem says why a disk takes no new files although it has free bytes.
func (s *diskSpace) describeProblem() string {
	switch {
	case s.getFreeBytes() <= 0:
	case s.lacksInodes.Load():
		return "the file system has run out of inodes"
	case s.refusesWrites.Load():
		return "the file system reports free space, but refuses writes for lack of it; check its quota"
	}
	return ""
}

// divideSharedSpace gives each disk of one file system an equal share of it, so that the directory counts it once.
// reports parallels disks.
func divideSharedSpace(disks []*Disk, reports []protocol.DiskReport) (warnings []protocol.Warning) {
	pathsByDevice := map[uint64][]string{}
	devices := make([]uint64, len(disks))
	for index, disk := range disks {
		if devices[index] = disk.space.device.Load(); devices[index] != 0 {
			pathsByDevice[devices[index]] = append(pathsByDevice[devices[index]], disk.Path)
		}
	}
	for index, device := range devices {
		paths, report := pathsByDevice[device], &reports[index]
		if len(paths) < 2 {
			continue
		}
		report.CapacityBytes /= int64(len(paths))
		report.FreeBytes /= int64(len(paths))
		if report.Path == paths[0] {
			warnings = append(warnings, protocol.Warning{Path: report.Path, Text: "shares its file system with " + strings.Join(paths[1:], ", ")})
		}
	}
	return warnings
}

// sumOpenBytes returns the size of the open write replicas, and forgets those that have been closed or removed.
func (d *Disk) sumOpenBytes() (openBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name, shard := range d.appendableShards {
		if state := shard.GetState(); state.IsOpen && d.shards[name] == shard {
			openBytes += state.SizeBytes
		} else {
			delete(d.appendableShards, name)
		}
	}
	return openBytes
}

func (d *Disk) refreshSpace() {
	var usage vfs.Usage
	finishedBytes := d.space.finishedBytes.Load() // only these writes are certain to be part of usage
	err := d.trackPending(func() (err error) {
		usage, err = d.FS.GetUsage(d.Path)
		return err
	})
	if err != nil {
		d.RecordError(err)
		return
	}
	config := d.store.config
	d.space.device.Store(usage.Device)
	d.space.lacksInodes.Store(usage.TotalInodes > 0 && usage.AvailableInodes < minFreeInodes)
	d.space.capacityBytes.Store(usage.TotalBytes)
	d.space.reserveBytes.Store(min(int64(config.ReserveFraction*float64(usage.TotalBytes)), int64(config.MaxReserve)))
	d.space.limitBytes.Store(finishedBytes + usage.AvailableBytes)
}

// runWithSpace calls write, which allocates byteCount bytes, or fails with errcode.NoSpace. It may wait for the disk.
func (d *Disk) runWithSpace(byteCount int64, mayUseReserve bool, write func() error) error {
	if !d.space.grantBytes(byteCount, mayUseReserve) {
		d.refreshSpace() // the estimate excludes space that was freed since the last refresh
		if !d.space.grantBytes(byteCount, mayUseReserve) {
			return errcode.Errorf(errcode.NoSpace, "disk %s has %s available and a reserve of %s, for a write of %s",
				d.Path, units.Bytes(d.space.getAvailableBytes()), units.Bytes(d.space.reserveBytes.Load()), units.Bytes(byteCount))
		}
	}
	defer d.space.finishedBytes.Add(byteCount)
	return write()
}

func (s *diskSpace) grantBytes(byteCount int64, mayUseReserve bool) (isGranted bool) {
	for !isGranted {
		grantedBytes, limitBytes := s.grantedBytes.Load(), s.limitBytes.Load()
		if !mayUseReserve {
			limitBytes -= s.reserveBytes.Load()
		}
		if grantedBytes+byteCount > limitBytes {
			return false
		}
		isGranted = s.grantedBytes.CompareAndSwap(grantedBytes, grantedBytes+byteCount)
	}
	return true
}
