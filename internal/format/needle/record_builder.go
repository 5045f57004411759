package needle

import (
	"errors"
	"io"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// reservedAttributeLength is the length of attributes up to which the first Bind needs no copy.
const reservedAttributeLength = 64

// RecordBuilder is a record under construction. Its content is read in place and checksummed as it arrives, before a
// volume and sequence number are known.
type RecordBuilder struct {
	// Header's Kind, MediaCode and UploadUnixMilli are the caller's to set, as are ObjectSize and ObjectChecksum
	// of a manifest, after the content is complete.
	Header     Header
	mediaType  string
	attributes Attributes
	record     buffer.Ref
	// sums holds each chunk's CRC32C before binding.
	sums    []uint32
	isBound bool
}

// NewRecordBuilder returns an empty record builder with room for capacity bytes of content. mediaType is the type to store after
// the content, or empty. The limits are MaxContentLength and MaxMediaTypeLength.
func NewRecordBuilder(capacity int, mediaType string) *RecordBuilder {
	builder := &RecordBuilder{mediaType: mediaType, sums: make([]uint32, 1, 4)}
	builder.Header.Layout.MediaTypeLength = len(mediaType)
	builder.reserveContent(capacity)
	return builder
}

func (b *RecordBuilder) reserveContent(capacity int) {
	length := Layout{ContentLength: capacity, MediaTypeLength: len(b.mediaType), AttributeLength: reservedAttributeLength}.GetRecordLength()
	if length <= len(b.record.Bytes) {
		return
	}
	grown := buffer.Get(length)
	copy(grown.Bytes, b.record.Bytes)
	b.record.Release()
	b.record = grown
}

// FillContent reads until the content is length bytes long, growing the record builder if necessary. It returns io.EOF
// if reader ends sooner; the content read so far is kept.
func (b *RecordBuilder) FillContent(reader io.Reader, length int) error {
	b.reserveContent(length)
	header := &b.Header
	for header.Layout.ContentLength < length {
		index, filled := header.Layout.ContentLength/ChunkSize, header.Layout.ContentLength%ChunkSize
		free := b.record.Bytes[HeaderSize+index*chunkStride+filled:]
		count, err := reader.Read(free[:min(ChunkSize-filled, length-header.Layout.ContentLength)])
		if count > 0 {
			header.ObjectChecksum = UpdateChecksum(header.ObjectChecksum, free[:count])
			header.Layout.ContentLength += count
			header.ObjectSize += int64(count)
			b.sums = append(b.sums[:index], header.ObjectChecksum)
		}
		if err != nil && (header.Layout.ContentLength < length || !errors.Is(err, io.EOF)) {
			return err
		}
	}
	return nil
}

// ListContent returns the chunks of the content, which alias the record builder.
func (b *RecordBuilder) ListContent() (chunks [][]byte) {
	for index := range b.Header.Layout.CountChunks() {
		span := b.Header.Layout.LocateChunk(index)
		chunks = append(chunks, b.record.Bytes[span.Offset:span.End()])
	}
	return chunks
}

// Bind returns the finished record for one position in one volume, which the caller must release. The first
// call completes the record builder's own buffer. A later one, for a hedge or retry, copies it. Calls must not overlap.
func (b *RecordBuilder) Bind(key cluster.NeedleKey, salt uint32) buffer.Ref {
	header := b.Header
	header.Key = key
	layout := header.Layout
	var record buffer.Ref
	if b.isBound || layout.GetRecordLength() > len(b.record.Bytes) {
		record = buffer.Get(layout.GetRecordLength())
		copy(record.Bytes, b.record.Bytes)
	} else {
		record = b.record.Retain().Slice(0, layout.GetRecordLength())
		b.isBound = true
	}
	header.encode(record.Bytes, salt)
	for index, sum := range b.sums {
		endian.PutUint32(record.Bytes[layout.LocateChunk(index).End():], sum^computeBinding(key, index))
	}
	writeSection(record.Bytes[layout.LocateMediaType().Offset:], b.mediaType, key, mediaTypeIndex)
	writeSection(record.Bytes[layout.LocateAttributes().Offset:], b.attributes, key, attributesIndex)
	clear(record.Bytes[layout.GetUnpaddedLength():])
	return record
}

// writeSection writes a nonempty section and its sum to the start of destination.
func writeSection[Section string | Attributes](destination []byte, section Section, key cluster.NeedleKey, bindingIndex int) {
	if length := copy(destination, section); length > 0 {
		endian.PutUint32(destination[length:], UpdateChecksum(0, destination[:length])^computeBinding(key, bindingIndex))
	}
}

// Release frees the record builder. Records returned by Bind stay valid.
func (b *RecordBuilder) Release() {
	b.record.Release()
	b.record = buffer.Ref{}
}
