package index

import (
	"errors"
	"fmt"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
)

const (
	magic        = "HSX"
	headerSize   = 24
	checksumSize = 4
)

var (
	// ErrCorrupt is wrapped by Parse's error for bytes that fail verification.
	ErrCorrupt = errors.New("corrupt index")
	// ErrUnknownVersion is wrapped by Parse's error for intact bytes in a format that this build cannot read.
	ErrUnknownVersion = errors.New("unknown format version")
)

// GetEncodedSize returns the number of bytes that AppendTo appends, which is also the index's size in memory.
func (x *Index) GetEncodedSize() int {
	return headerSize + len(x.entries) + len(x.blocks) + len(x.lastBlock) + checksumSize
}

// AppendTo appends the index's encoding to destination. Equal indexes have equal encodings.
func (x *Index) AppendTo(destination []byte) []byte {
	start := len(destination)
	destination = slices.Grow(destination, x.GetEncodedSize())
	destination = append(append(destination, magic...), byte(x.layout))
	destination = endian.AppendUint32(destination, uint32(x.first))
	destination = endian.AppendUint32(destination, uint32(x.end))
	destination = endian.AppendUint32(destination, x.droppedCount)
	destination = endian.AppendUint64(destination, x.unitCount)
	destination = append(append(append(destination, x.entries...), x.blocks...), x.lastBlock...)
	return endian.AppendUint32(destination, needle.UpdateChecksum(0, destination[start:]))
}

// Parse verifies an encoding and returns an index that aliases it.
func Parse(encoded []byte) (*Index, error) {
	if len(encoded) < headerSize+checksumSize || string(encoded[:len(magic)]) != magic {
		return nil, fmt.Errorf("%w: no header in %d bytes", ErrCorrupt, len(encoded))
	}
	body := encoded[:len(encoded)-checksumSize]
	if needle.UpdateChecksum(0, body) != endian.Uint32(encoded[len(body):]) {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	layout := Layout(body[len(magic)])
	if layout != Packed && layout != BlockAligned {
		return nil, fmt.Errorf("%w: index has version %d, this build reads versions %d and %d", ErrUnknownVersion, layout, Packed, BlockAligned)
	}
	x := &Index{
		layout:       layout,
		first:        cluster.Sequence(endian.Uint32(body[4:])),
		end:          cluster.Sequence(endian.Uint32(body[8:])),
		droppedCount: endian.Uint32(body[12:]),
		unitCount:    endian.Uint64(body[16:]),
	}
	count := int(x.end) - int(x.first)
	entriesEnd := headerSize + (count+blockLength-1)/blockLength*entrySize
	if count < int(x.droppedCount) || x.unitCount > maxUnits || entriesEnd > len(body) {
		return nil, fmt.Errorf("%w: %d bytes describe %d needles (%d dropped) in %d units", ErrCorrupt, len(encoded), count, x.droppedCount, x.unitCount)
	}
	x.entries = body[headerSize:entriesEnd]
	if err := x.attachBlocks(body[entriesEnd:]); err != nil {
		return nil, err
	}
	return x, nil
}

// attachBlocks sets x.blocks and x.lastBlock, after checking all that a lookup needs to stay in bounds.
func (x *Index) attachBlocks(data []byte) error {
	var expectedBase uint64
	expectedPosition := 0
	for number := range x.countBlocks() {
		base, position := x.getEntry(number)
		if base != expectedBase || position != expectedPosition {
			return fmt.Errorf("%w: block %d has offset %d and position %d, expected %d and %d", ErrCorrupt, number, base, position, expectedBase, expectedPosition)
		}
		x.blocks, x.lastBlock = data[:position], data[position:]
		_, shape, _ := x.getBlock(number)
		if shape.span > maxUnits || shape.getSize() > len(x.lastBlock) || shape.countSetBits(x.lastBlock) != shape.count {
			return fmt.Errorf("%w: block %d does not encode %d needles in %d units", ErrCorrupt, number, shape.count, shape.span)
		}
		expectedBase, expectedPosition = base+shape.span, position+shape.getSize()
	}
	if expectedBase != x.unitCount || expectedPosition != len(data) {
		return fmt.Errorf("%w: blocks cover %d units in %d bytes, expected %d in %d", ErrCorrupt, expectedBase, expectedPosition, x.unitCount, len(data))
	}
	return nil
}
