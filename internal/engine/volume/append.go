package volume

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// appender is the state of a write replica that takes appends. Shard.writeMutex guards it.
type appender struct {
	file              vfs.File
	index             *index.Builder
	partsAndManifests []cluster.Sequence
	// earlierAttempts has those of the append in progress.
	earlierAttempts []needle.Attempt
	// writtenBytes is the length of the record area and of the zeros after it.
	writtenBytes int64
	// needsExtents is set if the last append was one that extents speed up.
	needsExtents bool
	// failure is the first failed append. The file is never written or synced again after it: the kernel marks
	// pages clean when their writeback fails, so a later sync would succeed without making them durable.
	failure error
	// checkpointedBytes is the length of the record area when the last checkpoint began.
	checkpointedBytes int64
	// checkpoint counts the checkpoint being written in the background, of which there is at most one.
	checkpoint sync.WaitGroup
}

// CreateWriteReplica durably creates an empty write replica, which takes appends until EndAppends. It fails with
// fs.ErrExist if the shard exists.
func (d *Disk) CreateWriteReplica(info cluster.ShardInfo) (*Shard, error) {
	if !info.WriteReplica {
		return nil, fmt.Errorf("copy %s is not a write replica, so it needs a Builder", info.Shard)
	}
	var flags vfs.OpenFlags
	if d.options.RecordCache != nil {
		flags = vfs.Direct
	}
	c, file, err := d.createPartialFile(info, flags)
	if err != nil {
		return nil, err
	}
	if err = errors.Join(c.writeSuperblock(file), file.Close()); err == nil {
		err = c.publish()
	}
	if err == nil {
		file, err = c.openDataFile(vfs.ReadWrite | vfs.Queued | flags) // reopened so that errors name the final path
	}
	if err != nil {
		return nil, errors.Join(err, c.discard())
	}
	c.appender = &appender{file: file, index: c.super.layout.NewBuilder(0)}
	c.contents.Store(&contents{index: c.appender.index.TakeSnapshot(), hasKinds: true, isOpen: true})
	return c, nil
}

// writeSuperblock writes the start of the data file, and syncs all of it.
func (sh *Shard) writeSuperblock(file vfs.File) error {
	if err := sh.writeUnsyncedSuperblock(file); err != nil {
		return err
	}
	return file.Sync()
}

func (sh *Shard) writeUnsyncedSuperblock(file vfs.File) error {
	block := buffer.Get(areaOffset)
	defer block.Release()
	clear(block.Bytes[copy(block.Bytes, sh.super.encode()):])
	return file.WriteAt(0, block.Bytes)
}

// Append adds padded records, which the caller has verified, with one write and one sync. They must continue the
// shard's sequence numbers, and they become readable once they are durable. The caller keeps its references.
// After any error the shard takes no more appends.
func (sh *Shard) Append(records []buffer.Ref) error {
	sh.writeMutex.Lock()
	defer sh.writeMutex.Unlock()
	a := sh.appender
	if a == nil {
		return ErrAppendsEnded
	}
	if a.failure != nil {
		return fmt.Errorf("%w: %w", ErrAppendsEnded, a.failure)
	}
	if a.failure = sh.writeRecords(records); a.failure != nil {
		return a.failure
	}
	appended := &contents{index: a.index.TakeSnapshot(), partsAndManifests: a.partsAndManifests, hasKinds: true, intactEnd: a.index.GetEnd(), isOpen: true}
	appended.earlierAttempts = sh.contents.Load().earlierAttempts
	appended.earlierAttempts, a.earlierAttempts = append(appended.earlierAttempts, a.earlierAttempts...), nil
	sh.contents.Store(appended)
	if a.index.GetAreaBytes()-a.checkpointedBytes >= sh.disk.getCheckpointBytes() {
		sh.startCheckpoint(appended)
	}
	return nil
}

