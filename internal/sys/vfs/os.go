package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// maxVectorLength is IOV_MAX.
const maxVectorLength = 1024

// OS is the operating system's file system.
type OS struct{}

// Open implements FS.
func (OS) Open(path string, flags OpenFlags) (File, error) {
	mode := unix.O_RDONLY
	switch {
	case flags&Create != 0:
		mode = unix.O_RDWR | unix.O_CREAT | unix.O_EXCL
	case flags&ReadWrite != 0:
		mode = unix.O_RDWR
	}
	file, err := openFile(path, mode)
	if err != nil {
		return nil, err
	}
	file.isQueued = flags&Queued != 0
	// Both settings affect speed only, so a file system may refuse them.
	if flags&Direct != 0 {
		_, _ = unix.FcntlInt(uintptr(file.descriptor), unix.F_SETFL, unix.O_DIRECT)
	}
	if flags&Random != 0 {
		_ = unix.Fadvise(file.descriptor, 0, 0, unix.FADV_RANDOM)
	}
	return file, nil
}

// GetSize implements FS.
func (OS) GetSize(path string) (int64, error) {
	var status unix.Stat_t
	err := retryInterrupted(func() error { return unix.Stat(path, &status) })
	return status.Size, wrapError("stat", path, err)
}

// Rename implements FS.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements FS.
func (OS) Remove(path string) error { return os.Remove(path) }

// CreateDirectory implements FS.
func (OS) CreateDirectory(path string) error { return os.Mkdir(path, 0o700) }

