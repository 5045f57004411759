package objects

import (
	"context"
	"io"
	"net"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
)

// ContentReader reads whole objects, one after the other.
type ContentReader struct {
	service  *Service
	ctx      context.Context
	unopened []objectid.ID
	// download has remainingBytes left, of which unread are the first.
	download       *Download
	remainingBytes int64
	unread         net.Buffers
}

// NewContentReader returns a reader, which the caller must close.
func (s *Service) NewContentReader(ctx context.Context, ids ...objectid.ID) *ContentReader {
	return &ContentReader{service: s, ctx: ctx, unopened: ids}
}

func (r *ContentReader) Read(destination []byte) (_ int, err error) {
	for r.remainingBytes == 0 {
		if r.Close(); len(r.unopened) == 0 {
			return 0, io.EOF
		}
		id := r.unopened[0]
		if r.download, err = r.service.OpenObject(r.ctx, id, Range{End: id.Size}); err != nil {
			return 0, newContentError(err)
		}
		r.unopened, r.remainingBytes = r.unopened[1:], id.Size
	}
	if len(r.unread) == 0 {
		if r.unread, err = r.download.ReadPieces(); err != nil {
			return 0, newContentError(err)
		}
	}
	count, _ := r.unread.Read(destination) // its only error is the end of these pieces
	r.remainingBytes -= int64(count)
	return count, nil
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
