// Package spool keeps the bytes of slow transfers in temporary files, so that they hold little memory.
//
// A file is unlinked before its first byte is written and is never synced. Its bytes end with its transfer or with the
// process. Every block is verified when it is read back.
package spool

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const fileName = "spool"

// blockSize is the unit of reads and checksums, and the memory that a spooled transfer holds.
const blockSize = 32 << 10

// ErrFull means that the spool has reached its size, or half of the space that would be free without it.
var ErrFull = errors.New("the spool is full")

// Spool is safe for concurrent use.
type Spool struct {
	// CheckUploads, if set, ends a wait for the disk with its error. It does not apply to WriteDownloadFile and its files.
	CheckUploads func() error

	watchdog *vfs.Watchdog
	// writtenBytes is the part of the reserved space that the file system counts as used.
	writtenBytes atomic.Int64
	fileSystem   vfs.FS
	directory    string
	space        *memory.Pool
	spaceMutex   sync.Mutex
	// nameMutex guards the one name under which every file is created.
	nameMutex sync.Mutex
}

// New returns a spool of at most capacity bytes in directory.
func New(fileSystem vfs.FS, directory string, capacity int64, registerer prometheus.Registerer) *Spool {
	// A power loss can undo the unlink and keep the bytes. After an error, the next CreateFile or start removes them.
	_ = vfs.RemoveIfExists(fileSystem, filepath.Join(directory, fileName))
	return &Spool{
		watchdog: vfs.NewWatchdog(), fileSystem: fileSystem, directory: directory,
		space: memory.NewPool(memory.Options{Name: "spool", Limit: capacity, Registerer: registerer}),
	}
}

// IsStalled reports whether the disk hangs, so that all operations but File.ReadBlockAt fail at once.
func (s *Spool) IsStalled() bool { return s.watchdog.IsStalled() }

// CreateFile returns an empty file that has room for capacity bytes of an upload.
func (s *Spool) CreateFile(capacity int) (*File, error) {
	file, err := s.createFile(capacity, s.CheckUploads)
	if err == nil {
		file.block = buffer.Get(blockSize)
	}
	return file, err
}

