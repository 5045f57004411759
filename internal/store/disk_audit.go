package store

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/tombstonefile"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// diskEntryNames lists what belongs in a disk's directory.
var diskEntryNames = []string{
	identityFileName, identityBackupFileName, lockFileName, probeFileName, volumesDirectoryName, lostAndFoundName,
	ScrubFileName, verificationFileName, tombstonefile.Name, purgeReserveFileName, cacheKeysFileName, cacheDirectoryName,
}

// confirmShards serves protocol.ConfirmShards.
func (s *Store) confirmShards(ctx context.Context, request protocol.ConfirmShardsRequest) (response protocol.ConfirmShardsResponse, err error) {
	if err := s.checkProcess(request.Process); err != nil {
		return response, err
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.DiskConfirmationTimeout)
	defer cancel()
	response.Disks = make([]protocol.DiskConfirmation, len(request.Disks))
	var checks sync.WaitGroup
	for index, expected := range request.Disks {
		checks.Go(func() { response.Disks[index] = s.confirmDisk(ctx, expected) })
	}
	checks.Wait()
	return response, nil
}

// confirmDisk returns when ctx ends, even if the disk hangs.
func (s *Store) confirmDisk(ctx context.Context, expected protocol.RecordedDisk) protocol.DiskConfirmation {
	unresponsive := protocol.DiskConfirmation{Problem: "its disk does not respond"}
	disk := s.FindDisk(expected.Disk)
	if disk == nil || !disk.isMounted() {
		return protocol.DiskConfirmation{Problem: "its disk is not mounted"}
	}
	switch report := disk.getReport(); {
	case report.Failed:
		return protocol.DiskConfirmation{Problem: "its disk has failed"}
	case report.OldestPending >= protocol.StallTimeout:
		return unresponsive
	case !s.IsReady():
		return protocol.DiskConfirmation{Problem: "its store is starting or has no lease"}
	}
	select {
	case disk.auditPermit <- struct{}{}:
	case <-ctx.Done():
		return unresponsive
	}
	confirmations := make(chan protocol.DiskConfirmation, 1)
	go func() {
		defer func() { <-disk.auditPermit }()
		confirmations <- disk.checkFiles(expected)
	}()
	select {
	case confirmation := <-confirmations:
		return confirmation
	case <-ctx.Done():
		return unresponsive
	}
}

// checkFiles compares the disk's directory with the mounted shards, and those with the site's records.
func (d *Disk) checkFiles(recorded protocol.RecordedDisk) protocol.DiskConfirmation {
	otherFiles, err := d.listOtherFiles()
	if err != nil {
		d.RecordError(err)
		return protocol.DiskConfirmation{Problem: fmt.Sprintf("its disk cannot be listed: %v", err)}
	}
	for _, shard := range d.ListShards() {
		// A removal unmounts the shard before it unlinks the file.
		if err := shard.checkFileSize(shard.getDataPath()); err != nil && !isResourceShortage(err) && d.findShard(shard.getName()) == shard {
			shard.MarkDamaged(err)
		}
	}
	inventory := d.listInventory()
	for index, report := range inventory {
		// This report is not committed, because a recorded damage flag is permanent and the repair in place may succeed.
		if shard := d.findShard(volume.Name{Volume: report.Info.Volume, Shard: report.Info.Shard}); shard != nil && shard.awaitsRepair() {
			inventory[index].Damaged = true
		}
	}
	return protocol.NewDiskConfirmation(inventory, recorded, otherFiles)
}

// awaitsRepair reports whether the shard has known damage that has not been patched yet.
func (s *Shard) awaitsRepair() bool {
	return s.repairCount.Load() > 0 || slices.ContainsFunc(s.ListBadNeedles(), s.NeedsNeedle)
}

func (s *Shard) getDataPath() string {
	return filepath.Join(s.Disk.Path, volumesDirectoryName, s.getName().String()+volume.DataSuffix)
}

// checkFileSize detects a data file that was removed or truncated under the running store. dataPath is that of getDataPath.
func (s *Shard) checkFileSize(dataPath string) error {
	state := s.GetState()
	sizeBytes, err := s.Disk.FS.GetSize(dataPath)
	// The needles of a file that was already short at the mount are being repaired in place.
	if err == nil && sizeBytes < state.SizeBytes && state.BadCount == 0 {
		return fmt.Errorf("data file has %d bytes, expected at least %d", sizeBytes, state.SizeBytes)
	}
	return err
}

// listOtherFiles returns the entries, relative to the disk's directory, that no inventory accounts for.
func (d *Disk) listOtherFiles() ([]string, error) {
	paths, err := d.FS.ListDirectory(d.Path)
	if err != nil {
		return nil, err
	}
	paths = slices.DeleteFunc(paths, func(name string) bool {
		return slices.Contains(diskEntryNames, strings.TrimSuffix(name, vfs.PartialSuffix))
	})
	fileNames, err := d.FS.ListDirectory(filepath.Join(d.Path, volumesDirectoryName))
	for _, fileName := range fileNames {
		_, suffix, isValid := volume.ParseFileName(strings.TrimSuffix(fileName, vfs.PartialSuffix))
		if !isValid || suffix != volume.DataSuffix && suffix != volume.IndexSuffix {
			paths = append(paths, filepath.Join(volumesDirectoryName, fileName))
		}
	}
	for _, file := range d.listUnopenedFiles() {
		if file.IsNewerVersion {
			paths = append(paths, filepath.Join(volumesDirectoryName, file.Name.String()+volume.DataSuffix))
		}
	}
	return paths, err
}
