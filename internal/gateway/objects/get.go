package objects

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/gateway/spool"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/sys/panics"
)

const (
	// maxReadGap is how many unneeded bytes are read to get a range and the stored media type, which follows the
	// content, with one seek. A hard disk transfers about as much in the time of a second seek.
	maxReadGap = 1 << 20
	// ReadMemoryTimeout lets a burst of slow downloads pass through memory into the spool.
	ReadMemoryTimeout = 10 * time.Second
)

// Range is the bytes of an object from Start up to, and excluding, End.
type Range struct{ Start, End int64 }

// Download is an open read. It is pooled, so that a read allocates nothing.
type Download struct {
	// MediaType is set if the object's ID has no media code.
	MediaType []byte

	service *Service
	// result holds the bytes of an object without parts.
	result reader.Result
	parts  *partReader
	memory permit
	// spooled, if set, has the next bytes.
	spooled      *spool.File
	spooledBlock [1][]byte
}

var downloads = sync.Pool{New: func() any { return &Download{} }}

func (s *Service) newDownload() *Download {
	d := downloads.Get().(*Download)
	d.service = s
	return d
}

// NewProbe returns the query that only checks whether the object exists. Callers add the fields to read.
func NewProbe(id objectid.ID) reader.Query {
	query := reader.Query{Needle: id.Needle, Layout: needle.Layout{MediaTypeLength: int(id.MediaTypeLength)}}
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
	return s.Reader.ReadNeedle(ctx, NewProbe(id), &d.result)
}

// OpenObject reads and verifies the selected bytes, or the first of them if the object has parts. With an empty range
// it reads only the media type. The caller must close the download.
func (s *Service) OpenObject(ctx context.Context, id objectid.ID, selected Range) (*Download, error) {
	d := s.newDownload()
	if err := d.readStart(ctx, id, selected); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func (d *Download) readStart(ctx context.Context, id objectid.ID, selected Range) (err error) {
	defer panics.Recover("request", &err)
	query := NewProbe(id)
	query.WithMediaType = id.MediaCode == 0
	switch {
	case selected.Start == selected.End:
		return d.readNeedle(ctx, query)
	case id.IsManifest:
		return d.openParts(ctx, id, selected)
	case query.WithMediaType && id.Size-selected.End > maxReadGap:
		if err := d.readNeedle(ctx, query); err != nil {
			return err
		}
		d.MediaType, query.WithMediaType = bytes.Clone(d.MediaType), false
		d.releaseMemory()
	}
	query.Content, query.WithContent = needle.Span{Offset: int(selected.Start), Length: int(selected.End - selected.Start)}, true
	return d.readNeedle(ctx, query)
}

func (d *Download) readNeedle(ctx context.Context, query reader.Query) error {
	if err := d.acquireMemory(ctx, query.LocateRecord().Length, ReadMemoryTimeout); err != nil {
		return err
	}
	err := d.service.Reader.ReadNeedle(ctx, query, &d.result)
	if query.WithMediaType {
		d.MediaType = d.result.MediaType
	}
	return err
}

func (d *Download) acquireMemory(ctx context.Context, size int, maxWait time.Duration) error {
	memory := d.service.readMemory.getLimiter(size)
	if err := memory.Acquire(ctx, size, maxWait); err != nil {
		return err
	}
	d.memory = permit{memory, size}
	return nil
}

// GetReadMemory returns the limiter for a read of size bytes.
func (s *Service) GetReadMemory(size int) *limiter.Limiter { return s.readMemory.getLimiter(size) }

// ReadPieces returns the next verified bytes of the range, of which some must remain. They stay valid until the next
// call of any method. The caller may modify the list but not the bytes.
func (d *Download) ReadPieces() ([][]byte, error) {
	if d.spooled != nil {
		block, err := d.spooled.ReadBlock()
		if !errors.Is(err, io.EOF) {
			d.spooledBlock[0] = block
			return d.spooledBlock[:], err
		}
		d.spooled.Close()
		d.spooled = nil
	}
	if d.parts != nil {
		return d.readSegment()
	}
	return d.result.Pieces, nil
}

// TakeBack is for a caller that is waiting for its client. unsent is the rest of the last result of ReadPieces. If
// memory is short, the download moves all that it holds to the spool and returns true. ReadPieces then repeats unsent.
func (d *Download) TakeBack(unsent [][]byte) bool {
	if memory := d.memory.limiter; memory == nil || memory.HasSpare(0) && memory.GetStatus().WaitingCount == 0 {
		return false
	}
	if d.parts != nil && d.parts.next != nil {
		if d.parts.next.waitForRead() == nil {
			unsent = slices.Concat(unsent, d.parts.next.result.Pieces)
		}
	}
	if len(unsent) > 0 && !d.spoolPieces(unsent) {
		return false
	}
	d.releaseMemory()
	return true
}

func (d *Download) spoolPieces(unsent [][]byte) bool {
	size := 0
	for _, piece := range unsent {
		size += len(piece)
	}
	file, err := d.service.Spool.CreateDownloadFile(size)
	if err != nil {
		return false
	}
	if err := file.WritePieces(unsent...); err != nil {
		file.Close()
		return false
	}
	d.spooled = file
	return true
}

func (d *Download) releaseMemory() {
	if d.parts != nil {
		d.parts.releaseSegments()
	}
	d.result.Release()
	d.memory.release()
}

// Close ends the download.
func (d *Download) Close() {
	if d.parts != nil {
		d.parts.cancel()
	}
	d.releaseMemory()
	if d.spooled != nil {
		d.spooled.Close()
	}
	*d = Download{result: d.result}
	downloads.Put(d)
}
