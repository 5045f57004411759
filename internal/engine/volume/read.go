package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// MaxReadBytes bounds the length of one raw range or run.
const MaxReadBytes = 64 << 20

// locateRecord returns the extent of a needle that the shard holds and does not know to be bad.
func (c *contents) locateRecord(sequence cluster.Sequence) (index.Extent, error) {
	extent, isCovered := c.index.Locate(sequence)
	switch {
	case !isCovered:
		return extent, ErrNotCovered
	case extent.Length == 0:
		return extent, ErrDropped
	case c.isBad(sequence):
		return extent, fmt.Errorf("%w: recovery found needle %d damaged", ErrCorrupt, sequence)
	case c.isPurged(sequence):
		return extent, ErrDropped
	}
	return extent, nil
}

// locateRange returns the file offset of a range of a needle's record.
func (sh *Shard) locateRange(sequence cluster.Sequence, offset, length int) (int64, error) {
	if sh.isClosed.Load() {
		return 0, ErrClosed
	}
	extent, err := sh.contents.Load().locateRecord(sequence)
	if err != nil {
		return 0, err
	}
	if offset < 0 || length < 0 || length > MaxReadBytes || int64(offset) > extent.Length-int64(length) {
		return 0, fmt.Errorf("%w: %d bytes at offset %d of a record of %d", ErrOutOfRange, length, offset, extent.Length)
	}
	return areaOffset + extent.Offset + int64(offset), nil
}

// ReadNeedle reads a range of a needle's padded record, in at most one disk read. The caller verifies the bytes
// and releases them. A length of zero only checks that the shard holds the needle.
func (sh *Shard) ReadNeedle(sequence cluster.Sequence, offset, length int) (buffer.Ref, error) {
	fileOffset, err := sh.locateRange(sequence, offset, length)
	if err != nil || length == 0 {
		return buffer.Ref{}, err
	}
	data := buffer.Get(length)
	return releaseOnError(data, sh.readCached(data.Bytes, fileOffset))
}

// TryReadNeedle is ReadNeedle that fails with ErrWouldBlock rather than wait for the disk.
func (sh *Shard) TryReadNeedle(sequence cluster.Sequence, offset, length int) (buffer.Ref, error) {
	fileOffset, err := sh.locateRange(sequence, offset, length)
	if err != nil || length == 0 {
		return buffer.Ref{}, err
	}
	h := sh.tryAcquireHandle()
	if h == nil {
		return buffer.Ref{}, ErrWouldBlock
	}
	defer h.release()
	data := buffer.Get(length)
	return releaseOnError(data, h.file.TryReadAt(data.Bytes, fileOffset))
}

// ReadRange reads unverified bytes of the record area through the page cache, in at most one disk read.
// Bytes beyond the end of the area are zeros, as the erasure code defines them.
func (sh *Shard) ReadRange(offset int64, length int) (buffer.Ref, error) {
	return sh.ReadRangePaced(context.Background(), offset, length, nil, false)
}

// ReadRangeUncached is ReadRange for background work: it bypasses the page cache. It also verifies the block
// checksums of a parity fragment.
func (sh *Shard) ReadRangeUncached(ctx context.Context, offset int64, length int, pace Pacer) (buffer.Ref, error) {
	storedLength, err := sh.clampRange(offset, length)
	if err != nil {
		return buffer.Ref{}, err
	}
	var stored buffer.Ref
	switch {
	case storedLength == 0:
	case sh.super.isParity():
		stored, err = sh.readVerifiedParity(offset, storedLength, pace.bindContext(ctx))
	default:
		stored, err = sh.readUncached(areaOffset+offset, storedLength, pace.bindContext(ctx))
	}
	if err != nil || storedLength == length {
		return stored, err
	}
	defer stored.Release()
	extended := buffer.Get(length)
	clear(extended.Bytes[copy(extended.Bytes, stored.Bytes):])
	return extended, nil
}

// clampRange returns how many bytes of a range lie within the record area.
func (sh *Shard) clampRange(offset int64, length int) (int, error) {
	if offset < 0 || length < 0 || length > MaxReadBytes {
		return 0, fmt.Errorf("%w: %d bytes at offset %d, expected at most %d", ErrOutOfRange, length, offset, MaxReadBytes)
	}
	return int(min(max(sh.GetState().AreaBytes-offset, 0), int64(length))), nil
}

// Run is the records of the consecutive needles from First up to, and excluding, End.
type Run struct {
	First, End cluster.Sequence
	// Data is unverified. The caller releases it.
	Data buffer.Ref

	source   *Shard
	contents *contents
	offset   int64
	length   int
}

// ReadRun reads whole records past the page cache. The run starts at first and ends at or
// before end. It has at least one needle, and otherwise at most maxBytes. A needle in ListBadNeedles is a run of
// its own, without data.
func (sh *Shard) ReadRun(ctx context.Context, first, end cluster.Sequence, maxBytes int, pace Pacer) (Run, error) {
	return sh.readRun(first, end, maxBytes, pace.bindContext(ctx))
}

