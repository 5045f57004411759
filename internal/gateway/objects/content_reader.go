package objects

import (
	"context"
	"io"
	"math"
	"net"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/objectid"
)

// ContentReader reads objects, one after the other.
//
// An upload that copies them waits for memory and the link after each manifest.PartSize bytes, and after one further
// Read that looks ahead. The reader holds no read memory at those points.
type ContentReader struct {
	service *Service
	ctx     context.Context
	// unopened lacks the first openedBytes of its first object.
	unopened    []objectid.ID
	openedBytes int64
	// offset counts the bytes that Read has returned, of at most length.
	offset, length int64
	// download has remainingBytes left, of which unread are the first.
	download       *Download
	remainingBytes int64
	unread         net.Buffers
}

// NewContentReader returns a reader, which the caller must close.
func (s *Service) NewContentReader(ctx context.Context, ids ...objectid.ID) *ContentReader {
	return s.NewRangeReader(ctx, ids, Range{End: math.MaxInt64})
}

// NewRangeReader is NewContentReader for the selected bytes of the objects' concatenation.
func (s *Service) NewRangeReader(ctx context.Context, ids []objectid.ID, selected Range) *ContentReader {
	r := &ContentReader{service: s, ctx: ctx, unopened: ids, openedBytes: selected.Start, length: selected.End - selected.Start}
	for r.openedBytes > 0 && len(r.unopened) > 0 && r.openedBytes >= r.unopened[0].Size {
		r.unopened, r.openedBytes = r.unopened[1:], r.openedBytes-r.unopened[0].Size
	}
	return r
}

func (r *ContentReader) Read(destination []byte) (_ int, err error) {
	for r.remainingBytes == 0 {
		if len(r.unopened) == 0 || r.offset == r.length {
			return 0, io.EOF
		}
		maxLength := manifest.PartSize - r.offset%manifest.PartSize
		if r.offset > 0 && maxLength == manifest.PartSize {
			maxLength = min(maxLength, int64(max(len(destination), 1)))
		}
		if err := r.openRange(min(maxLength, r.length-r.offset)); err != nil {
			return 0, newContentError(err)
		}
	}
	if len(r.unread) == 0 {
		if r.unread, err = r.download.ReadPieces(); err != nil {
			return 0, newContentError(err)
		}
	}
	count, _ := r.unread.Read(destination) // its only error is the end of these pieces
	r.offset += int64(count)
	if r.remainingBytes -= int64(count); r.remainingBytes == 0 {
		r.Close()
	}
	return count, nil
}

// openRange starts the download of at most maxLength further bytes.
func (r *ContentReader) openRange(maxLength int64) (err error) {
	id := r.unopened[0]
	end := min(id.Size, r.openedBytes+maxLength)
	if r.download, err = r.service.OpenObject(r.ctx, id, Range{r.openedBytes, end}); err != nil {
		return err
	}
	if r.remainingBytes, r.openedBytes = end-r.openedBytes, end; end == id.Size {
		r.unopened, r.openedBytes = r.unopened[1:], 0
	}
	return nil
}

// newContentError does not wrap cause, since the io.EOF of a broken connection would pass for the end of the content.
func newContentError(cause error) error {
	return errcode.Errorf(errcode.Unavailable, "read stored content: %v", cause)
}

// Close frees the memory of the current object.
func (r *ContentReader) Close() {
	if r.download != nil {
		r.download.Close()
		r.download = nil
	}
}