// ListDirectory implements FS.
func (OS) ListDirectory(path string) ([]string, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

// SyncDirectory implements FS.
func (OS) SyncDirectory(path string) error {
	directory, err := openFile(path, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	return errors.Join(directory.callBlocking("fsync", unix.Fsync), directory.Close())
}

// Lock implements FS.
func (OS) Lock(path string) (io.Closer, error) {
	file, err := openFile(path, unix.O_RDONLY|unix.O_CREAT) // succeeds for an existing file on a read-only disk
	if err != nil {
		return nil, err
	}
	err = file.call("lock", func(descriptor int) error { return unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB) })
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = wrapError("lock", path, ErrLocked)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// GetUsage implements FS.
func (OS) GetUsage(path string) (Usage, error) {
	var status unix.Statfs_t
	err := retryInterrupted(func() error { return unix.Statfs(path, &status) })
	if err != nil {
		return Usage{}, wrapError("statfs", path, err)
	}
	var entry unix.Stat_t
	err = retryInterrupted(func() error { return unix.Stat(path, &entry) })
	return Usage{
		TotalBytes: int64(status.Blocks) * status.Frsize, AvailableBytes: int64(status.Bavail) * status.Frsize,
		TotalInodes: status.Files, AvailableInodes: status.Ffree, Device: entry.Dev,
	}, wrapError("stat", path, err)
}

// osFile uses a raw descriptor, because os.File offers preadv2 and pwritev only through a callback that allocates.
type osFile struct {
	path     string
	isQueued bool
	// mutex is read-locked during a system call, so that Close cannot free the descriptor's number for reuse.
	mutex      sync.RWMutex
	descriptor int // negative after Close
	// hitCount counts the calls of TryReadAt since the last miss, up to about trustedHitCount.
	hitCount atomic.Int32
}

func openFile(path string, mode int) (*osFile, error) {
	file := &osFile{path: path}
	err := retryInterrupted(func() (err error) {
		file.descriptor, err = unix.Open(path, mode|unix.O_CLOEXEC, 0o600)
		return err
	})
	if err != nil {
		return nil, wrapError("open", path, err)
	}
	return file, nil
}

func retryInterrupted(systemCall func() error) error {
	for {
		if err := systemCall(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func (f *osFile) call(operation string, systemCall func(descriptor int) error) error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.descriptor < 0 {
		return wrapError(operation, f.path, fs.ErrClosed)
	}
	return wrapError(operation, f.path, retryInterrupted(func() error { return systemCall(f.descriptor) }))
}

// callBlocking is call for a system call that may wait for a disk. In a lightly loaded process, the calling thread may be
// the one that polled the network, and the Go runtime appoints another only after 10 ms, in which no request is noticed.
// A new goroutine wakes a thread, which then polls. See journal/measurements/production-benchmark.md.
func (f *osFile) callBlocking(operation string, systemCall func(descriptor int) error) error {
	if !f.isQueued {
		go func() {}()
	}
	return f.call(operation, systemCall)
}

func (f *osFile) ReadAt(destination []byte, offset int64) (int, error) {
	total := 0
	err := f.callBlocking("read", func(descriptor int) error {
		for total < len(destination) {
			count, err := unix.Pread(descriptor, destination[total:], offset+int64(total))
			// A direct read is short only at the end of the file, where its unaligned continuation may be refused.
			if count == 0 || (total > 0 && errors.Is(err, unix.EINVAL)) {
				return nil
			}
			if err != nil {
				return err
			}
			total += count
		}
		return nil
	})
	if err == nil && total < len(destination) {
		err = io.EOF
	}
	return total, err
}

func (f *osFile) TryReadAt(destination []byte, offset int64) error {
	count := 0
	err := f.call("read", func(descriptor int) error {
		if len(destination) > 0 && f.hitCount.Load() < trustedHitCount && !isResident(descriptor, offset, len(destination)) {
			return nil
		}
		// The blocking read that follows a miss reports any real error, and needs no RWF_NOWAIT support.
		count, _ = unix.Preadv2(descriptor, [][]byte{destination}, offset, unix.RWF_NOWAIT)
		return nil
	})
	if err == nil && count < len(destination) {
		f.hitCount.Store(0)
		return ErrWouldBlock
	}
	if len(destination) > 0 && f.hitCount.Load() < trustedHitCount {
		f.hitCount.Add(1)
	}
	return err
}

func (f *osFile) WriteAt(offset int64, pieces ...[]byte) error {
	return f.callBlocking("write", func(descriptor int) error {
		for pieces = skipBytes(pieces, 0); len(pieces) > 0; {
			count, err := unix.Pwritev(descriptor, pieces[:min(len(pieces), maxVectorLength)], offset)
			if err != nil {
				return err
			}
			if count == 0 {
				return io.ErrShortWrite
			}
			offset += int64(count)
			pieces = skipBytes(pieces, count)
		}
		return nil
	})
}

// skipBytes returns what follows the first count bytes of pieces, starting with a piece that is not empty.
// It does not modify pieces.
func skipBytes(pieces [][]byte, count int) [][]byte {
	for len(pieces) > 0 && count >= len(pieces[0]) {
		count -= len(pieces[0])
		pieces = pieces[1:]
	}
	if count > 0 {
		pieces = slices.Clone(pieces)
		pieces[0] = pieces[0][count:]
	}
	return pieces
}

func (f *osFile) Sync() error { return f.callBlocking("fdatasync", unix.Fdatasync) }

func (f *osFile) WriteBack() error {
	return f.callBlocking("sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	})
}

func (f *osFile) Allocate(offset, length int64) error {
	err := f.call("fallocate", func(descriptor int) error { return unix.Fallocate(descriptor, 0, offset, length) })
	if !errors.Is(err, unix.EOPNOTSUPP) {
		return err
	}
	// Without fallocate nothing can be reserved, and a later write reports a full disk.
	size, err := f.GetSize()
	if err != nil || size >= offset+length {
		return err
	}
	return f.Truncate(offset + length)
}

func (f *osFile) Truncate(size int64) error {
	return f.call("truncate", func(descriptor int) error { return unix.Ftruncate(descriptor, size) })
}

func (f *osFile) GetSize() (int64, error) {
	var status unix.Stat_t
	err := f.call("stat", func(descriptor int) error { return unix.Fstat(descriptor, &status) })
	return status.Size, err
}

func (f *osFile) DropCache() error {
	return f.call("fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED) })
}

func (f *osFile) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.descriptor < 0 {
		return wrapError("close", f.path, fs.ErrClosed)
	}
	err := unix.Close(f.descriptor)
	f.descriptor = -1
	return wrapError("close", f.path, err)
}
