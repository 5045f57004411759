package objects

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/latency/requesttrace"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/panics"
)

// shortQueueLatency is more than flash ever needs, and keeps a hard disk busy.
const shortQueueLatency = 100 * time.Millisecond

// Range is the bytes of an object from Start up to, and excluding, End.
type Range struct{ Start, End int64 }

// Download is an open read, which proceeds one segment at a time. It is pooled, so that the read of an image allocates
// nothing. See journal/decisions/gateway/shared-segments.md.
type Download struct {
	// MediaType is the needle's media-type section, if it has one. It is valid until the first call of ReadPieces.
	MediaType []byte
	// UploadUnix is zero if the needle's header is corrupt, or if that would take a further disk read.
	UploadUnix int64

	service *Service
	ctx     context.Context
	id      objectid.ID
	parts   manifest.Manifest
	// unread is what ReadPieces has yet to return. current has the bytes of currentRange.
	unread, currentRange Range
	current              segmentRef
	readAhead
	// preloaded keeps later segments in the service's table, where openSegment finds them.
	preloaded      []segmentRef
	hasSpoolFailed bool
	// private is the only segment of a download that shares none.
	private segment
	// pieces is the last result of ReadPieces. block holds it if it came from the spool.
	pieces [][]byte
	block  buffer.Ref
}

var downloads = sync.Pool{New: func() any { return &Download{} }}

func (s *Service) newDownload() *Download {
	d := downloads.Get().(*Download)
	d.service = s
	return d
}

// NewProbe returns the query that only checks whether the object exists. Callers add the fields to read.
func NewProbe(id objectid.ID) reader.Query {
	query := reader.Query{Needle: id.Needle, Layout: needle.Layout{MediaTypeLength: id.GetSectionLength()}}
	if id.IsManifest {
		query.Layout.ContentLength = manifest.GetEncodedLength(id.Size)
	} else {
		query.Layout.ContentLength, query.Checksum, query.HasChecksum = int(id.Size), id.Checksum, true
	}
	return query
}

// CheckObject returns nil if a holder with a lease has no tombstone for the object, and errcode.ErrDeleted if it has one.
func (s *Service) CheckObject(ctx context.Context, id objectid.ID) error {
	d := s.newDownload()
	defer d.Close()
	return s.Reader.ReadNeedle(ctx, NewProbe(id), &d.private.result)
}