// writeRecords writes whole blocks, starting with a new one, so that a power loss cannot harm an earlier append.
func (sh *Shard) writeRecords(records []buffer.Ref) error {
	a, cache := sh.appender, sh.disk.options.RecordCache
	first, start := a.index.GetEnd(), index.RoundUpToBlock(a.index.GetAreaBytes())
	positions, end := make([]int, len(records)), start
	for number, record := range records {
		extent := sh.super.layout.PlaceRecord(end, int64(len(record.Bytes)))
		positions[number], end = int(extent.Offset-start), extent.End()
		if err := sh.indexRecord(record.Bytes, end); err != nil {
			return err
		}
	}
	getBuffer := buffer.Get
	if cache != nil {
		getBuffer = cache.GetBuffer
	}
	blocks := getBuffer(int(index.RoundUpToBlock(end) - start))
	defer blocks.Release()
	assembleBlocks(blocks.Bytes, records, positions)
	if err := sh.writeBlocks(start, blocks.Bytes); err != nil || cache == nil {
		return err
	}
	for number, position := range positions {
		cache.AddRecord(sh.getKey(first+cluster.Sequence(number)), blocks.Slice(position, position+len(records[number].Bytes)))
	}
	return nil
}

// assembleBlocks copies each record to its position, and fills the rest of blocks with zeros.
func assembleBlocks(blocks []byte, records []buffer.Ref, positions []int) {
	end := 0
	for number, position := range positions {
		clear(blocks[end:position])
		end = position + copy(blocks[position:], records[number].Bytes)
	}
	clear(blocks[end:])
}

// indexRecord indexes a record that ends at endOffset, if its header names the next needle and gives its length.
func (sh *Shard) indexRecord(record []byte, endOffset int64) error {
	a := sh.appender
	header, err := needle.ParseHeader(record, sh.super.info.Salt)
	if err != nil {
		return err
	}
	if expected := sh.getKey(a.index.GetEnd()); header.Key != expected || header.Layout.GetRecordLength() != len(record) {
		return fmt.Errorf("%w: received %d of the %d bytes of %s, expected %s", ErrCorrupt, len(record), header.Layout.GetRecordLength(), header.Key, expected)
	}
	if header.Kind != needle.KindObject {
		a.partsAndManifests = append(a.partsAndManifests, header.Key.Sequence)
	}
	a.earlierAttempts = append(a.earlierAttempts, header.Layout.ListEarlierAttempts(record)...)
	return a.index.AppendEndingAt(endOffset)
}

// startCheckpoint writes the index file in the background, so that its two syncs delay no acknowledgement. Waiting
// for the previous checkpoint bounds the tail. A failure only lengthens recovery.
func (sh *Shard) startCheckpoint(durable *contents) {
	a := sh.appender
	a.checkpoint.Wait()
	a.checkpointedBytes = durable.index.GetAreaBytes()
	a.checkpoint.Go(func() {
		if err := sh.writeIndexFile(durable); err != nil {
			sh.disk.options.Logger.Warn("checkpoint failed", "copy", sh.getName(), "error", err)
		}
	})
}

// EndAppends closes a write replica for good, once any append in progress has finished. The shard stays readable and
// State.End is final, even if EndAppends fails. It does nothing on any other shard.
func (sh *Shard) EndAppends() error { return sh.EndAppendsPaced(nil) }

// EndAppendsPaced is EndAppends that writes the index file as background work. The death of a node closes several write
// replicas of a disk at once, and their syncs would hold its reads for half a second.
func (sh *Shard) EndAppendsPaced(pace Pacer) error {
	sh.writeMutex.Lock()
	defer sh.writeMutex.Unlock()
	return sh.endAppendsLocked(pace.bindContext(context.Background()))
}

func (sh *Shard) endAppendsLocked(pace boundPacer) error {
	a := sh.appender
	if a == nil {
		return nil
	}
	sh.appender = nil
	a.checkpoint.Wait()
	final := *sh.contents.Load()
	final.isOpen, final.hasFailedAppend = false, a.failure != nil
	if a.failure == nil {
		final.index = a.index.Finish()
	}
	sh.contents.Store(&final)
	err := a.file.Truncate(sh.GetState().SizeBytes) // needs no sync, because a mount finds the remaining bytes
	if err == nil && final.hasFailedAppend {
		truncated := final
		truncated.hasFailedAppend = false
		sh.contents.Store(&truncated)
	}
	return errors.Join(err, a.file.Close(), sh.writeIndexFilePaced(&final, pace))
}

// FindUnindexedStart returns the first sequence number for which the file may have, or still get, a record that is not in the index.
// That is cluster.MaxNeedleCount unless the shard is open, or keeps the bytes of a failed append.
func (sh *Shard) FindUnindexedStart() cluster.Sequence {
	if current := sh.contents.Load(); current.isOpen || current.hasFailedAppend {
		return current.intactEnd
	}
	return cluster.MaxNeedleCount
}
