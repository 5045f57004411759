package s3

import (
	"io"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/s3source"
	"github.com/mipic/haystore/internal/latency/memory"
)

// sourcePieceBytes of an uncopied object are read before the header is sent, so a broken image gets 503 instead of a reset.
const sourcePieceBytes = 1 << 20

// readSourceObject looks up the request's key in the source of bucket. A client that cannot be authorized causes no call.
// With opensContent it sets sourceContent, which saves a read of a whole object its second call.
func (r *request) readSourceObject(bucket names.Bucket, opensContent bool) (object names.Object, _ error) {
	acl := names.InheritedACL
	if bucket.Source.KeepsPublicACLs {
		acl = names.PublicACL
	}
	if err := r.authorizeObject(bucket, acl); err != nil {
		return object, err
	}
	source, err := r.server.Migration.OpenSource(bucket.Source)
	if err != nil {
		return object, err
	} else if !opensContent {
		return source.GetObject(r.ctx, r.key)
	}
	object, r.sourceContent, err = source.OpenObject(r.ctx, r.key)
	return object, err
}

// readsWholeObject reports whether a request that finds its key almost certainly gets all of its content.
func (r *request) readsWholeObject() bool {
	return r.method == fasthttp.MethodGet && !r.hasHeader("range") && !r.hasParameter("partNumber") && !r.hasHeader("if-none-match") && !r.hasHeader("if-modified-since")
}

func (r *request) closeSourceContent() {
	if r.sourceContent != nil {
		r.sourceContent.Close()
		r.sourceContent = nil
	}
}

// openSourceRange takes an uncopied object.
func (r *request) openSourceRange(object names.Object, selected objects.Range) (*s3source.Content, error) {
	if content := r.sourceContent; content != nil {
		r.sourceContent = nil
		return content, nil
	}
	source, err := r.server.Migration.OpenSource(object.Source)
	if err != nil {
		return nil, err
	}
	return source.OpenRange(r.ctx, object, selected.Start, selected.End), nil
}

// sourceDownload is the body of a response with an uncopied object.
type sourceDownload struct {
	content *s3source.Content
	grant   memory.Grant
	// piece has been read, and is yet to be returned if isUnsent.
	piece          []byte
	isUnsent       bool
	remainingBytes int64
}

// openSourceDownload reads the first piece of the selected bytes, and has the object copied in the background.
func (r *request) openSourceDownload(object names.Object, selected objects.Range) (_ httpserver.Body, err error) {
	d := &sourceDownload{remainingBytes: selected.End - selected.Start}
	if d.content, err = r.openSourceRange(object, selected); err != nil {
		return nil, err
	}
	if pieceBytes := int(min(d.remainingBytes, sourcePieceBytes)); pieceBytes > 0 {
		if d.grant, err = r.readMemory.Acquire(r.ctx, pieceBytes, memory.BurstTimeout); err == nil {
			d.piece = make([]byte, pieceBytes)
			_, err = d.ReadPieces()
		}
		if d.isUnsent = true; err != nil {
			d.Close()
			return nil, err
		}
	}
	if r.method == fasthttp.MethodGet {
		r.server.Migration.RequestCopy(r.bucket, object)
	}
	return d, nil
}

func (d *sourceDownload) ReadPieces() ([][]byte, error) {
	if !d.isUnsent {
		d.piece = d.piece[:min(int64(len(d.piece)), d.remainingBytes)]
		if _, err := io.ReadFull(d.content, d.piece); err != nil {
			return nil, err
		}
		d.remainingBytes -= int64(len(d.piece))
	}
	d.isUnsent = false
	return [][]byte{d.piece}, nil
}

func (*sourceDownload) SpillToSpool(int) bool { return false }

func (d *sourceDownload) Close() {
	d.content.Close()
	d.grant.Release()
}

// contentReader reads the source of a copy.
type contentReader interface {
	io.Reader
	Close()
}

func (r *request) openCopySource(source names.Object, selected objects.Range) (contentReader, error) {
	if source.Source == nil {
		return r.server.Objects.NewRangeReader(r.ctx, source.IDs, selected), nil
	}
	return r.openSourceRange(source, selected)
}
