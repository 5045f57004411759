package reader

import (
	"fmt"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// Query names the fields of one needle to read.
type Query protocol.SiteReadRequest

// Result holds verified bytes. A released Result can be used again, which saves allocations.
type Result struct {
	// Pieces is the requested content, in order. It and MediaType alias record.
	Pieces    [][]byte
	MediaType []byte
	// UploadUnix is zero unless the query has read an intact header.
	UploadUnix int64
	// IsHot means that the source asks for the needle to be cached.
	IsHot  bool
	record buffer.Ref
}

// Release drops the bytes. It may be repeated.
func (r *Result) Release() {
	r.record.Release()
	clear(r.Pieces)
	*r = Result{Pieces: r.Pieces[:0]}
}

// LocateRecord returns the span of the record that the query reads.
func (q Query) LocateRecord() needle.Span {
	var span needle.Span
	if q.WithContent {
		span = q.Layout.LocateContent(q.Content)
	}
	if q.WithMediaType {
		mediaType := q.Layout.LocateMediaType()
		if !q.WithContent {
			return mediaType
		}
		span.Length = mediaType.End() - span.Offset
	}
	if q.WithHeader && span.Offset <= needle.HeaderSize {
		return needle.Span{Length: max(span.End(), needle.HeaderSize)}
	}
	return span
}

// Validate checks a query that another process sent.
func (q Query) Validate() error {
	isWithin := func(value, limit int) bool { return value >= 0 && value <= limit }
	if !isWithin(q.Layout.ContentLength, needle.MaxContentLength) || !isWithin(q.Layout.MediaTypeLength, needle.MaxSectionLength) ||
		!isWithin(q.Content.Offset, q.Layout.ContentLength) || !isWithin(q.Content.Length, q.Layout.ContentLength-q.Content.Offset) {
		return errcode.Errorf(errcode.Invalid, "content span %+v does not fit layout %+v", q.Content, q.Layout)
	}
	if q.MaxWait < 0 {
		return errcode.Errorf(errcode.Invalid, "MaxWait is %s, expected at least 0", q.MaxWait)
	}
	return nil
}

func (q Query) newReadRequest() protocol.ReadRequest {
	span := q.LocateRecord()
	return protocol.ReadRequest{Needle: q.Needle, Offset: span.Offset, Length: span.Length, MaxWait: q.MaxWait}
}

// verifyRecord checks the bytes that a source returned, and hands record over to result or releases it.
func (q Query) verifyRecord(record buffer.Ref, result *Result) (err error) {
	result.record = record
	defer func() {
		if err != nil {
			result.Release()
		}
	}()
	span := q.LocateRecord()
	if len(record.Bytes) != span.Length {
		return fmt.Errorf("%w: source returned %d bytes, expected %d", needle.ErrCorrupt, len(record.Bytes), span.Length)
	}
	if q.WithHeader && span.Offset == 0 {
		result.UploadUnix = needle.GetUploadUnix(record.Bytes)
	}
	if q.WithContent {
		var checksum uint32
		content := record.Bytes[q.Layout.LocateContent(q.Content).Offset-span.Offset:]
		if result.Pieces, checksum, err = q.Layout.VerifyContent(q.Needle, q.Content, content, result.Pieces); err != nil {
			return err
		}
		// Sums are chained, so the last chunk's is the checksum of the whole content.
		reachesLastChunk := q.Layout.LocateContent(q.Content).End() == q.Layout.LocateMediaType().Offset
		if q.HasChecksum && reachesLastChunk && checksum != q.Checksum {
			return fmt.Errorf("%w: %s has another checksum than its ID", needle.ErrCorrupt, q.Needle)
		}
	}
	if q.WithMediaType {
		result.MediaType, err = q.Layout.VerifyMediaType(q.Needle, record.Bytes[q.Layout.LocateMediaType().Offset-span.Offset:])
	}
	return err
}

// widenToWhole returns the query for every field of the needle.
func (q Query) widenToWhole() Query {
	q.Content, q.WithContent, q.WithMediaType = needle.Span{Length: q.Layout.ContentLength}, true, true
	return q
}

// isWhole reports whether the query reads and verifies all that widenToWhole does.
func (q Query) isWhole() bool {
	return q.WithContent && q.Content.Length == q.Layout.ContentLength && q.LocateRecord() == q.widenToWhole().LocateRecord()
}

// narrowToProbe returns the query that reads nothing, and so checks only the lease and the tombstone.
func (q Query) narrowToProbe() Query {
	q.WithContent, q.WithMediaType, q.WithHeader = false, false, false
	return q
}

// sliceWhole answers q from the verified bytes of q.widenToWhole, and hands whole over to result.
func (q Query) sliceWhole(whole buffer.Ref, result *Result) {
	if result.record = whole; q.WithHeader {
		result.UploadUnix, whole.Bytes = needle.GetUploadUnix(whole.Bytes), whole.Bytes[needle.HeaderSize:]
	}
	for offset := q.Content.Offset; q.WithContent && offset < q.Content.End(); {
		skipped := offset % needle.ChunkSize
		start := q.Layout.LocateChunk(offset/needle.ChunkSize).Offset + skipped - needle.HeaderSize
		length := min(needle.ChunkSize-skipped, q.Content.End()-offset)
		result.Pieces = append(result.Pieces, whole.Bytes[start:start+length])
		offset += length
	}
	if q.WithMediaType {
		result.MediaType = whole.Bytes[q.Layout.LocateMediaType().Offset-needle.HeaderSize:][:q.Layout.MediaTypeLength]
	}
}

// copyFields moves Pieces and MediaType to a buffer of their own size.
func (r *Result) copyFields() {
	size := len(r.MediaType)
	for _, piece := range r.Pieces {
		size += len(piece)
	}
	defer r.record.Release()
	r.record = buffer.Get(size)
	free := r.record.Bytes
	for index, piece := range r.Pieces {
		r.Pieces[index], free = free[:copy(free, piece)], free[len(piece):]
	}
	r.MediaType = free[:copy(free, r.MediaType)]
}
