package needle

import (
	"errors"
	"io"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// RecordBuilder is a record under construction. Its content is read in place and checksummed as it arrives, before a
// volume and sequence number are known.
type RecordBuilder struct {
	// Header's Kind, MediaCode and UploadUnixMilli are the caller's to set, as are ObjectSize and ObjectChecksum
	// of a manifest, after the content is complete.
	Header    Header
	mediaType string
	record    buffer.Ref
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

func (d *RecordBuilder) reserveContent(capacity int) {
	length := Layout{ContentLength: capacity, MediaTypeLength: len(d.mediaType)}.GetRecordLength()
	if length <= len(d.record.Bytes) {
		return
	}
	grown := buffer.Get(length)
	copy(grown.Bytes, d.record.Bytes)
	d.record.Release()
	d.record = grown
}

// FillContent reads until the content is length bytes long, growing the record builder if necessary. It returns io.EOF
// if reader ends sooner; the content read so far is kept.
func (d *RecordBuilder) FillContent(reader io.Reader, length int) error {
	d.reserveContent(length)
	header := &d.Header
	for header.Layout.ContentLength < length {
		index, filled := header.Layout.ContentLength/ChunkSize, header.Layout.ContentLength%ChunkSize
		free := d.record.Bytes[HeaderSize+index*chunkStride+filled:]
		count, err := reader.Read(free[:min(ChunkSize-filled, length-header.Layout.ContentLength)])
		if count > 0 {
			header.ObjectChecksum = UpdateChecksum(header.ObjectChecksum, free[:count])
			header.Layout.ContentLength += count
			header.ObjectSize += int64(count)
			d.sums = append(d.sums[:index], header.ObjectChecksum)
		}
		if err != nil && (header.Layout.ContentLength < length || !errors.Is(err, io.EOF)) {
			return err
		}
	}
	return nil
}

// ListContent returns the chunks of the content, which alias the record builder.
func (d *RecordBuilder) ListContent() (chunks [][]byte) {
	for index := range d.Header.Layout.CountChunks() {
		span := d.Header.Layout.LocateChunk(index)
		chunks = append(chunks, d.record.Bytes[span.Offset:span.End()])
	}
	return chunks
}

// Bind returns the finished record for one position in one volume, which the caller must release. The first
// call completes the record builder's own buffer. A later one, for a hedge or retry, copies it. Calls must not overlap.
func (d *RecordBuilder) Bind(key cluster.NeedleKey, salt uint32) buffer.Ref {
	header := d.Header
	header.Key = key
	layout := header.Layout
	var record buffer.Ref
	if d.isBound {
		record = buffer.Get(layout.GetRecordLength())
		copy(record.Bytes, d.record.Bytes)
	} else {
		record = d.record.Retain().Slice(0, layout.GetRecordLength())
		d.isBound = true
	}
	header.encode(record.Bytes, salt)
	for index, sum := range d.sums {
		endian.PutUint32(record.Bytes[layout.LocateChunk(index).End():], sum^computeBinding(key, index))
	}
	if length := len(d.mediaType); length > 0 {
		trailer := record.Bytes[layout.LocateMediaType().Offset:]
		copy(trailer, d.mediaType)
		endian.PutUint32(trailer[length:], UpdateChecksum(0, trailer[:length])^computeBinding(key, mediaTypeIndex))
	}
	clear(record.Bytes[layout.GetUnpaddedLength():])
	return record
}

// Release frees the record builder. Records returned by Bind stay valid.
func (d *RecordBuilder) Release() {
	d.record.Release()
	d.record = buffer.Ref{}
}