// OpenObject reads and verifies the first segment of the selected bytes. With an empty range it reads only the media
// type. The caller must close the download, until which ctx must stay valid.
func (s *Service) OpenObject(ctx context.Context, id objectid.ID, selected Range) (*Download, error) {
	d := s.newDownload()
	d.ctx, d.id, d.unread = ctx, id, selected
	if err := d.readStart(); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func (d *Download) readStart() (err error) {
	defer panics.Recover("request", &err)
	switch {
	case d.unread.Start == d.unread.End || !d.id.IsManifest && d.id.Size <= needle.MaxImageLength:
		return d.readPrivateSegment()
	case !d.id.IsManifest:
		return d.openSegment(d.id.GetSectionLength() > 0, memory.BurstTimeout)
	}
	if err = d.readManifest(); err != nil {
		return err
	}
	if err := d.openSegment(false, memory.BurstTimeout); !errors.Is(err, errcode.ErrDeleted) {
		return err
	}
	return cmp.Or(d.service.CheckObject(d.ctx, d.id), errPartDeleted)
}

func (d *Download) readPrivateSegment() (err error) {
	query, private := NewProbe(d.id), &d.private
	query.WithMediaType, query.WithContent = d.id.GetSectionLength() > 0, d.unread.Start < d.unread.End
	query.WithHeader = (query.WithContent || query.WithMediaType) && readsHeader(d.id)
	query.Content = needle.Span{Offset: int(d.unread.Start), Length: int(d.unread.End - d.unread.Start)}
	if private.grant, err = d.service.acquireReadMemory(d.ctx, query, memory.BurstTimeout); err != nil {
		return err
	}
	d.current, d.currentRange = private.addReference(), d.unread
	if err = d.readImage(query); query.WithMediaType {
		d.MediaType = private.result.MediaType
	}
	d.UploadUnix = private.result.UploadUnix
	return err
}

// readImage fills the private segment. While memory is short, a read that meets a long disk queue continues with the
// memory of batch traffic. Reads of old objects would otherwise hold all of it, and delay the reads from flash.
func (d *Download) readImage(query reader.Query) (err error) {
	private := &d.private
	if private.grant.IsContended() {
		query.MaxWait = shortQueueLatency
		if err = d.service.Reader.ReadNeedle(d.ctx, query, &private.result); err == nil || errors.Is(err, errcode.ErrDeleted) {
			return err
		}
		private.grant.Release()
		var batch requesttrace.Trace
		batch.IsBatch.Store(true)
		if private.grant, err = d.service.acquireReadMemory(&batch, query, memory.BurstTimeout); err != nil {
			return err
		}
		query.MaxWait = 0
	}
	return d.service.Reader.ReadNeedle(d.ctx, query, &private.result)
}

// planSegment returns the query for the segment that has the byte at offset.
func (d *Download) planSegment(offset int64) reader.Query {
	query, needleStart := NewProbe(d.id), findNeedleStart(offset)
	if query.WithHeader = readsHeader(d.id); d.id.IsManifest {
		query = newPartProbe(d.parts, int(offset/manifest.PartSize))
	}
	end := int(min(d.unread.End-needleStart, int64(query.Layout.ContentLength)))
	query.Content, query.WithContent = locateSegment(query.Layout.ContentLength, int(offset-needleStart), end), true
	return query
}

// findNeedleStart returns the offset in an object at which the needle with the byte at offset begins.
func findNeedleStart(offset int64) int64 { return offset - offset%manifest.PartSize }

// openSegment replaces the current segment with one that has the next byte. It holds no memory while it waits for some.
func (d *Download) openSegment(withMediaType bool, maxWait time.Duration) (err error) {
	d.current.release()
	if d.current = d.takePrefetched(); d.current.segment == nil {
		query := d.planSegment(d.unread.Start)
		query.WithMediaType = withMediaType
		if d.current, err = d.service.openSharedSegment(d.ctx, query, maxWait); err != nil {
			return err
		}
	}
	d.releasePreloaded(d.unread.Start)
	if withMediaType {
		d.MediaType = d.current.mediaType
	}
	d.UploadUnix = cmp.Or(d.UploadUnix, d.current.uploadUnix)
	needleStart, span := findNeedleStart(d.unread.Start), d.current.query.Content
	d.currentRange = Range{needleStart + int64(span.Offset), min(needleStart+int64(span.End()), d.unread.End)}
	return nil
}

// ReadPieces returns the next verified bytes of the range, of which some must remain. They stay valid until the next
// call of any method. The caller may modify the list but not the bytes.
func (d *Download) ReadPieces() (_ [][]byte, err error) {
	d.releasePieces()
	if d.unread.Start == d.currentRange.End {
		if isExpired, _ := d.service.ExpiryClock.IsExpired(d.id); isExpired {
			return nil, errcode.ErrDeleted
		}
		if err := d.openSegment(false, 0); err != nil {
			return nil, err
		}
	}
	offset, length := int(d.unread.Start-d.currentRange.Start), int(d.currentRange.End-d.unread.Start)
	if d.currentRange.End < d.unread.End && !d.prefetchIfDue() {
		length = min(length, rateSampleBytes)
	}
	if d.current.isInMemory {
		d.pieces = appendPieces(d.pieces, d.current.result.Pieces, offset, length)
	} else if d.block, err = d.current.spooled.ReadBlockAt(offset); err == nil {
		length = min(length, len(d.block.Bytes))
		d.pieces = append(d.pieces, d.block.Bytes[:length])
	} else {
		return d.rereadSegment(err)
	}
	d.unread.Start += int64(length)
	return d.pieces, nil
}

// rereadSegment continues from the stores after the spool has failed with cause.
func (d *Download) rereadSegment(cause error) ([][]byte, error) {
	d.service.Logger.Warn("spooled segment is read again", "error", cause)
	d.current.removeFromTable()
	d.hasSpoolFailed, d.currentRange.End = true, d.unread.Start
	d.releasePreloaded(d.id.Size) // the download may now have to wait for memory
	d.cancelPrefetch()
	return d.ReadPieces()
}

// appendPieces appends length bytes of source, from offset on, without copying them.
func appendPieces(destination, source [][]byte, offset, length int) [][]byte {
	for _, piece := range source {
		if start, end := max(offset, 0), min(offset+length, len(piece)); start < end {
			destination = append(destination, piece[start:end])
		}
		offset -= len(piece)
	}
	return destination
}

// SpillToSpool is for a caller that is waiting for its client, with unsentLength bytes of the last result of ReadPieces.
// If memory is short, the download moves to the spool and returns true. ReadPieces then repeats those bytes.
func (d *Download) SpillToSpool(unsentLength int) bool {
	if d.hasSpoolFailed {
		return false
	}
	d.spillPreloaded()
	d.spillPrefetched(d.service.Spool)
	if unsentLength == 0 && d.unread.Start == d.currentRange.End {
		d.current.release()
	} else if !d.current.spill(d.service.Spool) {
		return false
	}
	d.releasePieces()
	d.unread.Start -= int64(unsentLength)
	return true
}

func (d *Download) releasePieces() {
	d.block.Release()
	clear(d.pieces)
	d.pieces, d.block = d.pieces[:0], buffer.Ref{}
}

// Close ends the download.
func (d *Download) Close() {
	d.cancelPrefetch()
	d.releasePreloaded(d.id.Size)
	d.releasePieces()
	d.current.release()
	d.private.result.Release()
	*d = Download{private: segment{result: d.private.result}, pieces: d.pieces}
	downloads.Put(d)
}
