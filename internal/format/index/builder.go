package index

import (
	"fmt"
	"math"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
)

// Builder grows an index. It is for one goroutine, but its snapshots may be read by any while it appends.
type Builder struct {
	// index lacks its last block.
	index Index
	// lastEnds holds the end offsets of the last block's needles, in units from the block's start.
	lastEnds []uint64
}

// NewBuilder returns a builder of a Packed index, whose first needle will have the sequence number first.
func NewBuilder(first cluster.Sequence) *Builder { return Packed.NewBuilder(first) }

// NewBuilder returns a builder whose first needle will have the sequence number first.
func (l Layout) NewBuilder(first cluster.Sequence) *Builder {
	return &Builder{index: Index{layout: l, first: first, end: first}}
}

// Extend returns a builder that continues x.
func (x *Index) Extend() *Builder {
	builder := &Builder{index: *x}
	builder.index.entries, builder.index.blocks = slices.Clip(x.entries), slices.Clip(x.blocks)
	if x.end > x.first {
		_, shape, data := x.getBlock(x.countBlocks() - 1)
		for rank := range shape.count {
			_, end := shape.decodePair(data, rank)
			builder.lastEnds = append(builder.lastEnds, end)
		}
	}
	return builder
}

// GetEnd returns the sequence number of the next needle.
func (b *Builder) GetEnd() cluster.Sequence { return b.index.end }

// GetAreaBytes returns the end offset of the last record.
func (b *Builder) GetAreaBytes() int64 { return b.index.GetAreaBytes() }

// Append adds the next needle, whose padded record has length bytes, or zero if it is dropped.
// After an error the builder is unchanged.
func (b *Builder) Append(length int64) error {
	return b.AppendEndingAt(b.index.layout.PlaceRecord(b.GetAreaBytes(), length).End())
}

// AppendEndingAt is Append for a record that ends at endOffset, and starts where Layout.FindStart says.
func (b *Builder) AppendEndingAt(endOffset int64) error {
	x := &b.index
	length := endOffset - x.GetAreaBytes()
	if length < 0 || length%unitSize != 0 {
		return fmt.Errorf("record length is %d, expected a non-negative multiple of %d", length, unitSize)
	}
	const maxBlockSize = blockLength * 8
	units := uint64(length / unitSize)
	if x.end == math.MaxUint32 || x.unitCount+units > maxUnits || len(x.blocks)+maxBlockSize > maxPosition {
		return fmt.Errorf("index is full at sequence number %d and offset %d", x.end, x.GetAreaBytes())
	}
	if len(b.lastEnds) == blockLength {
		x.blocks, b.lastEnds = appendBlock(x.blocks, b.lastEnds), b.lastEnds[:0]
	}
	end := units
	if len(b.lastEnds) == 0 {
		x.entries = endian.AppendUint64(x.entries, x.unitCount<<positionBits|uint64(len(x.blocks)))
	} else {
		end += b.lastEnds[len(b.lastEnds)-1]
	}
	b.lastEnds = append(b.lastEnds, end)
	x.end++
	x.unitCount += units
	if units == 0 {
		x.droppedCount++
	}
	return nil
}

// TakeSnapshot returns the index so far. Its cost does not depend on the number of needles.
func (b *Builder) TakeSnapshot() *Index {
	snapshot := b.index
	if len(b.lastEnds) > 0 {
		snapshot.lastBlock = appendBlock(nil, b.lastEnds)
	}
	return &snapshot
}

// Finish is TakeSnapshot for an index that will be kept: the result has no spare capacity.
func (b *Builder) Finish() *Index {
	finished := b.TakeSnapshot()
	finished.entries, finished.blocks = slices.Clone(finished.entries), slices.Clone(finished.blocks)
	return finished
}
