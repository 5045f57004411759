package diskemulator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	fileSystemBlockSize = 4096
	// JournalSize is the part of each disk that holds no files.
	JournalSize = 64 * units.MiB
	// MinDiskSize leaves room for the journal.
	MinDiskSize    = 4 * JournalSize
	unmountTimeout = 10 * time.Second
)

// Disk describes a disk to emulate.
type Disk struct {
	// Name is a file name.
	Name    string
	Size    units.Bytes
	IsFlash bool
}

// Emulator serves a set of disks. Its process should not use their file systems: if it were killed during such a
// system call, that call would wait for the process itself.
type Emulator struct {
	directory Directory
	devices   []*device
	server    *fuse.Server
}

// Mount creates an empty file system on each disk, and mounts it in directory. The caller calls Unmount.
func Mount(ctx context.Context, directory Directory, disks []Disk) (_ *Emulator, err error) {
	isUsed := map[string]bool{controlDirectoryName: true, "": true, ".": true, "..": true}
	for _, disk := range disks {
		if isUsed[disk.Name] || strings.Contains(disk.Name, "/") || disk.Size < MinDiskSize {
			return nil, fmt.Errorf("disk %q has size %s, expected a unique file name and at least %s", disk.Name, disk.Size, MinDiskSize)
		}
		isUsed[disk.Name] = true
	}
	if err := os.MkdirAll(directory.getControlPath(""), 0o755); err != nil {
		return nil, err
	}
	e := &Emulator{directory: directory}
	for _, disk := range disks {
		e.devices = append(e.devices, newDevice(disk, wakeup.SleepUntil))
	}
	if e.server, err = mountControlDirectory(directory.getControlPath(""), e.devices); err != nil {
		e.closeDrives()
		return nil, fmt.Errorf("mount the FUSE file system, which needs root: %w", err)
	}
	var mounts errgroup.Group
	for _, device := range e.devices {
		// Concurrent calls of losetup would compete for the same free device.
		loopPath, err := runProgram(ctx, "losetup", "--find", "--show", "--direct-io=on", directory.getControlPath(device.disk.Name+imageSuffix))
		mounts.Go(func() error {
			if err != nil {
				return err
			}
			mountErr := e.mountFileSystem(ctx, device, loopPath)
			// The kernel defers this until the file system is unmounted.
			_, detachErr := runProgram(context.WithoutCancel(ctx), "losetup", "--detach", loopPath)
			return errors.Join(mountErr, detachErr, device.setState(Healthy))
		})
	}
	if err := mounts.Wait(); err != nil {
		return nil, errors.Join(err, e.Unmount())
	}
	return e, nil
}

func (e *Emulator) mountFileSystem(ctx context.Context, device *device, loopPath string) error {
	_, err := runProgram(ctx, "mkfs.ext4", "-q", "-m0", "-b", strconv.Itoa(fileSystemBlockSize),
		"-J", fmt.Sprint("size=", int64(JournalSize/units.MiB)), "-E", "assume_storage_prezeroed=1,nodiscard", loopPath)
	if err != nil {
		return err
	}
	output, err := runProgram(ctx, "debugfs", "-R", "bmap <8> 0", loopPath) // inode 8 is the journal, in one extent
	if err != nil {
		return err
	}
	journalBlock, err := strconv.ParseInt(output, 10, 64)
	if err != nil {
		return fmt.Errorf("parse the journal's first block: %w", err)
	}
	device.meter.setJournal(journalBlock*fileSystemBlockSize, int64(JournalSize))
	mountPoint := e.directory.GetMountPoint(device.disk.Name)
	if err := os.MkdirAll(mountPoint, 0o755); err != nil {
		return err
	}
	return os.NewSyscallError("mount "+mountPoint, unix.Mount(loopPath, mountPoint, "ext4", unix.MS_NOATIME, ""))
}

// Unmount discards the disks. A file system that is still in use after unmountTimeout fails once this process ends.
func (e *Emulator) Unmount() error {
	var unmounts errgroup.Group
	for _, device := range e.devices {
		unmounts.Go(func() error {
			err := device.setState(Untimed)
			_ = unix.Unmount(e.directory.GetMountPoint(device.disk.Name), unix.MNT_DETACH) // fails if Mount did
			return err
		})
	}
	err := unmounts.Wait()
	defer e.closeDrives()
	// A loop device releases its file asynchronously.
	for deadline := time.Now().Add(unmountTimeout); e.server.Unmount() != nil; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("a disk in %s is still in use", e.directory), unix.Unmount(e.directory.getControlPath(""), unix.MNT_DETACH))
		}
	}
	return err
}

func (e *Emulator) closeDrives() {
	for _, device := range e.devices {
		device.drive.close()
	}
}

// runProgram returns the program's standard output without surrounding space.
func runProgram(ctx context.Context, name string, arguments ...string) (string, error) {
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, name, arguments...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", command, err, &diagnostics)
	}
	return strings.TrimSpace(string(output)), nil
}
