package vfs

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
	"unsafe"
)

// memoryFile is a handle on a file of Memory. It enforces DirectAlignment, as the strictest disk would.
type memoryFile struct {
	fileSystem *Memory
	node       *inode // nil after Close
	path       string
	flags      OpenFlags
	holdsLock  bool
}

func (f *memoryFile) access(operation string, call func() error) error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if f.node == nil {
		return wrapError(operation, f.path, fs.ErrClosed)
	}
	return wrapError(operation, f.path, call())
}

func (f *memoryFile) isValidTransfer(data []byte, offset int64) bool {
	address := int64(uintptr(unsafe.Pointer(unsafe.SliceData(data))))
	return offset >= 0 && (f.flags&Direct == 0 || (address|offset|int64(len(data)))%DirectAlignment == 0)
}

// resize sets the length of a writable file if the file system has the space.
func (f *memoryFile) resize(size int64) error {
	if f.flags&(ReadWrite|Create) == 0 {
		return syscall.EBADF
	}
	if growth := size - f.node.contents.size; growth > 0 && f.fileSystem.root.countBytes()+growth > f.fileSystem.capacity {
		return syscall.ENOSPC
	}
	f.node.contents.resize(size)
	return nil
}

func (f *memoryFile) ReadAt(destination []byte, offset int64) (count int, err error) {
	err = f.access("read", func() error {
		if !f.isValidTransfer(destination, offset) {
			return syscall.EINVAL
		}
		count = f.node.contents.read(destination, offset)
		return nil
	})
	if err == nil && count < len(destination) {
		err = io.EOF
	}
	return count, err
}

func (f *memoryFile) TryReadAt(destination []byte, offset int64) error {
	_, err := f.ReadAt(destination, offset)
	if errors.Is(err, io.EOF) {
		return ErrWouldBlock
	}
	return err
}

func (f *memoryFile) WriteAt(offset int64, pieces ...[]byte) error {
	return f.access("write", func() error {
		for _, piece := range pieces {
			if len(piece) == 0 {
				continue
			}
			if !f.isValidTransfer(piece, offset) {
				return syscall.EINVAL
			}
			if err := f.resize(max(f.node.contents.size, offset+int64(len(piece)))); err != nil {
				return err
			}
			f.node.contents.write(piece, offset)
			offset += int64(len(piece))
		}
		return nil
	})
}

func (f *memoryFile) Sync() error {
	return f.access("fdatasync", func() error {
		f.node.durableContents = f.node.contents.clone()
		return nil
	})
}

func (f *memoryFile) WriteBack() error {
	return f.access("sync_file_range", func() error { return nil })
}

func (f *memoryFile) Allocate(offset, length int64) error {
	return f.access("fallocate", func() error { return f.resize(max(f.node.contents.size, offset+length)) })
}

func (f *memoryFile) Truncate(size int64) error {
	return f.access("truncate", func() error { return f.resize(size) })
}

func (f *memoryFile) GetSize() (size int64, err error) {
	err = f.access("stat", func() error {
		size = f.node.contents.size
		return nil
	})
	return size, err
}

func (f *memoryFile) DropCache() error { return f.access("fadvise", func() error { return nil }) }

func (f *memoryFile) Close() error {
	return f.access("close", func() error {
		if f.holdsLock {
			f.node.isLocked = false
		}
		f.node = nil
		return nil
	})
}
