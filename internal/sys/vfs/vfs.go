// Package vfs is the interface through which all file access goes, so that tests can lose unsynced writes
// (Memory) and inject errors and delay (WithHook). OS is the real implementation.
//
// Errors wrap the syscall.Errno that Linux would return, so errors.Is works with syscall.ENOSPC, fs.ErrNotExist
// and the like.
package vfs

import (
	"errors"
	"io"
)

// DirectAlignment divides the offset, length and memory address of every transfer on a file opened with Direct.
const DirectAlignment = 4096

var (
	// ErrWouldBlock reports that TryReadAt would have to wait for the disk.
	ErrWouldBlock = errors.New("data is not in the page cache")
	// ErrLocked reports that a lock has another holder.
	ErrLocked = errors.New("locked by another process")
)

// OpenFlags modifies FS.Open.
type OpenFlags uint8

// The flags of FS.Open.
const (
	// ReadOnly is the absence of ReadWrite and Create.
	ReadOnly OpenFlags = 0
	// ReadWrite allows writes.
	ReadWrite OpenFlags = 1 << iota
	// Create makes a new writable file with mode 0600, and fails with fs.ErrExist if the path is taken.
	Create
	// Direct bypasses the page cache where the file system can. See DirectAlignment.
	Direct
	// Random turns readahead off, so that a read transfers only the pages that it covers.
	Random
	// Queued says that a dedicated goroutine uses the file, which another wakes for each batch. That wake-up leaves a
	// thread to poll the network, so the file's calls need not start one.
	Queued
)

// Usage is the space of a file system.
type Usage struct {
	TotalBytes     int64
	AvailableBytes int64
	// TotalInodes is zero if the file system has no fixed number of them.
	TotalInodes, AvailableInodes uint64
	// Device identifies the file system within the machine. It is zero if unknown.
	Device uint64
}

// FS is a file system. A created, renamed or removed entry is durable only after SyncDirectory of its parent.
// All methods are safe for concurrent use.
type FS interface {
	Open(path string, flags OpenFlags) (File, error)
	// GetSize returns the length of a file without opening it.
	GetSize(path string) (int64, error)
	// Rename atomically replaces newPath, which must be in the same directory.
	Rename(oldPath, newPath string) error
	// Remove unlinks a file or an empty directory. Open handles stay usable.
	Remove(path string) error
	// CreateDirectory makes one directory with mode 0700.
	CreateDirectory(path string) error
	// ListDirectory returns the names of a directory's entries in sorted order.
	ListDirectory(path string) ([]string, error)
	SyncDirectory(path string) error
	// Lock creates path if necessary and locks it until Close or process exit, or fails with ErrLocked.
	Lock(path string) (io.Closer, error)
	// GetUsage describes the file system that holds path.
	GetUsage(path string) (Usage, error)
}

// File is an open file. All methods are safe for concurrent use, and fail with fs.ErrClosed after Close.
type File interface {
	io.ReaderAt
	// TryReadAt fills destination from the page cache, or fails with ErrWouldBlock, also at the end of the file.
	TryReadAt(destination []byte, offset int64) error
	// WriteAt writes all the pieces consecutively. After an error, any part of them may have been written.
	WriteAt(offset int64, pieces ...[]byte) error
	// Sync makes the file's data and length durable (fdatasync). After an error the unsynced writes may be lost
	// even though they stay readable and a later Sync succeeds.
	Sync() error
	// WriteBack hands the file's dirty pages to the disk without flushing its cache (sync_file_range). It makes nothing
	// durable, and its error is as final as that of Sync.
	WriteBack() error
	// Allocate reserves disk space for a range, and extends the file with zeros to cover it (fallocate).
	Allocate(offset, length int64) error
	Truncate(size int64) error
	GetSize() (int64, error)
	// DropCache evicts the file's clean pages from the page cache (fadvise).
	DropCache() error
	Close() error
}
