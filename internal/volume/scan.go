package volume

import (
	"errors"
	"fmt"
	"slices"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/index"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/vfs"
)

// scanner rebuilds an index from the self-describing records.
type scanner struct {
	source *Copy
	// limit is the number of bytes of the record area that the file has.
	limit int64
	// window holds the bytes from windowOffset on.
	window       buffer.Ref
	windowOffset int64

	index      *index.Builder
	badNeedles []cluster.Sequence
	// pending lists the damage since the last valid record. At the end of an original it is a torn append, and
	// anywhere else it is bad needles.
	pending []damage
	// nextSequence and nextOffset follow pending.
	nextSequence cluster.Sequence
	nextOffset   int64
}

// damage is a number of consecutive needles, and their total length. They are dropped if that is zero.
type damage struct {
	count  cluster.Sequence
	length int64
}

// scanRecords verifies the records after those in checkpoint, and returns the contents of the closed copy.
func (c *Copy) scanRecords(checkpoint *contents, storedBytes int64) (*contents, error) {
	s := &scanner{
		source: c, limit: storedBytes, index: checkpoint.index.Extend(),
		nextSequence: checkpoint.index.GetEnd(), nextOffset: checkpoint.index.GetAreaBytes(),
	}
	defer func() { s.window.Release() }()
	isOriginal := c.super.info.Original
	if !isOriginal {
		s.limit = min(s.limit, c.super.areaBytes)
	}
	for offset := s.nextOffset; offset+needle.Alignment <= s.limit; {
		length, err := s.scanRecord(offset)
		if err != nil {
			return nil, err
		}
		offset += max(length, needle.Alignment)
	}
	if !isOriginal {
		if err := s.finishBuiltCopy(); err != nil {
			return nil, err
		}
	}
	scanned := &contents{index: s.index.Finish(), badNeedles: slices.Concat(checkpoint.badNeedles, s.badNeedles), intactEnd: s.index.GetEnd()}
	if isOriginal && len(s.badNeedles) > 0 {
		scanned.intactEnd = s.badNeedles[0]
	}
	// A misdirected write could make live needles look dropped. Refusing the copy gets it rebuilt instead.
	if droppedCount := scanned.index.CountDropped(); droppedCount > c.super.droppedCount {
		return nil, fmt.Errorf("%w: scan misses %d needles, but only %d were dropped", ErrCorrupt, droppedCount, c.super.droppedCount)
	}
	return scanned, nil
}

// scanRecord returns the length of the record at offset, or zero if no header there can be the next one.
func (s *scanner) scanRecord(offset int64) (int64, error) {
	data, err := s.read(offset, needle.HeaderSize)
	if err != nil {
		return 0, err
	}
	header, err := needle.ParseHeader(data, s.source.super.info.Salt)
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return 0, fmt.Errorf("%w: %w", ErrUnknownVersion, err)
	}
	sequence, length := header.Key.Sequence, int64(header.Layout.GetRecordLength())
	if err != nil || header.Key != s.source.getKey(sequence) || !s.canSkipTo(sequence, offset) || offset+length > s.limit {
		return 0, nil
	}
	s.skipTo(sequence, offset)
	if data, err = s.read(offset, length); err != nil {
		return 0, err
	}
	if s.source.verifyRecord(sequence, data) != nil {
		s.skipTo(sequence+1, offset+length)
		return length, nil
	}
	s.nextSequence, s.nextOffset = sequence+1, offset+length
	return length, errors.Join(s.commitPending(), s.index.Append(length))
}

// canSkipTo reports whether the needles before sequence can account for the bytes before offset.
func (s *scanner) canSkipTo(sequence cluster.Sequence, offset int64) bool {
	super := s.source.super
	count, length := int64(sequence)-int64(s.nextSequence), offset-s.nextOffset
	switch {
	case count < 0 || length < 0 || (!super.info.Original && sequence > super.end):
		return false
	case length == 0:
		return count == 0 || !super.info.Original
	}
	return count > 0 && count*needle.Alignment <= length
}

func (s *scanner) skipTo(sequence cluster.Sequence, offset int64) {
	if sequence != s.nextSequence {
		s.pending = append(s.pending, damage{count: sequence - s.nextSequence, length: offset - s.nextOffset})
	}
	s.nextSequence, s.nextOffset = sequence, offset
}

// commitPending indexes the pending needles. Where headers are lost the lengths are unknown, so each needle gets
// the minimum and the last gets the rest. PatchNeedle corrects them.
func (s *scanner) commitPending() error {
	for _, skipped := range s.pending {
		for remaining := skipped.count; remaining > 0; remaining-- {
			length := skipped.length
			if remaining > 1 {
				length = min(length, needle.Alignment)
			}
			if length > 0 {
				s.badNeedles = append(s.badNeedles, s.index.GetEnd())
			}
			if err := s.index.Append(length); err != nil {
				return err
			}
			skipped.length -= length
		}
	}
	s.pending = s.pending[:0]
	return nil
}

// finishBuiltCopy extends the index to the end that the superblock gives.
func (s *scanner) finishBuiltCopy() error {
	super := s.source.super
	if !s.canSkipTo(super.end, super.areaBytes) {
		return fmt.Errorf("%w: scan ends at needle %d and offset %d, the superblock at %d and %d", ErrCorrupt, s.nextSequence, s.nextOffset, super.end, super.areaBytes)
	}
	s.skipTo(super.end, super.areaBytes)
	return s.commitPending()
}

// read returns bytes that stay valid until the next call. Offsets never decrease.
func (s *scanner) read(offset, length int64) (_ []byte, err error) {
	if offset+length > s.windowOffset+int64(len(s.window.Bytes)) {
		s.window.Release()
		s.windowOffset = offset
		if s.window, err = s.source.readUncached(areaOffset+offset, int(min(max(length, backgroundTransferBytes-vfs.DirectAlignment), s.limit-offset)), transferUnpaced); err != nil {
			return nil, err
		}
		if notify := s.source.disk.options.OnScanRead; notify != nil {
			notify()
		}
	}
	return s.window.Bytes[offset-s.windowOffset:][:length], nil
}
