package volume

import (
	"context"
	"errors"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// Builder writes a job's output under a partial name, past the page cache. It is for one goroutine.
//
// Fill it with Write and SetIndexes. The first error is sticky and fails Commit, so a needle cannot be skipped by
// accident. Always call Abort, which does nothing after Commit.
type Builder struct {
	target *Shard
	pace   boundPacer
	// file is nil after Commit or Abort.
	file       vfs.File
	err        error
	isFinished bool

	// pending holds the pendingBytes that follow the flushedBytes already in the file.
	pending      buffer.Ref
	pendingBytes int
	flushedBytes int64

	indexes []*index.Index
	purged  roaring.Bitmap
	// checksumTable has the checksums of a parity fragment's flushed blocks.
	checksumTable []byte
}

// NewBuilder starts a shard, and reserves reserveBytes of disk space for its record area or fails with ENOSPC.
// The area may end up shorter or longer. It fails with fs.ErrExist if the shard exists or is being built.
// ctx and pace govern all of the builder's writes and its verification.
func (d *Disk) NewBuilder(ctx context.Context, info cluster.ShardInfo, reserveBytes int64, pace Pacer) (*Builder, error) {
	if info.WriteReplica || reserveBytes < 0 || reserveBytes > maxFileBytes {
		return nil, fmt.Errorf("cannot build copy %s with WriteReplica %t and a reservation of %d bytes", info.Shard, info.WriteReplica, reserveBytes)
	}
	target, file, err := d.createPartialFile(info, vfs.Direct)
	if err != nil {
		return nil, err
	}
	b := &Builder{
		target: target, pace: pace.bindContext(ctx), file: file,
		pending: d.getTransferBuffer(backgroundTransferBytes),
	}
	if err := file.Allocate(0, areaOffset+roundUp(reserveBytes, vfs.DirectAlignment)); err != nil {
		return nil, errors.Join(err, b.Abort())
	}
	return b, nil
}

// runStep runs one step of filling the builder, and keeps its error.
func (b *Builder) runStep(step func() error) error {
	if b.err == nil && b.isFinished {
		return fmt.Errorf("%w: builder is finished", ErrClosed)
	}
	if b.err == nil {
		b.err = step()
	}
	return b.err
}

// Write adds raw bytes to the record area. It implements io.Writer.
func (b *Builder) Write(data []byte) (int, error) {
	if err := b.runStep(func() error { return b.writeBuffered(data, b.target.super.isParity()) }); err != nil {
		return 0, err
	}
	return len(data), nil
}

// SetIndexes describes the bytes given to Write: it takes the shard's own index, or for a parity fragment those of
// the data fragments.
func (b *Builder) SetIndexes(indexes ...*index.Index) { b.indexes = indexes }

// SetPurged names the needles of the stripe that the bytes given to Write have as blank records.
func (b *Builder) SetPurged(purged *roaring.Bitmap) { b.purged.Or(purged) }

func (b *Builder) writeBuffered(data []byte, isChecksummed bool) error {
	for len(data) > 0 {
		count := copy(b.pending.Bytes[b.pendingBytes:], data)
		data, b.pendingBytes = data[count:], b.pendingBytes+count
		if b.pendingBytes < backgroundTransferBytes {
			break
		}
		if isChecksummed {
			b.checksumPending()
		}
		if err := b.flushPending(); err != nil {
			return err
		}
	}
	return nil
}

func (b *Builder) checksumPending() {
	for start := 0; start < b.pendingBytes; start += ParityBlockSize {
		block := b.pending.Bytes[start:min(start+ParityBlockSize, b.pendingBytes)]
		b.checksumTable = endian.AppendUint32(b.checksumTable, needle.UpdateChecksum(0, block))
	}
}

// flushPending writes the pending bytes, padded for direct I/O. Only the last flush may be partial.
func (b *Builder) flushPending() error {
	padded := b.pending.Bytes[:roundUp(int64(b.pendingBytes), vfs.DirectAlignment)]
	clear(padded[b.pendingBytes:])
	err := b.pace(iosched.WriteAccess, len(padded), func(start, end int) error {
		return b.file.WriteAt(areaOffset+b.flushedBytes+int64(start), padded[start:end])
	})
	b.flushedBytes, b.pendingBytes = b.flushedBytes+int64(b.pendingBytes), 0
	return err
}

// Finish completes the partial file, reads it back from the disk and verifies it. The shard does not exist
// yet, but ReadRangeUncached works. Commit calls Finish if the caller has not.
func (b *Builder) Finish() error {
	if b.isFinished {
		return b.err
	}
	err := b.runStep(func() error {
		if err := b.completeFile(); err != nil {
			return err
		}
		return b.verifyFile()
	})
	b.isFinished = true
	return err
}

func (b *Builder) completeFile() error {
	super := &b.target.super
	super.areaBytes = b.flushedBytes + int64(b.pendingBytes)
	if err := checkIndexes(*super, b.indexes); err != nil {
		return err
	}
	for _, x := range b.indexes {
		super.end = x.GetEnd()
		super.droppedCount += x.CountDropped()
	}
	built := &contents{index: b.indexes[0], intactEnd: super.end}
	b.purged.RemoveRange(0, uint64(super.getFirst()))
	b.purged.RemoveRange(uint64(super.end), roaring.MaxRange)
	built.setPurged(b.purged.Clone())
	if super.isParity() {
		b.checksumPending()
		trailer := appendStripeIndexes(b.checksumTable, b.indexes)
		super.trailerBytes, built.index = int64(len(trailer)), index.NewBuilder(0).Finish()
		if err := b.writeBuffered(trailer, false); err != nil {
			return err
		}
	}
	b.target.contents.Store(built)
	if err := b.flushPending(); err != nil {
		return err
	}
	if err := b.file.Truncate(areaOffset + b.flushedBytes); err != nil {
		return err
	}
	return b.pace.runOperation(iosched.WriteAccess, func() error { return b.target.writeUnsyncedSuperblock(b.file) })
}

// checkIndexes checks that indexes cover exactly the sequence numbers and bytes that the shard must have.
func checkIndexes(super superblock, indexes []*index.Index) error {
	expectedCount, firstFragment := 1, int(super.info.Fragment)
	if super.isParity() {
		expectedCount, firstFragment = super.info.Stripe.GetWidth(), 0
	}
	if len(indexes) != expectedCount {
		return fmt.Errorf("builder has %d indexes, expected %d", len(indexes), expectedCount)
	}
	for number, x := range indexes {
		first, end := cluster.Sequence(0), x.GetEnd()
		if super.info.Form != cluster.Replica {
			first, end = super.info.Stripe.Bounds[firstFragment+number], super.info.Stripe.Bounds[firstFragment+number+1]
		}
		if x.GetFirst() != first || x.GetEnd() != end {
			return fmt.Errorf("index %d covers needles %d to %d, expected %d to %d", number, x.GetFirst(), x.GetEnd(), first, end)
		}
		if x.GetAreaBytes() > super.areaBytes || (x.GetAreaBytes() < super.areaBytes && !super.isParity()) {
			return fmt.Errorf("index %d covers %d bytes, but the builder has %d", number, x.GetAreaBytes(), super.areaBytes)
		}
	}
	return nil
}

func (b *Builder) verifyFile() error {
	if _, err := b.target.readSuperblock(b.pace); err != nil {
		return err
	}
	var report Report
	if err := b.target.verifyData(b.pace, &report); err != nil {
		return err
	}
	if report.HasBadData() {
		return fmt.Errorf("%w: %s reads back with %d bad needles and %d bad blocks", ErrCorrupt, b.target.getDataPath(), len(report.BadNeedles), len(report.BadRanges))
	}
	verified := *b.target.contents.Load()
	verified.partsAndManifests, verified.hasKinds, verified.earlierAttempts = report.partsAndManifests, true, report.earlierAttempts
	b.target.contents.Store(&verified)
	if recent := b.target.recentChecksums.Load(); recent != nil {
		b.target.recentChecksums.Store(&checksumRange{&verified, recent.firstBlock, recent.checksums})
	}
	return nil
}

// syncFiles takes one commit of the file system's journal, which the first sync makes for both files. The index file
// needs no partial name, because it means nothing until the data file is published.
func (b *Builder) syncFiles() error {
	c := b.target
	return c.createIndexFile(c.disk.getPath(c.getName(), IndexSuffix), c.contents.Load(), b.pace, func(indexFile vfs.File) error {
		if err := indexFile.Sync(); err != nil {
			return err
		}
		if err := b.file.Sync(); err != nil {
			return err
		}
		return b.file.DropCache() // this matters only on a file system without direct I/O
	})
}

// ReadRangeUncached is Shard.ReadRangeUncached between Finish and Commit, for a trial decoding.
func (b *Builder) ReadRangeUncached(ctx context.Context, offset int64, length int, pace Pacer) (buffer.Ref, error) {
	if !b.isFinished || b.err != nil {
		return buffer.Ref{}, errors.Join(errors.New("builder is not between Finish and Commit"), b.err)
	}
	return b.target.ReadRangeUncached(ctx, offset, length, pace)
}

// Commit finishes the shard and makes it exist, in one durable rename. After an error no file remains.
func (b *Builder) Commit() (*Shard, error) {
	err := b.Finish()
	if err == nil {
		err = b.syncFiles()
	}
	if err == nil {
		err = b.pace.runOperation(iosched.SyncAccess, b.target.publish)
	}
	if err != nil {
		return nil, errors.Join(err, b.Abort())
	}
	b.release()
	return b.target, nil
}

// Abort removes the unfinished shard. It does nothing after Commit or Abort.
func (b *Builder) Abort() error {
	if b.file == nil {
		return nil
	}
	b.release()
	return b.target.discard()
}

func (b *Builder) release() {
	_ = b.file.Close() // the file is synced or about to be removed
	b.pending.Release()
	b.file, b.pending, b.err = nil, buffer.Ref{}, ErrClosed
}
