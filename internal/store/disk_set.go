package store

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// This file adds and releases disks while the store runs.

// ListDisks returns the disks in use. The list is read-only, and may be empty.
func (s *Store) ListDisks() []*Disk {
	s.diskMutex.RLock()
	defer s.diskMutex.RUnlock()
	return s.disks
}

// FindDisk returns nil if the store has no such disk.
func (s *Store) FindDisk(id cluster.DiskID) *Disk {
	for _, disk := range s.ListDisks() {
		if disk.ID == id {
			return disk
		}
	}
	return nil
}

// RunOnEachDisk runs task for every present and future disk, until ctx ends or that disk is released. It returns
// once the tasks of the disks in use have ended.
func (s *Store) RunOnEachDisk(ctx context.Context, task func(context.Context, *Disk)) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for started := []*Disk(nil); ctx.Err() == nil; {
		s.diskMutex.RLock()
		disks, changed := s.disks, s.disksChanged
		s.diskMutex.RUnlock()
		for _, disk := range disks {
			if !slices.Contains(started, disk) {
				tasks.Go(func() { disk.runTask(ctx, task) })
			}
		}
		started = disks
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// runTask does not wait for the task of a released disk, which may hang.
func (d *Disk) runTask(ctx context.Context, task func(context.Context, *Disk)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		d.taskMutex.RLock()
		defer d.taskMutex.RUnlock()
		if !d.isReleased() {
			task(ctx, d)
		}
	}()
	select {
	case <-finished:
	case <-d.released:
	}
}

func (d *Disk) isReleased() bool { return isClosed(d.released) }

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// setDisks publishes a new list of disks. The caller holds diskChangeMutex.
func (s *Store) setDisks(disks []*Disk) {
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	s.disks, s.node.Disks = disks, nil
	for _, disk := range disks {
		s.node.Disks = append(s.node.Disks, disk.ID)
		s.refusedDisks = slices.DeleteFunc(slices.Clone(s.refusedDisks), func(refused protocol.RefusedDisk) bool { return refused.Path == disk.Path })
	}
	close(s.disksChanged)
	s.disksChanged = make(chan struct{})
}

func (s *Store) admitDisk(disk *Disk) {
	s.diskChangeMutex.Lock()
	defer s.diskChangeMutex.Unlock()
	disk.IsFlash = slices.Contains(s.flashPaths, disk.Path) || !slices.Contains(s.configuredPaths, disk.Path) && s.registry.isFlash(disk.Path)
	if disk.IsFlash {
		disk.Scheduler.MarkFlashTier()
	}
	// Either of two disks with one ID may have the later shards, so both are served.
	if first := s.FindDisk(disk.ID); first != nil {
		disk.ID, disk.claimedID = disk.ID.DeriveID(s.node.Name+disk.Path), disk.ID
		first.setContested(true)
		disk.setContested(true)
	}
	s.setDisks(append(slices.Clip(s.ListDisks()), disk))
}

func (s *Store) checkProcess(expected cluster.ProcessID) error {
	if expected != s.node.Process {
		return errcode.Errorf(errcode.Conflict, "the address leads to process %s of node %q, expected process %s", s.node.Process, s.node.Name, expected)
	}
	return nil
}

// addDisk serves protocol.OpenDisk.
func (s *Store) addDisk(_ context.Context, request protocol.OpenDiskRequest) (protocol.Empty, error) {
	if !filepath.IsAbs(request.Path) {
		return protocol.Empty{}, errcode.Errorf(errcode.Invalid, "path is %q, expected an absolute path", request.Path)
	}
	path := filepath.Clean(request.Path)
	isOpen := slices.ContainsFunc(s.ListDisks(), func(disk *Disk) bool { return disk.Path == path })
	if err := s.checkProcess(request.Process); err != nil || isOpen {
		return protocol.Empty{}, err
	}
	disk, err := s.openDiskWithTimeout(s.registry.fileSystem, path)
	if err != nil {
		return protocol.Empty{}, err
	}
	if !slices.Contains(s.configuredPaths, path) {
		if err := s.registry.setAdded(path, true, request.IsFlash); err != nil {
			return protocol.Empty{}, errors.Join(err, disk.closeFiles())
		}
	}
	s.admitDisk(disk)
	return protocol.Empty{}, nil
}

// releaseDisk serves protocol.ReleaseDisk.
func (s *Store) releaseDisk(_ context.Context, request protocol.ReleaseDiskRequest) (protocol.Empty, error) {
	s.diskChangeMutex.Lock()
	defer s.diskChangeMutex.Unlock()
	if err := s.checkProcess(request.Process); err != nil {
		return protocol.Empty{}, err
	}
	if request.RefusedPath != "" {
		return protocol.Empty{}, s.forgetRefusedDisk(request.RefusedPath)
	}
	disk := s.FindDisk(request.Disk)
	if disk == nil {
		return protocol.Empty{}, nil
	}
	if err := s.registry.setAdded(disk.Path, false, false); err != nil {
		return protocol.Empty{}, err
	}
	s.setDisks(slices.DeleteFunc(slices.Clone(s.ListDisks()), func(other *Disk) bool { return other == disk }))
	close(disk.released)
	for _, shard := range disk.ListShards() {
		s.catalog.removeShard(shard)
		if shard.GetState().IsOpen {
			s.claims.revokeClaim(shard.getName(), disk.checkWritable())
		}
	}
	go disk.closeAfterRelease()
	return protocol.Empty{}, nil
}

func (s *Store) forgetRefusedDisk(path string) error {
	if slices.Contains(s.configuredPaths, path) {
		return errcode.Errorf(errcode.Conflict, "its settings list %s: remove it there, and restart the node", path)
	}
	if err := s.registry.setAdded(path, false, false); err != nil {
		return err
	}
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	s.refusedDisks = slices.DeleteFunc(slices.Clone(s.refusedDisks), func(refused protocol.RefusedDisk) bool { return refused.Path == path })
	return nil
}

// closeAfterRelease blocks for as long as the disk hangs.
func (d *Disk) closeAfterRelease() {
	d.taskMutex.Lock()
	defer d.taskMutex.Unlock()
	if d.tombstones.disk != nil {
		d.tombstones.Release()
	}
	err := d.closeFiles()
	d.logger.Info("disk released; it can be unmounted", "id", d.ID, "error", err)
}
