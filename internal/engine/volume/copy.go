package volume

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// CopyBlockSize is the length of each read of CopyShard.
const CopyBlockSize = 512 << 10

// ErrNotCopyable marks a shard that is open, that cannot be read, or that its store has changed during CopyShard.
var ErrNotCopyable = errors.New("shard cannot be copied")

// CopyShard copies the files of a closed shard to target, while a store may be using d. It calls waitForPermit before each read.
// After an error, target.RemovePartialFiles removes what it has written.
func (d *Disk) CopyShard(name Name, target *Disk, waitForPermit func() error) error {
	indexFile, err := d.readClosedIndexFile(name)
	if err != nil {
		return err
	}
	partialPath := target.getPath(name, DataSuffix+vfs.PartialSuffix)
	output, err := target.fileSystem.Open(partialPath, vfs.Create)
	if err != nil {
		return err
	}
	if err := errors.Join(d.copyDataFile(name, output, waitForPermit), output.Close()); err != nil {
		return err
	}
	// A purge changes the index file before the data file.
	if current, err := d.readClosedIndexFile(name); err != nil || !bytes.Equal(current, indexFile) {
		return fmt.Errorf("%w: it was purged or removed meanwhile", ErrNotCopyable)
	}
	if err := vfs.WriteFileAtomically(target.fileSystem, target.getPath(name, IndexSuffix), indexFile); err != nil {
		return err
	}
	if err := target.fileSystem.Rename(partialPath, target.getPath(name, DataSuffix)); err != nil {
		return err
	}
	return target.fileSystem.SyncDirectory(target.directory)
}

func (d *Disk) readClosedIndexFile(name Name) ([]byte, error) {
	var parsed *contents
	encoded, err := vfs.ReadFile(d.fileSystem, d.getPath(name, IndexSuffix))
	if err == nil {
		_, parsed, err = parseIndexFile(encoded)
	}
	if err != nil || parsed.isOpen {
		return nil, fmt.Errorf("%w: it is open, or has no intact index file", ErrNotCopyable)
	}
	return encoded, nil
}

func (d *Disk) copyDataFile(name Name, output vfs.File, waitForPermit func() error) error {
	// syncInterval bounds what the output takes from the page cache of the store.
	const syncInterval = 128 * CopyBlockSize
	input, err := d.fileSystem.Open(d.getPath(name, DataSuffix), vfs.Direct)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotCopyable, err)
	}
	defer input.Close()
	block := buffer.Get(CopyBlockSize)
	defer block.Release()
	for offset, count := int64(0), CopyBlockSize; count == CopyBlockSize; {
		if err := waitForPermit(); err != nil {
			return err
		}
		if count, err = input.ReadAt(block.Bytes, offset); err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: %w", ErrNotCopyable, err)
		}
		if err := output.WriteAt(offset, block.Bytes[:count]); err != nil {
			return err
		}
		if offset += int64(count); count < CopyBlockSize || offset%syncInterval == 0 {
			if err := errors.Join(output.Sync(), output.DropCache()); err != nil {
				return err
			}
		}
	}
	return nil
}
