package volume

import (
	"errors"
	"fmt"
	"sync"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/index"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/vfs"
)

// appender is the state of an original that takes appends. Copy.writeMutex guards it.
type appender struct {
	file  vfs.File
	index *index.Builder
	// partialBlock repeats the bytes after the last multiple of vfs.DirectAlignment, for direct appends.
	partialBlock []byte
	// failure is the first failed append. The file is never written or synced again after it: the kernel marks
	// pages clean when their writeback fails, so a later sync would succeed without making them durable.
	failure error
	// checkpointedBytes is the length of the record area when the last checkpoint began.
	checkpointedBytes int64
	// checkpoint counts the checkpoint being written in the background, of which there is at most one.
	checkpoint sync.WaitGroup
}

// CreateOriginal durably creates an empty original, which takes appends until EndAppends. It fails with
// fs.ErrExist if the copy exists.
func (d *Disk) CreateOriginal(info cluster.CopyInfo) (*Copy, error) {
	if !info.Original {
		return nil, fmt.Errorf("copy %s is not an original, so it needs a Builder", info.Copy)
	}
	var flags vfs.OpenFlags
	if d.options.DirectAppends {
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
		file, err = c.openDataFile(vfs.ReadWrite | flags) // reopened so that errors name the final path
	}
	if err != nil {
		return nil, errors.Join(err, c.discard())
	}
	c.appender = &appender{file: file, index: index.NewBuilder(0)}
	c.contents.Store(&contents{index: c.appender.index.TakeSnapshot(), isOpen: true})
	return c, nil
}

// writeSuperblock writes the start of the data file, and syncs all of it.
func (c *Copy) writeSuperblock(file vfs.File) error {
	block := buffer.Get(areaOffset)
	defer block.Release()
	clear(block.Bytes[copy(block.Bytes, c.super.encode()):])
	if err := file.WriteAt(0, block.Bytes); err != nil {
		return err
	}
	return file.Sync()
}

// Append adds padded records, which the caller has verified, with one write and one sync. They must continue the
// copy's sequence numbers, and they become readable once they are durable. The caller keeps its references.
// After any error the copy takes no more appends.
func (c *Copy) Append(records []buffer.Ref) error {
	written, err := c.AppendThrough(records, buffer.Get)
	written.Release()
	return err
}

// AppendThrough is Append for a caller that caches records. With DirectAppends it copies them into memory from
// getBuffer, and returns that copy of them, which the caller must release.
func (c *Copy) AppendThrough(records []buffer.Ref, getBuffer func(size int) buffer.Ref) (written buffer.Ref, _ error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	a := c.appender
	if a == nil {
		return written, ErrAppendsEnded
	}
	if a.failure != nil {
		return written, fmt.Errorf("%w: %w", ErrAppendsEnded, a.failure)
	}
	if written, a.failure = c.writeRecords(records, getBuffer); a.failure != nil {
		return written, a.failure
	}
	appended := &contents{index: a.index.TakeSnapshot(), intactEnd: a.index.GetEnd(), isOpen: true}
	c.contents.Store(appended)
	if a.index.GetAreaBytes()-a.checkpointedBytes >= c.disk.options.CheckpointBytes {
		c.startCheckpoint(appended)
	}
	return written, nil
}

func (c *Copy) writeRecords(records []buffer.Ref, getBuffer func(int) buffer.Ref) (written buffer.Ref, _ error) {
	a := c.appender
	offset := areaOffset + a.index.GetAreaBytes()
	pieces, length := make([][]byte, len(records)), 0
	for number, record := range records {
		if err := c.indexRecord(a.index, record.Bytes); err != nil {
			return written, err
		}
		pieces[number], length = record.Bytes, length+len(record.Bytes)
	}
	if c.disk.options.DirectAppends {
		start := len(a.partialBlock)
		blocks := getBuffer(int(roundUp(int64(start+length), vfs.DirectAlignment)))
		a.assembleBlocks(blocks.Bytes, pieces)
		offset, pieces, written = offset-int64(start), [][]byte{blocks.Bytes}, blocks.Slice(start, start+length)
	}
	err := a.file.WriteAt(offset, pieces...)
	if err == nil {
		err = a.file.Sync()
	}
	return releaseOnError(written, err)
}

// assembleBlocks fills the whole blocks that append pieces: the file's last partial block again, as the page
// cache would write it, then the pieces, then zeros.
func (a *appender) assembleBlocks(blocks []byte, pieces [][]byte) {
	length := copy(blocks, a.partialBlock)
	for _, piece := range pieces {
		length += copy(blocks[length:], piece)
	}
	clear(blocks[length:])
	a.partialBlock = append(a.partialBlock[:0], blocks[length-length%vfs.DirectAlignment:length]...)
}

// indexRecord adds a record to builder, if its header names the next needle and gives the record's length.
func (c *Copy) indexRecord(builder *index.Builder, record []byte) error {
	header, err := needle.ParseHeader(record, c.super.info.Salt)
	if err != nil {
		return err
	}
	if expected := c.getKey(builder.GetEnd()); header.Key != expected || header.Layout.GetRecordLength() != len(record) {
		return fmt.Errorf("%w: received %d of the %d bytes of %s, expected %s", ErrCorrupt, len(record), header.Layout.GetRecordLength(), header.Key, expected)
	}
	return builder.Append(int64(len(record)))
}

// startCheckpoint writes the index file in the background, so that its two syncs delay no acknowledgement. Waiting
// for the previous checkpoint bounds the tail. A failure only lengthens recovery.
func (c *Copy) startCheckpoint(durable *contents) {
	a := c.appender
	a.checkpoint.Wait()
	a.checkpointedBytes = durable.index.GetAreaBytes()
	a.checkpoint.Go(func() {
		if err := c.writeIndexFile(durable); err != nil {
			c.disk.options.Logger.Warn("checkpoint failed", "copy", c.getName(), "error", err)
		}
	})
}

// EndAppends closes an original for good, once any append in progress has finished. The copy stays readable and
// State.End is final, even if EndAppends fails. It does nothing on any other copy.
func (c *Copy) EndAppends() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.endAppendsLocked()
}

func (c *Copy) endAppendsLocked() error {
	a := c.appender
	if a == nil {
		return nil
	}
	c.appender = nil
	a.checkpoint.Wait()
	final := *c.contents.Load()
	final.isOpen = false
	if a.failure == nil {
		final.index = a.index.Finish()
	}
	c.contents.Store(&final)
	// The truncation only frees space, so it needs no sync.
	return errors.Join(a.file.Truncate(areaOffset+final.index.GetAreaBytes()), a.file.Close(), c.writeIndexFile(&final))
}
