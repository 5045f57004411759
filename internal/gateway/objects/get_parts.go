package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/sys/panics"
)

// segmentSize is the unit in which parts are read. It divides manifest.PartSize, and is a multiple of the chunk
// size. A download holds two segments: one that is being sent, and the next.
const segmentSize = 4 << 20

// errPartDeleted is retryable, because only the manifest's tombstone is evidence that its object was deleted.
var errPartDeleted = errcode.Errorf(errcode.Unavailable, "a part of the object has a tombstone, but its manifest has none")

// readManifest returns a large object's parts, and its media type if the needle stores it.
func (s *Service) readManifest(ctx context.Context, id objectid.ID) (manifest.Manifest, []byte, error) {
	query := NewProbe(id)
	query.Content, query.WithContent, query.WithMediaType = needle.Span{Length: query.Layout.ContentLength}, true, true
	var result reader.Result
	if err := s.Reader.ReadNeedle(ctx, query, &result); err != nil {
		return manifest.Manifest{}, nil, err
	}
	defer result.Release()
	decoded, err := manifest.Decode(bytes.Join(result.Pieces, nil), id.Size, id.Checksum)
	return decoded, bytes.Clone(result.MediaType), err
}

// segment is one read of a part. Its other fields are valid once done is closed.
type segment struct {
	done   chan struct{}
	start  int64
	result reader.Result
	err    error
}

func (s *segment) waitForRead() error {
	<-s.done
	return s.err
}

func (s *segment) release() {
	if s != nil {
		<-s.done
		s.result.Release()
	}
}

// partReader streams a range of a large object. Each segment fails over by itself.
type partReader struct {
	manifest manifest.Manifest
	// unread is the range for which no read has started.
	unread     Range
	ctx        context.Context
	cancel     context.CancelFunc
	sent, next *segment
}

func newPartReader(ctx context.Context, parts manifest.Manifest, selected Range) *partReader {
	p := &partReader{manifest: parts, unread: selected}
	p.ctx, p.cancel = context.WithCancel(ctx)
	return p
}

// openParts returns once the first segment is verified, so that its failure can still be reported by a status.
func (d *Download) openParts(ctx context.Context, id objectid.ID, selected Range) error {
	parts, mediaType, err := d.service.readManifest(ctx, id)
	if err != nil {
		return err
	}
	d.MediaType, d.parts = mediaType, newPartReader(ctx, parts, selected)
	if err := d.startSegments(ReadMemoryTimeout); err != nil {
		return err
	}
	if err := d.parts.next.waitForRead(); !errors.Is(err, errcode.ErrDeleted) {
		return err
	}
	return cmp.Or(d.service.CheckObject(ctx, id), errPartDeleted)
}

// startSegments takes the memory of two segments, and starts to read the first.
func (d *Download) startSegments(maxWait time.Duration) error {
	p := d.parts
	if err := d.acquireMemory(p.ctx, int(min(p.unread.End-p.unread.Start+2*needle.ChunkSize, 2*segmentSize)), maxWait); err != nil {
		return err
	}
	p.startNext(d.service.Reader)
	return nil
}

func (d *Download) readSegment() ([][]byte, error) {
	p := d.parts
	if d.memory.limiter == nil {
		if err := d.startSegments(0); err != nil {
			return nil, err
		}
	}
	p.sent.release()
	p.sent, p.next = p.next, nil
	if err := p.sent.waitForRead(); err != nil {
		return nil, err
	}
	p.startNext(d.service.Reader)
	return p.sent.result.Pieces, nil
}

func (p *partReader) startNext(needles *reader.Reader) {
	if p.unread.Start == p.unread.End {
		return
	}
	start := p.unread.Start
	p.unread.Start = min(p.unread.End, (start/segmentSize+1)*segmentSize)
	index := int(start / manifest.PartSize)
	part := p.manifest.Parts[index]
	query := reader.Query{
		Needle: part.Needle, Layout: needle.Layout{ContentLength: p.manifest.GetPartLength(index)},
		Checksum: part.Checksum, HasChecksum: true,
		Content: needle.Span{Offset: int(start % manifest.PartSize), Length: int(p.unread.Start - start)}, WithContent: true,
	}
	next := &segment{done: make(chan struct{}), start: start}
	p.next = next
	go func() {
		defer close(next.done)
		defer panics.Recover("request", &next.err)
		next.err = needles.ReadNeedle(p.ctx, query, &next.result)
	}()
}

// releaseSegments leaves a segment whose prefetch has failed to be read again.
func (p *partReader) releaseSegments() {
	p.sent.release()
	if p.next.release(); p.next != nil && p.next.err != nil {
		p.unread.Start = p.next.start
	}
	p.sent, p.next = nil, nil
}
