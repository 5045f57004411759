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
func (d *Disk) Open(name Name) (*Shard, error) { return d.OpenWithSalt(name, nil) }

// OpenWithSalt is Open. If the file has lost its metadata and its records verify with several salts, it prefers expectedSalt.
func (d *Disk) OpenWithSalt(name Name, expectedSalt *uint32) (*Shard, error) {
	c := &Shard{disk: d}
	if err := c.load(name, expectedSalt); err != nil {
		return nil, fmt.Errorf("open copy %s: %w", name, err)
	}
	return c, nil
}

func (sh *Shard) load(name Name, expectedSalt *uint32) error {
	fileSize, err := sh.disk.fileSystem.GetSize(sh.disk.getPath(name, DataSuffix))
	if err != nil {
		return err
	}
	var loaded *contents
	sh.super, loaded, err = sh.disk.readIndexFile(name)
	if errors.Is(err, ErrUnknownVersion) {
		return err
	}
	hasIndexFile := err == nil
	s := &scanner{source: sh, limit: max(fileSize-areaOffset, 0), expectedSalt: expectedSalt}
	if !hasIndexFile {
		if err := sh.loadSuperblock(name, err, s); err != nil {
			return err
		}
		loaded = &contents{index: sh.super.layout.NewBuilder(sh.super.getFirst()).Finish(), intactEnd: sh.super.end, isOpen: sh.super.info.WriteReplica}
		// A data file of version 1 may have to survive a rollback, so its new index file also gets version 1.
		loaded.hasKinds = sh.super.version > 1
	}
	loaded.markMissingNeedles(s.limit)
	loaded.isIncomplete = sh.super.isParity() && s.limit < sh.super.areaBytes+sh.super.trailerBytes
	hasUnindexedBytes := sh.super.info.WriteReplica && s.limit > index.RoundUpToBlock(loaded.index.GetAreaBytes())
	if !hasIndexFile || loaded.isOpen || hasUnindexedBytes {
		if loaded, err = sh.recoverContents(loaded, s, hasIndexFile && !loaded.isOpen); err != nil {
			return err
		}
	}
	sh.contents.Store(loaded)
	sh.recoverIntent()
	return nil
}

// loadSuperblock identifies a shard whose index file failed to load with indexErr.
func (sh *Shard) loadSuperblock(name Name, indexErr error, s *scanner) error {
	sh.super = superblock{info: cluster.ShardInfo{Volume: name.Volume, Shard: name.Shard}, layout: index.Packed, isSalvaged: true}
	stored, superblockErr := sh.readSuperblock(transferUnpaced)
	if superblockErr == nil {
		// A write replica has no index file before its first checkpoint.
		if sh.super = stored; !stored.info.WriteReplica || !errors.Is(indexErr, fs.ErrNotExist) {
			sh.disk.options.Logger.Warn("rebuilding the index file", "copy", name, "error", indexErr)
		}
		return nil
	}
	cause := errors.Join(indexErr, superblockErr)
	if !isDamage(superblockErr) {
		return cause
	}
	salt, isFound, err := s.inferSalt(sh.readDamagedSuperblocks())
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
	sh.super.info.Salt = salt
	sh.disk.options.Logger.Warn("superblock and index file are lost; salvaging the needles that verify", "copy", name, "error", cause)
	return nil
}

func (sh *Shard) readSuperblock(pace boundPacer) (superblock, error) {
	block, err := sh.readUncached(0, superblockSize, pace)
	if err != nil {
		return superblock{}, err
	}
	defer block.Release()
	super, err := parseSuperblock(block.Bytes)
	if err != nil {
		return superblock{}, err
	}
	return super, sh.getName().checkMatches(super.info)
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
func (sh *Shard) recoverContents(checkpoint *contents, s *scanner, isSavedAsFinal bool) (recovered *contents, err error) {
	var saveErr error
	isWritable := !sh.disk.options.ReadOnly
	if sh.super.info.WriteReplica && isWritable {
		// A killed process leaves unsynced records in the page cache. They are synced first and then read from the
		// disk, so the scan cannot count a cached page whose writeback failed.
		saveErr = sh.rewriteDataFile(vfs.File.Sync)
	}
	if recovered = checkpoint; !sh.super.isParity() {
		if recovered, err = sh.scanRecords(checkpoint, s); err != nil {
			return nil, err
		}
	}
	isUnchanged := isSavedAsFinal && recovered.index.GetEnd() == checkpoint.index.GetEnd()
	hasTornBlock := false // only a scan finds one, so the index file stays a checkpoint
	if areaBytes := recovered.index.GetAreaBytes(); sh.super.info.WriteReplica && !recovered.isIncomplete {
		hasTornBlock = sh.hasNonzeroPadding(areaBytes)
		recovered.hasTornTail = hasTornBlock || s.limit > index.RoundUpToBlock(areaBytes)
	}
	if saveErr == nil && isWritable && !recovered.isIncomplete && !isUnchanged && !hasTornBlock {
		saveErr = sh.writeIndexFile(recovered)
	}
	// A full or read-only disk still serves. The next mount repeats the scan.
	if saveErr != nil {
		sh.disk.options.Logger.Warn("saving the recovered index failed", "copy", sh.getName(), "error", saveErr)
	}
	return recovered, nil
}

func (sh *Shard) scanRecords(checkpoint *contents, s *scanner) (*contents, error) {
	if sh.super.hasKnownEnd() {
		s.limit = min(s.limit, sh.super.areaBytes)
	}
	records, err := s.findRecords(checkpoint.index.GetAreaBytes())
	if err != nil {
		return nil, err
	}
	if sh.super.isSalvaged && !slices.ContainsFunc(records, func(record foundRecord) bool {
		return index.BlockAligned.FindStart(record.Offset, record.End()) != record.Offset
	}) {
		sh.super.layout, checkpoint = index.BlockAligned, &contents{index: index.BlockAligned.NewBuilder(0).Finish()}
	}
	scanned, err := indexRecords(sh.super, checkpoint, records)
	scanned.unreadBytes = s.unreadBytes
	scanned.isIncomplete = scanned.isIncomplete || sh.super.isSalvaged || s.unreadBytes > 0
	return scanned, err
}
