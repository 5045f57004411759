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
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const fileName = "spool"

// blockSize is the unit of reads and checksums, and the memory that a file holds.
const blockSize = 32 << 10

// ErrFull means that the spool has reached its size, or half of the space that would be free without it.
var ErrFull = errors.New("the spool is full")

// Spool is safe for concurrent use.
type Spool struct {
	// CheckUploads, if set, ends a wait for the disk with its error. It does not apply to CreateDownloadFile and its files.
	CheckUploads func() error

	watchdog *vfs.Watchdog
	// writtenBytes is the part of the reserved space that the file system counts as used.
	writtenBytes atomic.Int64
	fileSystem   vfs.FS
	directory    string
	space        *limiter.Limiter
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
		space: limiter.NewWithMetrics(limiter.Options{Name: "spool", Capacity: capacity}, registerer),
	}
}

// IsStalled reports whether the disk hangs, so that all operations but File.ReadBlock fail at once.
func (s *Spool) IsStalled() bool { return s.watchdog.IsStalled() }

// CreateFile returns an empty file that has room for capacity bytes of an upload.
func (s *Spool) CreateFile(capacity int) (*File, error) {
	return s.createFile(capacity, s.CheckUploads)
}

// CreateDownloadFile is CreateFile for a download, which continues while uploads are refused.
func (s *Spool) CreateDownloadFile(capacity int) (*File, error) { return s.createFile(capacity, nil) }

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
	if !s.reserveSpace(capacity, freeBytes) {
		return nil, ErrFull
	}
	file, err := s.watchdog.OpenFile(checkCanceled, s.openUnlinked)
	if err != nil {
		s.space.Release(capacity)
		return nil, err
	}
	return &File{spool: s, file: file, checkCanceled: checkCanceled, capacity: capacity, block: buffer.Get(blockSize)}, nil
}

// reserveSpace takes the space that would be free without the spool.
func (s *Spool) reserveSpace(capacity int, freeBytes int64) bool {
	s.spaceMutex.Lock()
	defer s.spaceMutex.Unlock()
	space := s.space.GetStatus()
	return space.Used+int64(capacity) <= min(space.Limit, freeBytes/2) && s.space.TryAcquire(capacity)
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

// File is written and then read once, in order, by one goroutine.
type File struct {
	spool                      *Spool
	file                       vfs.File
	checkCanceled              func() error
	capacity, size, readOffset int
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

func (f *File) runRead(read func() error) error {
	if f.failure == nil {
		f.failure = f.spool.watchdog.RunRead(read)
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

// ReadBlock returns the next bytes, which stay valid until the next call, or io.EOF.
func (f *File) ReadBlock() ([]byte, error) { return f.fetchBlock(f.runRead) }

func (f *File) fetchBlock(runRead func(func() error) error) ([]byte, error) {
	block := f.block.Bytes[:min(blockSize, f.size-f.readOffset)]
	if len(block) == 0 {
		return nil, io.EOF
	}
	var count int
	err := runRead(func() (err error) {
		if count, err = f.file.ReadAt(block, int64(f.readOffset)); errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read from the spool: %w", err)
	}
	if count < len(block) || needle.UpdateChecksum(0, block) != f.checksums[f.readOffset/blockSize] {
		return nil, fmt.Errorf("%w: spool file differs at offset %d from what was written", needle.ErrCorrupt, f.readOffset)
	}
	f.readOffset += len(block)
	return block, nil
}

func (f *File) Read(destination []byte) (count int, err error) {
	if len(f.unread) == 0 {
		f.unread, err = f.fetchBlock(f.runOperation)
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
	f.spool.space.Release(f.capacity)
}
