package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/index"
	"github.com/mipic/haystore/internal/vfs"
)

// Open mounts a copy, which never takes appends again. It normally reads only the index file, and keeps no
// descriptor. For an original that was open it also verifies the records after the checkpoint, and without a usable
// index file it verifies them all. The state that the copy then reports is durable.
func (d *Disk) Open(name Name) (*Copy, error) {
	c := &Copy{disk: d}
	if err := c.load(name); err != nil {
		return nil, fmt.Errorf("open copy %s: %w", name, err)
	}
	return c, nil
}

func (c *Copy) load(name Name) error {
	fileSize, err := c.disk.fileSystem.GetSize(c.disk.getPath(name, DataSuffix))
	if err != nil {
		return err
	}
	var loaded *contents
	c.super, loaded, err = c.disk.readIndexFile(name)
	if errors.Is(err, ErrUnknownVersion) {
		return err
	}
	hasIndexFile := err == nil
	if !hasIndexFile {
		indexErr := err
		c.super = superblock{info: cluster.CopyInfo{Volume: name.Volume, Copy: name.Copy}}
		if c.super, err = c.readSuperblock(); err != nil {
			return errors.Join(indexErr, err)
		}
		// An original has no index file before its first checkpoint.
		if !c.super.info.Original || !errors.Is(indexErr, fs.ErrNotExist) {
			c.disk.options.Logger.Warn("rebuilding the index file", "copy", name, "error", indexErr)
		}
		loaded = &contents{index: index.NewBuilder(c.super.getFirst()).Finish(), intactEnd: c.super.end, isOpen: c.super.info.Original}
	}
	if expected := areaOffset + c.super.areaBytes + c.super.trailerBytes; c.super.isParity() && fileSize < expected {
		return fmt.Errorf("%w: parity fragment has %d bytes, expected %d", ErrCorrupt, fileSize, expected)
	}
	storedBytes := max(fileSize-areaOffset, 0)
	loaded.markMissingNeedles(storedBytes)
	if !hasIndexFile || loaded.isOpen {
		if loaded, err = c.recoverContents(loaded, storedBytes); err != nil {
			return err
		}
	}
	c.contents.Store(loaded)
	return nil
}

func (c *Copy) readSuperblock() (superblock, error) {
	block, err := c.readUncached(0, superblockSize, transferUnpaced)
	if err != nil {
		return superblock{}, err
	}
	defer block.Release()
	super, err := parseSuperblock(block.Bytes)
	if err != nil {
		return superblock{}, err
	}
	return super, c.getName().checkMatches(super.info)
}

// markMissingNeedles lists as bad the needles that lie beyond the end of a data file that has been cut short.
// The index file names only durable records, so it is the file that is wrong.
func (c *contents) markMissingNeedles(storedBytes int64) {
	if storedBytes >= c.index.GetAreaBytes() {
		return
	}
	for sequence, extent := range c.index.IterateFrom(c.index.FindSequence(storedBytes)) {
		if extent.Length > 0 {
			c.badNeedles = append(c.badNeedles, sequence)
		}
	}
	slices.Sort(c.badNeedles)
	c.badNeedles = slices.Compact(c.badNeedles)
}

// recoverContents scans the records that checkpoint does not cover, and writes the final index file.
func (c *Copy) recoverContents(checkpoint *contents, storedBytes int64) (*contents, error) {
	var file vfs.File
	var err error
	if checkpoint.isOpen && !c.disk.options.ReadOnly {
		if file, err = c.openDataFile(vfs.ReadWrite); err != nil {
			return nil, err
		}
		defer file.Close()
		// A killed process leaves unsynced records in the page cache. They are synced first and then read from the
		// disk, so the scan cannot count a cached page whose writeback failed.
		if err := file.Sync(); err != nil {
			return nil, err
		}
	}
	recovered := checkpoint
	if !c.super.isParity() {
		if recovered, err = c.scanRecords(checkpoint, storedBytes); err != nil {
			return nil, err
		}
	}
	if c.disk.options.ReadOnly {
		return recovered, nil
	}
	if areaBytes := recovered.index.GetAreaBytes(); file != nil && storedBytes > areaBytes {
		err = file.Truncate(areaOffset + areaBytes)
	}
	// A full disk must not keep the copy from serving. The next mount would repeat the scan, with the same result.
	if err = errors.Join(err, c.writeIndexFile(recovered)); err != nil {
		c.disk.options.Logger.Warn("saving the recovered index failed", "copy", c.getName(), "error", err)
	}
	return recovered, nil
}
