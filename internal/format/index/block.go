package index

import "math/bits"

// blockShape determines the size and the bit widths of one Elias-Fano block.
type blockShape struct {
	count int
	// span is the block's last end offset, in units from its start.
	span     uint64
	lowWidth int
}

func newBlockShape(count int, span uint64) blockShape {
	return blockShape{count: count, span: span, lowWidth: bits.Len64(span/uint64(count)|1) - 1}
}

func (s blockShape) getLowSize() int { return (s.count*s.lowWidth + 7) / 8 }

func (s blockShape) getSize() int { return s.getLowSize() + (s.count+int(s.span>>s.lowWidth)+63)/64*8 }

// appendBlock appends the encoding of ends, which must be non-decreasing and not empty.
func appendBlock(destination []byte, ends []uint64) []byte {
	shape := newBlockShape(len(ends), ends[len(ends)-1])
	start := len(destination)
	destination = append(destination, make([]byte, shape.getSize())...)
	data := destination[start:]
	bitmap := data[shape.getLowSize():]
	for rank, end := range ends {
		// An 8-byte access to the low parts stays in bounds, because the bitmap after them has at least 8 bytes.
		lowBit := rank * shape.lowWidth
		word := data[lowBit/8:]
		endian.PutUint64(word, endian.Uint64(word)|end&(1<<shape.lowWidth-1)<<(lowBit%8))
		highBit := rank + int(end>>shape.lowWidth)
		bitmap[highBit/8] |= 1 << (highBit % 8)
	}
	return destination
}

// decodePair returns the end offsets of the needles rank-1 and rank. The offset before the first needle is zero.
func (s blockShape) decodePair(data []byte, rank int) (start, end uint64) {
	bitmap := data[s.getLowSize():]
	position, word := 0, endian.Uint64(bitmap)
	skipCount := max(rank-1, 0)
	for bits.OnesCount64(word) <= skipCount {
		skipCount -= bits.OnesCount64(word)
		position += 8
		word = endian.Uint64(bitmap[position:])
	}
	for range skipCount {
		word &= word - 1
	}
	if rank > 0 {
		start = s.joinParts(data, rank-1, position*8+bits.TrailingZeros64(word))
		for word &= word - 1; word == 0; word = endian.Uint64(bitmap[position:]) {
			position += 8
		}
	}
	// Parse does not decode every offset, so the bounds of the result are enforced here.
	end = min(s.joinParts(data, rank, position*8+bits.TrailingZeros64(word)), s.span)
	return min(start, end), end
}

func (s blockShape) joinParts(data []byte, rank, highBit int) uint64 {
	lowBit := rank * s.lowWidth
	low := endian.Uint64(data[lowBit/8:]) >> (lowBit % 8) & (1<<s.lowWidth - 1)
	return uint64(highBit-rank)<<s.lowWidth | low
}

// countSetBits returns the number of needles in the block's bitmap.
func (s blockShape) countSetBits(data []byte) int {
	count := 0
	for position := s.getLowSize(); position < s.getSize(); position += 8 {
		count += bits.OnesCount64(endian.Uint64(data[position:]))
	}
	return count
}
