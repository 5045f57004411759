package tombstonefile

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/mipic/haystore/internal/sys/vfs"
)

// minRewriteBytes keeps a small file from being rewritten often.
const minRewriteBytes = 1 << 20

// File writes one disk's file. It is not safe for concurrent use.
type File struct {
	fileSystem      vfs.FS
	path, clusterID string
	// file is nil if the next write must be a Rewrite.
	file     vfs.File
	checksum uint32
	// liveBytes is about the size after a Rewrite.
	size, liveBytes int64
}

// Open loads what is valid of the file in a disk's directory. The error only describes what was ignored, and a missing
// file causes none.
func Open(fileSystem vfs.FS, directory, clusterID string) (*File, Contents, error) {
	f := &File{fileSystem: fileSystem, path: filepath.Join(directory, Name), clusterID: clusterID}
	encoded, err := vfs.ReadFile(fileSystem, f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return f, Contents{}, nil
	} else if err != nil {
		return f, Contents{}, err
	}
	contents, err := Parse(encoded)
	if contents.Cluster != clusterID {
		return f, Contents{}, errors.Join(err, fmt.Errorf("file is of cluster %q, expected %q", contents.Cluster, clusterID))
	} else if err != nil {
		return f, contents, err
	}
	f.checksum, f.size = contents.checksum, int64(len(encoded))
	for _, entry := range contents.Volumes {
		f.liveBytes += entryHeaderSize + int64(entry.Tombstones.GetSerializedSizeInBytes())
	}
	return f, contents, f.openForAppends()
}

func (f *File) openForAppends() error {
	file, err := f.fileSystem.Open(f.path, vfs.ReadWrite)
	if err == nil {
		f.file = file
	}
	return err
}

// NeedsRewrite reports whether the file is missing, has had an error, or is twice as large as necessary.
func (f *File) NeedsRewrite() bool { return f.file == nil || f.size > 2*f.liveBytes+minRewriteBytes }

// Rewrite durably replaces the file by one frame.
func (f *File) Rewrite(frame Frame) error {
	f.Close()
	encoded, checksum := encodeHeader(f.clusterID)
	encoded, f.checksum = appendFrame(encoded, frame, checksum)
	f.size, f.liveBytes = int64(len(encoded)), int64(len(encoded))
	if err := vfs.WriteFileAtomically(f.fileSystem, f.path, encoded); err != nil {
		return err
	}
	return f.openForAppends()
}

// Append writes a frame without a sync. NeedsRewrite must be false.
func (f *File) Append(frame Frame) error {
	encoded, checksum := appendFrame(nil, frame, f.checksum)
	err := f.file.WriteAt(f.size, encoded)
	f.checksum, f.size = checksum, f.size+int64(len(encoded))
	return f.closeAfterError(err)
}

// Sync makes the appended frames durable. It does nothing after an error.
func (f *File) Sync() error {
	if f.file == nil {
		return nil
	}
	return f.closeAfterError(f.file.Sync())
}

func (f *File) closeAfterError(err error) error {
	if err != nil {
		f.Close()
	}
	return err
}

// Close releases the descriptor.
func (f *File) Close() {
	if f.file != nil {
		_ = f.file.Close() // only Sync guarantees durability
		f.file = nil
	}
}
