package index

import (
	"encoding/binary"
	"iter"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
)

const (
	unitSize    = needle.Alignment
	blockLength = 128

	entrySize    = 8
	positionBits = 30
	// A block's entry limits a copy to 8 TiB and its index to 1 GiB.
	maxUnits    = 1<<(64-positionBits) - 1
	maxPosition = 1<<positionBits - 1
)

var endian = binary.LittleEndian

// Extent is a byte range of a copy's record area.
type Extent struct {
	Offset int64
	Length int64
}

// End returns the offset after the extent.
func (e Extent) End() int64 { return e.Offset + e.Length }

// Index covers the sequence numbers from GetFirst up to, and excluding, GetEnd. It is immutable, and its
// per-needle data holds no pointers.
type Index struct {
	layout       Layout
	first, end   cluster.Sequence
	droppedCount uint32
	unitCount    uint64
	// A snapshot shares entries and blocks with its Builder, which only appends to them. The last block may
	// still change, so it is kept apart.
	entries   []byte
	blocks    []byte
	lastBlock []byte
}

// GetFirst returns the first sequence number that the index covers.
func (x *Index) GetFirst() cluster.Sequence { return x.first }

// GetEnd returns one more than the last sequence number that the index covers.
func (x *Index) GetEnd() cluster.Sequence { return x.end }

// CountDropped returns the number of needles of length zero.
func (x *Index) CountDropped() uint32 { return x.droppedCount }

// GetAreaBytes returns the end offset of the last record.
func (x *Index) GetAreaBytes() int64 { return int64(x.unitCount) * unitSize }

// Locate returns the extent of a needle's padded record, which has length zero if the needle is dropped.
// isCovered is false for a sequence number outside the index.
func (x *Index) Locate(sequence cluster.Sequence) (extent Extent, isCovered bool) {
	if sequence < x.first || sequence >= x.end {
		return Extent{}, false
	}
	rank := int(sequence - x.first)
	base, shape, data := x.getBlock(rank / blockLength)
	start, end := shape.decodePair(data, rank%blockLength)
	endOffset := int64(base+end) * unitSize
	offset := x.layout.FindStart(int64(base+start)*unitSize, endOffset)
	return Extent{Offset: offset, Length: endOffset - offset}, true
}

// IterateFrom yields the covered needles from start onwards, dropped ones included.
func (x *Index) IterateFrom(start cluster.Sequence) iter.Seq2[cluster.Sequence, Extent] {
	return func(yield func(cluster.Sequence, Extent) bool) {
		for sequence := max(start, x.first); sequence < x.end; sequence++ {
			if extent, _ := x.Locate(sequence); !yield(sequence, extent) {
				return
			}
		}
	}
}

// FindSequence returns the first needle whose record ends after offset, or GetEnd if offset is beyond the records.
func (x *Index) FindSequence(offset int64) cluster.Sequence {
	low, high := x.first, x.end
	for low < high {
		middle := low + (high-low)/2
		if extent, _ := x.Locate(middle); extent.End() > offset {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

func (x *Index) countBlocks() int { return len(x.entries) / entrySize }

func (x *Index) getEntry(number int) (base uint64, position int) {
	entry := endian.Uint64(x.entries[number*entrySize:])
	return entry >> positionBits, int(entry & maxPosition)
}

// getBlock returns a block's start offset in units, its shape, and bytes that start with its encoding.
func (x *Index) getBlock(number int) (base uint64, shape blockShape, data []byte) {
	base, position := x.getEntry(number)
	if number == x.countBlocks()-1 {
		return base, newBlockShape(int(x.end-x.first)-number*blockLength, x.unitCount-base), x.lastBlock
	}
	nextBase, _ := x.getEntry(number + 1)
	return base, newBlockShape(blockLength, nextBase-base), x.blocks[position:]
}