// readRun is ReadRun. After a failed read the run still has its First and End.
func (sh *Shard) readRun(first, end cluster.Sequence, maxBytes int, pace boundPacer) (Run, error) {
	run, err := sh.planRun(first, end, maxBytes)
	if run.length > 0 {
		run.Data, err = sh.readUncached(areaOffset+run.offset, run.length, pace)
	}
	return run, err
}

// planRun returns the run that ReadRun reads, without its Data.
func (sh *Shard) planRun(first, end cluster.Sequence, maxBytes int) (Run, error) {
	contents := sh.contents.Load()
	start, isCovered := contents.index.Locate(first)
	if !isCovered || end <= first {
		return Run{}, ErrNotCovered
	}
	run := Run{First: first, End: first + 1, source: sh, contents: contents, offset: start.Offset}
	nextBad, isBad := slices.BinarySearch(contents.badNeedles, first)
	if isBad {
		return run, nil
	}
	if nextBad < len(contents.badNeedles) {
		end = min(end, contents.badNeedles[nextBad])
	}
	run.End = min(end, max(run.End, contents.index.FindSequence(start.Offset+int64(min(maxBytes, MaxReadBytes)))))
	last, _ := contents.index.Locate(run.End - 1)
	run.length = int(max(last.End()-start.Offset, 0))
	return run, nil
}

// GetRecord verifies and returns one padded record, which aliases Data. It fails with ErrDropped or ErrCorrupt
// for a needle that the shard cannot supply.
func (r Run) GetRecord(sequence cluster.Sequence) ([]byte, error) {
	record, _, err := r.verifyRecord(sequence)
	if err != nil {
		return nil, err
	}
	return record, nil
}

func (r Run) verifyRecord(sequence cluster.Sequence) (record []byte, header needle.Header, _ error) {
	if sequence < r.First || sequence >= r.End {
		return nil, header, ErrNotCovered
	}
	extent, err := r.contents.locateRecord(sequence)
	if err == nil {
		record = r.Data.Bytes[extent.Offset-r.offset:][:extent.Length]
		header, err = r.source.verifyRecord(sequence, record)
	} else if errors.Is(err, ErrDropped) && extent.Length > 0 {
		blank := needle.Blank{Key: r.source.getKey(sequence), Length: extent.Length}
		err = cmp.Or(blank.Verify(r.Data.Bytes[extent.Offset-r.offset:][:extent.Length], r.source.super.info.Salt), err)
	}
	return record, header, err
}

// verifyRecord checks that record is exactly one intact record, of the given needle.
func (sh *Shard) verifyRecord(sequence cluster.Sequence, record []byte) (needle.Header, error) {
	header, err := needle.VerifyRecord(record, sh.getKey(sequence), sh.super.getRecordSalt(record))
	if err == nil && header.Layout.GetRecordLength() != len(record) {
		err = fmt.Errorf("%w: %s has a record of %d bytes, expected %d", ErrCorrupt, header.Key, header.Layout.GetRecordLength(), len(record))
	}
	return header, err
}

func (sh *Shard) readCached(destination []byte, fileOffset int64) error {
	h, err := sh.acquireHandle()
	if err != nil {
		return err
	}
	defer h.release()
	count, err := h.file.ReadAt(destination, fileOffset)
	return sh.checkRead(fileOffset+int64(count), count >= len(destination), err)
}

// readUncached reads any range of the data file with direct I/O. Such reads are large and few, so they do not
// keep a descriptor.
func (sh *Shard) readUncached(fileOffset int64, length int, pace boundPacer) (buffer.Ref, error) {
	file, err := sh.openDataFile(vfs.Direct)
	if err != nil {
		return buffer.Ref{}, err
	}
	defer file.Close()
	skipped := int(fileOffset % vfs.DirectAlignment)
	data := sh.disk.getTransferBuffer(int(roundUp(int64(skipped+length), vfs.DirectAlignment)))
	err = pace(iosched.ReadAccess, len(data.Bytes), func(start, end int) error {
		offset := fileOffset + int64(start-skipped)
		count, err := file.ReadAt(data.Bytes[start:end], offset)
		return sh.checkRead(offset+int64(count), start+count >= skipped+length, err)
	})
	return releaseOnError(data.Slice(skipped, skipped+length), err)
}

// checkRead turns the end of the file into ErrCorrupt, or into success if the read got all that it needed.
func (sh *Shard) checkRead(endOffset int64, isComplete bool, err error) error {
	if !errors.Is(err, io.EOF) {
		return err
	}
	if isComplete {
		return nil
	}
	return fmt.Errorf("%w: %s has no bytes at offset %d", ErrCorrupt, sh.getDataPath(), endOffset)
}

func releaseOnError(data buffer.Ref, err error) (buffer.Ref, error) {
	if err != nil {
		data.Release()
		return buffer.Ref{}, err
	}
	return data, nil
}
