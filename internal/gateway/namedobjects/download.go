package namedobjects

import (
	"context"
	"errors"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/objects"
)

// ErrContentDeleted means that the name was replaced or deleted after its lookup.
// It is retryable, because only the table can say that a name does not exist.
var ErrContentDeleted = errcode.Errorf(errcode.Unavailable, "the content of the name was deleted after its lookup")

// Download reads a range of a named object, one part after the other. Its methods are those of objects.Download.
type Download struct {
	service          *Service
	ctx              context.Context
	bucketName, name string
	// unopenedRange is relative to the start of unopenedIDs.
	unopenedIDs   []objectid.ID
	unopenedRange objects.Range
	// current, which may be nil, reads currentID and has remainingBytes left.
	current        *objects.Download
	currentID      objectid.ID
	remainingBytes int64
}

// OpenContent reads and verifies the start of the selected bytes. The caller must close the download.
func (s *Service) OpenContent(ctx context.Context, bucketName string, object names.Object, selected objects.Range) (*Download, error) {
	if object.DeletedID != (objectid.ID{}) {
		return nil, s.classifyDeletedContent(ctx, bucketName, object.Name, object.DeletedID)
	}
	d := &Download{service: s, ctx: ctx, bucketName: bucketName, name: object.Name, unopenedIDs: object.IDs, unopenedRange: selected}
	if selected.Start < selected.End {
		if err := d.openNextPart(); err != nil {
			return nil, err
		}
	}
	return d, nil
}

// CheckContent fails as a download would if the object or one of its parts is deleted. Every answer that reads no content needs it, because
// a takedown deletes the content before the name.
func (s *Service) CheckContent(ctx context.Context, bucketName string, object names.Object) error {
	if object.DeletedID != (objectid.ID{}) {
		return s.classifyDeletedContent(ctx, bucketName, object.Name, object.DeletedID)
	}
	if len(object.IDs) == 0 {
		return nil
	}
	err := s.Objects.CheckObject(ctx, object.IDs[0])
	if errors.Is(err, errcode.ErrDeleted) {
		return s.classifyDeletedContent(ctx, bucketName, object.Name, object.IDs[0])
	}
	return err
}

func (d *Download) openNextPart() (err error) {
	d.Close()
	for len(d.unopenedIDs) > 0 {
		id := d.unopenedIDs[0]
		selected := objects.Range{Start: max(d.unopenedRange.Start, 0), End: min(d.unopenedRange.End, id.Size)}
		d.unopenedIDs, d.unopenedRange = d.unopenedIDs[1:], objects.Range{Start: d.unopenedRange.Start - id.Size, End: d.unopenedRange.End - id.Size}
		if selected.Start >= selected.End {
			continue
		}
		d.currentID, d.remainingBytes = id, selected.End-selected.Start
		if d.current, err = d.service.Objects.OpenObject(d.ctx, id, selected); errors.Is(err, errcode.ErrDeleted) {
			return d.service.classifyDeletedContent(d.ctx, d.bucketName, d.name, id)
		}
		return err
	}
	return errors.New("the range exceeds the object's parts")
}

// PreloadSegments does nothing for a range that continues in a further part.
func (d *Download) PreloadSegments(timeout time.Duration, mayLeaveEarly bool) error {
	if d.current == nil || d.unopenedRange.End > 0 {
		return nil
	}
	err := d.current.PreloadSegments(timeout, mayLeaveEarly)
	if errors.Is(err, errcode.ErrDeleted) {
		return d.service.classifyDeletedContent(d.ctx, d.bucketName, d.name, d.currentID)
	}
	return err
}

// ReadPieces returns the next verified bytes, of which some must remain.
func (d *Download) ReadPieces() ([][]byte, error) {
	if d.remainingBytes == 0 {
		if err := d.openNextPart(); err != nil {
			return nil, err
		}
	}
	pieces, err := d.current.ReadPieces()
	for _, piece := range pieces {
		d.remainingBytes -= int64(len(piece))
	}
	return pieces, err
}

// SpillToSpool reports whether ReadPieces will repeat the last unsentLength bytes.
func (d *Download) SpillToSpool(unsentLength int) bool {
	if d.current == nil || !d.current.SpillToSpool(unsentLength) {
		return false
	}
	d.remainingBytes += int64(unsentLength)
	return true
}

// Close frees the memory of the current part.
func (d *Download) Close() {
	if d.current != nil {
		d.current.Close()
		d.current = nil
	}
}
