package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// Open mounts a shard, which never takes appends again. It normally reads only the index file, and keeps no
// descriptor. It also scans whatever a write replica has beyond its index, and without a usable index file it scans
// everything. Damage never makes it fail, and it needs no write to succeed. It never truncates the file.
func (d *Disk) Open(name Name) (*Shard, error) {
	c := &Shard{disk: d}
	if err := c.load(name); err != nil {
		return nil, fmt.Errorf("open copy %s: %w", name, err)
	}
	return c, nil
}

func (c *Shard) load(name Name) error {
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
	s := &scanner{source: c, limit: max(fileSize-areaOffset, 0)}
	if !hasIndexFile {
		if err := c.loadSuperblock(name, err, s); err != nil {
			return err
		}
		loaded = &contents{index: c.super.layout.NewBuilder(c.super.getFirst()).Finish(), intactEnd: c.super.end, isOpen: c.super.info.WriteReplica}
		// A data file of version 1 may have to survive a rollback, so its new index file also gets version 1.
		loaded.hasKinds = c.super.version > 1
	}
	loaded.markMissingNeedles(s.limit)
	loaded.isIncomplete = c.super.isParity() && s.limit < c.super.areaBytes+c.super.trailerBytes
	hasUnindexedBytes := c.super.info.WriteReplica && s.limit > index.RoundUpToBlock(loaded.index.GetAreaBytes())
	if !hasIndexFile || loaded.isOpen || hasUnindexedBytes {
		if loaded, err = c.recoverContents(loaded, s, hasIndexFile && !loaded.isOpen); err != nil {
			return err
		}
	}
	c.contents.Store(loaded)
	return nil
}

// loadSuperblock identifies a shard whose index file failed to load with indexErr.
func (c *Shard) loadSuperblock(name Name, indexErr error, s *scanner) error {
	c.super = superblock{info: cluster.ShardInfo{Volume: name.Volume, Shard: name.Shard}, layout: index.Packed, isSalvaged: true}
	stored, superblockErr := c.readSuperblock(transferUnpaced)
	if superblockErr == nil {
		// A write replica has no index file before its first checkpoint.
		if c.super = stored; !stored.info.WriteReplica || !errors.Is(indexErr, fs.ErrNotExist) {
			c.disk.options.Logger.Warn("rebuilding the index file", "copy", name, "error", indexErr)
		}
		return nil
	}
	cause := errors.Join(indexErr, superblockErr)
	if !isDamage(superblockErr) {
		return cause
	}
	salt, isFound, err := s.inferSalt(c.readDamagedSuperblocks())
	if err != nil {
		return err
	}
	// Metadata that was not read may be intact, and may describe parity.
	if !errors.Is(superblockErr, ErrCorrupt) || !errors.Is(indexErr, ErrCorrupt) && !errors.Is(indexErr, fs.ErrNotExist) {
		s.unreadBytes += superblockSize
	}
	if !isFound && s.unreadBytes > 0 {
		return cause
	}
	c.super.info.Salt = salt
	c.disk.options.Logger.Warn("superblock and index file are lost; salvaging the needles that verify", "copy", name, "error", cause)
	return nil
}

func (c *Shard) readSuperblock(pace boundPacer) (superblock, error) {
	block, err := c.readUncached(0, superblockSize, pace)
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

// recoverContents scans the records that checkpoint does not cover, and saves the result if it is final.
func (c *Shard) recoverContents(checkpoint *contents, s *scanner, isSavedAsFinal bool) (recovered *contents, err error) {
	var saveErr error
	isWritable := !c.disk.options.ReadOnly
	if c.super.info.WriteReplica && isWritable {
		// A killed process leaves unsynced records in the page cache. They are synced first and then read from the
		// disk, so the scan cannot count a cached page whose writeback failed.
		saveErr = c.rewriteDataFile(vfs.File.Sync)
	}
	if recovered = checkpoint; !c.super.isParity() {
		if recovered, err = c.scanRecords(checkpoint, s); err != nil {
			return nil, err
		}
	}
	isUnchanged := isSavedAsFinal && recovered.index.GetEnd() == checkpoint.index.GetEnd()
	if saveErr == nil && isWritable && !recovered.isIncomplete && !isUnchanged {
		saveErr = c.writeIndexFile(recovered)
	}
	// A full or read-only disk still serves. The next mount repeats the scan.
	if saveErr != nil {
		c.disk.options.Logger.Warn("saving the recovered index failed", "copy", c.getName(), "error", saveErr)
	}
	return recovered, nil
}

func (c *Shard) scanRecords(checkpoint *contents, s *scanner) (*contents, error) {
	if c.super.hasKnownEnd() {
		s.limit = min(s.limit, c.super.areaBytes)
	}
	records, err := s.findRecords(checkpoint.index.GetAreaBytes())
	if err != nil {
		return nil, err
	}
	if c.super.isSalvaged && !slices.ContainsFunc(records, func(record foundRecord) bool {
		return index.BlockAligned.FindStart(record.Offset, record.End()) != record.Offset
	}) {
		c.super.layout, checkpoint = index.BlockAligned, &contents{index: index.BlockAligned.NewBuilder(0).Finish()}
	}
	scanned, err := indexRecords(c.super, checkpoint, records)
	scanned.unreadBytes = s.unreadBytes
	scanned.isIncomplete = scanned.isIncomplete || c.super.isSalvaged || s.unreadBytes > 0
	return scanned, err
}
