package needle

// Sizes of the format.
const (
	HeaderSize = 48
	ChunkSize  = 64 << 10
	SumSize    = 4
	// Alignment divides the length of every record.
	Alignment = 512
	// MaxImageLength is the content length above which a needle counts as a clip. Images never queue behind clips.
	MaxImageLength = 1 << 20
	// MaxContentLength is the size above which an object is split into parts.
	MaxContentLength   = 16 << 20
	MaxMediaTypeLength = 255

	chunkStride = ChunkSize + SumSize
)

// Layout locates the fields of a record. An object ID contains all that a read needs.
type Layout struct {
	ContentLength   int `cbor:"ContentLength"`
	MediaTypeLength int `cbor:"MediaTypeLength"`
	// AttributeLength is not in the ID, and affects only the offsets after the media type.
	AttributeLength int `cbor:"AttributeLength,omitempty"`
}

// Span is a byte range of a record or of its content.
type Span struct {
	Offset int `cbor:"Offset"`
	Length int `cbor:"Length"`
}

// End returns the offset after the span.
func (s Span) End() int { return s.Offset + s.Length }

// CountChunks returns the number of chunks, which is at least one.
func (l Layout) CountChunks() int { return max(1, (l.ContentLength+ChunkSize-1)/ChunkSize) }

// GetUnpaddedLength returns the length of the record up to its padding.
func (l Layout) GetUnpaddedLength() int { return l.LocateAttributes().End() }

// GetRecordLength returns the length of the record with its padding.
func (l Layout) GetRecordLength() int {
	return (l.GetUnpaddedLength() + Alignment - 1) / Alignment * Alignment
}

// LocateChunk returns the span of a chunk in the record, without its sum.
func (l Layout) LocateChunk(index int) Span {
	return Span{Offset: HeaderSize + index*chunkStride, Length: min(ChunkSize, l.ContentLength-index*ChunkSize)}
}

// LocateMediaType returns the span of the media type and its sum, which is empty if the record has none.
func (l Layout) LocateMediaType() Span {
	span := Span{Offset: HeaderSize + l.ContentLength + l.CountChunks()*SumSize}
	if l.MediaTypeLength > 0 {
		span.Length = l.MediaTypeLength + SumSize
	}
	return span
}

// LocateContent returns the span of the record that must be read to verify a range of the content: the chunks
// that overlap it, their sums, and the preceding sum.
func (l Layout) LocateContent(content Span) Span {
	first, last := l.findChunks(content)
	start := l.LocateChunk(first).Offset
	if first > 0 {
		start -= SumSize
	}
	return Span{Offset: start, Length: l.LocateChunk(last).End() + SumSize - start}
}

func (l Layout) findChunks(content Span) (first, last int) {
	first = min(content.Offset/ChunkSize, l.CountChunks()-1)
	return first, max(first, (content.End()-1)/ChunkSize)
}
