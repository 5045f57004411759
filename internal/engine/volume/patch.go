package volume

import (
	"errors"
	"fmt"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// PatchNeedle verifies a padded record from another shard and durably writes it over the needle. It changes no
// other needle's bytes, so a crash or a concurrent read sees nothing worse than the damage. Consecutive bad
// needles must be patched in ascending order. A purged needle gets its blank record, whatever record is.
func (sh *Shard) PatchNeedle(sequence cluster.Sequence, record []byte) error {
	sh.writeMutex.Lock()
	defer sh.writeMutex.Unlock()
	current := sh.contents.Load()
	if extent, _ := current.index.Locate(sequence); current.isPurged(sequence) {
		record = sh.buildBlank(sequence, extent.Length)
	} else if _, err := sh.verifyRecord(sequence, record); err != nil {
		return err
	}
	if current.isIncomplete {
		return fmt.Errorf("%w: its index is incomplete", ErrCannotPatch)
	}
	extent, err := current.locateRecord(sequence)
	if extent.Length == 0 {
		return err
	}
	patched := *current
	if length := int64(len(record)); length != extent.Length {
		if patched.index, err = current.resizeBadNeedle(sh.super.layout, sequence, length); err != nil {
			return err
		}
		extent, _ = patched.index.Locate(sequence)
	}
	if err := sh.overwrite(extent.Offset, record); err != nil || !current.isBad(sequence) {
		return err
	}
	patched.badNeedles = slices.DeleteFunc(slices.Clone(current.badNeedles), func(bad cluster.Sequence) bool { return bad == sequence })
	sh.contents.Store(&patched)
	return sh.writeIndexFile(&patched)
}

// resizeBadNeedle returns an index in which a needle of estimated length (see reindexer.fillGap) has its real one, at
// the expense of the bad needles after it. No good needle moves.
func (c *contents) resizeBadNeedle(layout index.Layout, sequence cluster.Sequence, length int64) (*index.Index, error) {
	builder := layout.NewBuilder(c.index.GetFirst())
	isFitting := c.isBad(sequence)
	for other, extent := range c.index.IterateFrom(0) {
		previousEnd, end := builder.GetAreaBytes(), extent.End()
		switch {
		case other == sequence:
			end = layout.PlaceRecord(previousEnd, length).End()
		case c.isBad(other):
			end = max(end, previousEnd+needle.Alignment)
		default:
			isFitting = isFitting && layout.FindStart(previousEnd, end) == extent.Offset
		}
		isFitting = isFitting && builder.AppendEndingAt(end) == nil
	}
	if !isFitting || builder.GetAreaBytes() != c.index.GetAreaBytes() {
		return nil, fmt.Errorf("%w: record of needle %d has %d bytes, which do not fit its gap", ErrCannotPatch, sequence, length)
	}
	return builder.Finish(), nil
}

// PatchRange verifies decoded bytes and durably writes them over a range of the record area. The range must be
// whole blocks of a parity fragment, or whole records of any other shard.
func (sh *Shard) PatchRange(offset int64, data []byte) error {
	areaBytes := sh.GetState().AreaBytes
	if offset < 0 || offset > areaBytes-int64(len(data)) {
		return fmt.Errorf("%w: %d bytes at offset %d of a record area of %d", ErrOutOfRange, len(data), offset, areaBytes)
	}
	if !sh.super.isParity() {
		return sh.patchRecords(offset, data)
	}
	if end := offset + int64(len(data)); offset%ParityBlockSize != 0 || (end%ParityBlockSize != 0 && end != areaBytes) {
		return fmt.Errorf("%w: %d bytes at offset %d are not whole blocks of %d", ErrOutOfRange, len(data), offset, ParityBlockSize)
	}
	if err := sh.checkParity(offset, data); err != nil {
		// Either the decoded bytes or the stored checksum is wrong, and nothing here can tell which.
		return fmt.Errorf("%w: %w", ErrCannotPatch, err)
	}
	sh.writeMutex.Lock()
	defer sh.writeMutex.Unlock()
	return sh.overwrite(offset, data)
}

func (sh *Shard) patchRecords(offset int64, data []byte) error {
	for len(data) > 0 {
		header, err := needle.ParseHeader(data, sh.super.info.Salt)
		if err != nil {
			return err
		}
		length := header.Layout.GetRecordLength()
		if extent, _ := sh.GetIndex().Locate(header.Key.Sequence); extent.Offset != offset || length > len(data) {
			return fmt.Errorf("%w: record of %s is cut short or not at offset %d", ErrCannotPatch, header.Key, offset)
		}
		if err := sh.PatchNeedle(header.Key.Sequence, data[:length]); err != nil {
			return err
		}
		offset, data = offset+int64(length), data[length:]
	}
	return nil
}

// overwrite durably writes into the record area. The caller holds writeMutex.
func (sh *Shard) overwrite(offset int64, data []byte) error {
	if sh.contents.Load().purged != nil { // a power loss could still restore an intent with the damaged bytes
		if err := sh.disk.syncDirectory(); err != nil {
			return err
		}
	}
	return sh.rewriteDataFile(func(file vfs.File) error {
		if err := file.WriteAt(areaOffset+offset, data); err != nil {
			return err
		}
		return file.Sync()
	})
}

// rewriteDataFile calls write with a writable descriptor. The caller holds writeMutex.
func (sh *Shard) rewriteDataFile(write func(vfs.File) error) error {
	file, err := sh.openDataFile(vfs.ReadWrite)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
