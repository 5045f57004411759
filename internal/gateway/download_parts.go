package gateway

import (
	"bytes"
	"context"

	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/manifest"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/objectid"
)

// segmentSize is the unit in which parts are read. It divides manifest.PartSize, and is a multiple of the chunk
// size. A download holds two segments: one that is being sent, and the next.
const segmentSize = 4 << 20

// readManifest returns a large object's parts, and its media type if the needle stores it.
func (g *Gateway) readManifest(ctx context.Context, id objectid.ID) (manifest.Manifest, []byte, error) {
	query := newProbe(id)
	query.Content, query.WithContent, query.WithMediaType = needle.Span{Length: query.Layout.ContentLength}, true, true
	var result reader.Result
	if err := g.reader.ReadNeedle(ctx, query, &result); err != nil {
		return manifest.Manifest{}, nil, err
	}
	defer result.Release()
	decoded, err := manifest.Decode(bytes.Join(result.Pieces, nil), id.Size, id.Checksum)
	return decoded, bytes.Clone(result.MediaType), err
}

// newPartQuery returns the query for a span of the part at index.
func newPartQuery(parts manifest.Manifest, index int, span needle.Span) reader.Query {
	return reader.Query{
		Needle: parts.Parts[index].Needle, Layout: needle.Layout{ContentLength: parts.GetPartLength(index)},
		Checksum: parts.Parts[index].Checksum, HasChecksum: true, Content: span, WithContent: true,
	}
}

// segment is one read of a part. Its other fields are valid once done is closed.
type segment struct {
	done   chan struct{}
	result reader.Result
	err    error
}

// partReader streams a range of a large object. Each segment fails over by itself.
type partReader struct {
	gateway  *Gateway
	manifest manifest.Manifest
	// unread is the range for which no read has started.
	unread     byteRange
	ctx        context.Context
	cancel     context.CancelFunc
	sent, next *segment
}

// openParts returns once the first segment is verified, so that its failure can still be reported by a status.
func (d *download) openParts(id objectid.ID, selected byteRange) (mediaType []byte, err error) {
	if err := d.reserveMemory(int(min(selected.end-selected.start+2*needle.ChunkSize, 2*segmentSize))); err != nil {
		return nil, err
	}
	parts := &partReader{gateway: d.gateway, unread: selected}
	if parts.manifest, mediaType, err = d.gateway.readManifest(context.Background(), id); err != nil {
		return nil, err
	}
	parts.ctx, parts.cancel = context.WithCancel(context.Background())
	d.parts = parts
	parts.startNext()
	<-parts.next.done
	return mediaType, parts.next.err
}

func (p *partReader) startNext() {
	if p.next = nil; p.unread.start == p.unread.end {
		return
	}
	start := p.unread.start
	p.unread.start = min(p.unread.end, (start/segmentSize+1)*segmentSize)
	span := needle.Span{Offset: int(start % manifest.PartSize), Length: int(p.unread.start - start)}
	query := newPartQuery(p.manifest, int(start/manifest.PartSize), span)
	next := &segment{done: make(chan struct{})}
	p.next = next
	go func() {
		defer close(next.done)
		next.err = p.gateway.reader.ReadNeedle(p.ctx, query, &next.result)
	}()
}

func (p *partReader) readPieces() ([][]byte, error) {
	p.sent.release()
	p.sent, p.next = p.next, nil
	<-p.sent.done
	if err := p.sent.err; err != nil {
		if p.gateway.logLimiter.Allow() {
			p.gateway.options.Logger.Warn("resetting the connection of a download", "error", err)
		}
		return nil, err
	}
	p.startNext()
	return p.sent.result.Pieces, nil
}

func (p *partReader) close() {
	p.cancel()
	p.sent.release()
	p.next.release()
}

func (s *segment) release() {
	if s != nil {
		<-s.done
		s.result.Release()
	}
}