// WriteDownloadFile returns a file with pieces, for downloads. These continue while uploads are refused.
func (s *Spool) WriteDownloadFile(pieces ...[]byte) (*File, error) {
	size := 0
	for _, piece := range pieces {
		size += len(piece)
	}
	file, err := s.createFile(size, nil)
	if err != nil {
		return nil, err
	}
	if err := file.WritePieces(pieces...); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func (s *Spool) createFile(capacity int, checkCanceled func() error) (*File, error) {
	var freeBytes int64
	err := s.watchdog.RunOperation(checkCanceled, func() error {
		writtenBytes := s.writtenBytes.Load()
		usage, err := s.fileSystem.GetUsage(s.directory)
		freeBytes = usage.AvailableBytes + min(writtenBytes, s.writtenBytes.Load())
		return err
	})
	if err != nil {
		return nil, err
	}
	space, isReserved := s.reserveSpace(capacity, freeBytes)
	if !isReserved {
		return nil, ErrFull
	}
	file, err := s.watchdog.OpenFile(checkCanceled, s.openUnlinked)
	if err != nil {
		space.Release()
		return nil, err
	}
	return &File{spool: s, file: file, checkCanceled: checkCanceled, capacity: capacity, space: space}, nil
}

// reserveSpace takes the space that would be free without the spool.
func (s *Spool) reserveSpace(capacity int, freeBytes int64) (memory.Grant, bool) {
	s.spaceMutex.Lock()
	defer s.spaceMutex.Unlock()
	if space := s.space.GetStatus(); space.Used+int64(capacity) > min(space.Limit, freeBytes/2) {
		return memory.Grant{}, false
	}
	return s.space.TryAcquire(capacity, 0)
}

func (s *Spool) openUnlinked() (vfs.File, error) {
	s.nameMutex.Lock()
	defer s.nameMutex.Unlock()
	path := filepath.Join(s.directory, fileName)
	file, err := s.fileSystem.Open(path, vfs.Create)
	if errors.Is(err, fs.ErrExist) { // an earlier removal failed
		file, err = s.fileSystem.Open(path, vfs.ReadWrite)
	}
	if err != nil {
		return nil, err
	}
	if err := s.fileSystem.Remove(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// File is written and then read. Only ReadBlockAt is safe for concurrent use.
type File struct {
	spool                      *Spool
	file                       vfs.File
	checkCanceled              func() error
	capacity, size, readOffset int
	space                      memory.Grant
	checksums                  []uint32
	block                      buffer.Ref
	// unread is the rest of the block that Read has fetched.
	unread []byte
	// failure is final, because the failed operation may still be using block.
	failure error
}

func (f *File) runOperation(operation func() error) error {
	if f.failure == nil {
		f.failure = f.spool.watchdog.RunOperation(f.checkCanceled, operation)
	}
	return f.failure
}

// GetSize returns the number of bytes written.
func (f *File) GetSize() int { return f.size }

// WritePieces appends pieces.
func (f *File) WritePieces(pieces ...[]byte) error {
	offset, pieces := int64(f.size), slices.Clone(pieces)
	if err := f.runOperation(func() error { return f.file.WriteAt(offset, pieces...) }); err != nil {
		return fmt.Errorf("write to the spool: %w", err)
	}
	for _, piece := range pieces {
		f.spool.writtenBytes.Add(int64(len(piece)))
		for len(piece) > 0 {
			if f.size%blockSize == 0 {
				f.checksums = append(f.checksums, 0)
			}
			length, checksum := min(len(piece), blockSize-f.size%blockSize), &f.checksums[f.size/blockSize]
			*checksum = needle.UpdateChecksum(*checksum, piece[:length])
			f.size, piece = f.size+length, piece[length:]
		}
	}
	return nil
}

// FillFrom appends from source until that ends or the file has its capacity. It keeps the bytes before an error.
func (f *File) FillFrom(source io.Reader) error {
	for length := 0; f.size < f.capacity; {
		count, readErr := source.Read(f.block.Bytes[length:min(blockSize, f.capacity-f.size)])
		if length += count; readErr != nil || length == min(blockSize, f.capacity-f.size) {
			if err := f.WritePieces(f.block.Bytes[:length]); err != nil || errors.Is(readErr, io.EOF) {
				return err
			} else if readErr != nil {
				return readErr
			}
			length = 0
		}
	}
	return nil
}

// ReadBlockAt returns the bytes from offset, which must be below the size, to the end of their block.
func (f *File) ReadBlockAt(offset int) (buffer.Ref, error) {
	start := offset - offset%blockSize
	block := buffer.Get(min(blockSize, f.size-start))
	if err := f.fetchBlock(block.Bytes, start, f.spool.watchdog.RunRead); err != nil {
		return buffer.Ref{}, err // the failed read may still be using block
	}
	return block.Slice(offset-start, len(block.Bytes)), nil
}

func (f *File) fetchBlock(block []byte, offset int, runRead func(func() error) error) error {
	var count int
	err := runRead(func() (err error) {
		if count, err = f.file.ReadAt(block, int64(offset)); errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("read from the spool: %w", err)
	}
	if count < len(block) || needle.UpdateChecksum(0, block) != f.checksums[offset/blockSize] {
		return fmt.Errorf("%w: spool file differs at offset %d from what was written", needle.ErrCorrupt, offset)
	}
	return nil
}

func (f *File) Read(destination []byte) (count int, err error) {
	if len(f.unread) == 0 {
		block := f.block.Bytes[:min(blockSize, f.size-f.readOffset)]
		if len(block) == 0 {
			return 0, io.EOF
		}
		if err := f.fetchBlock(block, f.readOffset, f.runOperation); err != nil {
			return 0, err
		}
		f.unread, f.readOffset = block, f.readOffset+len(block)
	}
	count = copy(destination, f.unread)
	f.unread = f.unread[count:]
	return count, err
}

// Close frees the file's space and memory.
func (f *File) Close() {
	f.spool.watchdog.StartOperation(f.file.Close) // the bytes are no longer needed
	if f.failure == nil {
		f.block.Release()
	}
	f.spool.writtenBytes.Add(-int64(f.size))
	f.space.Release()
}
