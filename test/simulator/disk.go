package main

import (
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const diskCapacity = 16 << 30

// device is the timing and the transient faults of a disk. Faults overlap, so each is a count.
type device struct {
	syncTime, extraDelay                   time.Duration
	hangCount, readOnlyCount, failureCount int
}

// awaitOperation blocks for an operation that would take about baseTime on the healthy device.
func (d *device) awaitOperation(baseTime time.Duration) {
	if baseTime > 0 {
		time.Sleep(baseTime/2 + rand.N(baseTime) + d.extraDelay)
	}
	for d.hangCount > 0 {
		time.Sleep(time.Second)
	}
}

// disk is a file system that can move between machines.
type disk struct {
	device
	files *vfs.Memory
	// fullCount is the number of faults that leave no free space.
	fullCount int
	// badSectors are bytes whose reads fail, also after a write.
	badSectors []*badSector
	// isClone is set if another disk has the same identity.
	isClone bool
	// corruptVolumes have had a file damaged silently, which an audit need not know.
	corruptVolumes map[cluster.VolumeID]bool
	// scans caches what the oracle has read. A write to a volume's file removes its entry.
	scans map[cluster.VolumeID][]shard
}

type badSector struct {
	path   string
	offset int64
}

func newDisk(syncTime time.Duration) *disk {
	created := &disk{device: device{syncTime: syncTime}, corruptVolumes: map[cluster.VolumeID]bool{}}
	created.setFiles(vfs.NewMemory())
	return created
}

func (d *disk) setFiles(files *vfs.Memory) {
	d.files, d.scans = files, map[cluster.VolumeID][]shard{}
	d.updateCapacity()
}

func (d *disk) updateCapacity() {
	d.files.SetCapacity(diskCapacity)
	if usage, _ := d.files.GetUsage("/"); d.fullCount > 0 {
		d.files.SetCapacity(usage.TotalBytes - usage.AvailableBytes + 1)
	}
}

// takeSnapshot returns the files with each unsynced change kept at survivalProbability.
func (d *disk) takeSnapshot(survivalProbability float64) *vfs.Memory {
	return d.files.CloneAfterPowerLoss(rand.Uint64(), survivalProbability)
}

func (d *disk) listFiles(directory string) (paths []string) {
	names, err := d.files.ListDirectory(directory)
	if err != nil {
		return []string{directory}
	}
	for _, name := range names {
		paths = append(paths, d.listFiles(filepath.Join(directory, name))...)
	}
	return paths
}

func (d *disk) listVolumes() (volumes []cluster.VolumeID) {
	for _, path := range d.listFiles(volumesDirectory) {
		if id, isShard := findVolume(path); isShard {
			volumes = append(volumes, id)
		}
	}
	return slices.Compact(volumes)
}

func findVolume(path string) (cluster.VolumeID, bool) {
	name, _, isShard := volume.ParseFileName(filepath.Base(path))
	return name.Volume, isShard
}

// runOperation is the disk's vfs.Hook.
func (d *disk) runOperation(operation vfs.Operation) error {
	isWrite, baseTime := true, time.Duration(0)
	switch operation.Kind {
	case vfs.OpTryRead:
		if d.device != (device{syncTime: d.syncTime}) || len(d.badSectors) > 0 || drawChance(0.5) {
			return vfs.ErrWouldBlock
		}
		return nil
	case vfs.OpRead:
		isWrite, baseTime = false, d.syncTime/2
	case vfs.OpOpen, vfs.OpGetSize, vfs.OpListDirectory, vfs.OpGetUsage, vfs.OpDropCache, vfs.OpWriteBack, vfs.OpLock:
		isWrite = false
	case vfs.OpSync, vfs.OpSyncDirectory:
		isWrite, baseTime = false, d.syncTime
	}
	d.awaitOperation(baseTime)
	isCovered := func(bad *badSector) bool {
		return bad.path == operation.Path && operation.Offset <= bad.offset && bad.offset < operation.Offset+operation.Length
	}
	switch {
	case operation.Kind == vfs.OpRead && slices.ContainsFunc(d.badSectors, isCovered):
		return syscall.ENODATA
	case d.failureCount > 0 && (baseTime > 0 || isWrite) && drawChance(0.3):
		return syscall.EIO
	case isWrite && d.readOnlyCount > 0:
		return syscall.EROFS
	case isWrite:
		id, _ := findVolume(operation.Path)
		delete(d.scans, id)
	}
	return nil
}

// mount is a disk in a running process.
type mount struct {
	vfs.FS
	disk *disk
}

// mountTable is a machine's file system. The first element of a path names the mount.
type mountTable map[string]mount

func (t mountTable) resolvePath(path string) (mount, string) {
	name, rest, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if found, exists := t[name]; exists {
		return found, "/" + rest
	}
	return mount{vfs.NewMemory(), &disk{}}, path
}

func (t mountTable) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	found, path := t.resolvePath(path)
	if flags&vfs.ReadWrite != 0 && found.disk.readOnlyCount > 0 {
		return nil, syscall.EROFS
	}
	return found.Open(path, flags)
}

func (t mountTable) Rename(oldPath, newPath string) error {
	found, oldPath := t.resolvePath(oldPath)
	_, newPath = t.resolvePath(newPath)
	return found.Rename(oldPath, newPath)
}

func (t mountTable) GetSize(path string) (int64, error)  { return mount.GetSize(t.resolvePath(path)) }
func (t mountTable) Remove(path string) error            { return mount.Remove(t.resolvePath(path)) }
func (t mountTable) Lock(path string) (io.Closer, error) { return mount.Lock(t.resolvePath(path)) }
func (t mountTable) SyncDirectory(path string) error     { return mount.SyncDirectory(t.resolvePath(path)) }

func (t mountTable) CreateDirectory(path string) error {
	return mount.CreateDirectory(t.resolvePath(path))
}

func (t mountTable) ListDirectory(path string) ([]string, error) {
	return mount.ListDirectory(t.resolvePath(path))
}

func (t mountTable) GetUsage(path string) (vfs.Usage, error) {
	return mount.GetUsage(t.resolvePath(path))
}
