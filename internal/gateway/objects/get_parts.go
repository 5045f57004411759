package objects

import (
	"bytes"
	"context"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/reader"
)

// errPartDeleted is retryable, because only the manifest's tombstone is evidence that its object was deleted.
var errPartDeleted = errcode.Errorf(errcode.Unavailable, "a part of the object has a tombstone, but its manifest has none")

// readManifest returns a large object's parts, and its media type if the needle stores it.
func (s *Service) readManifest(ctx context.Context, id objectid.ID) (manifest.Manifest, error) {
	d := &Download{service: s, ctx: ctx, id: id}
	err := d.readManifest()
	return d.parts, err
}

func (d *Download) readManifest() (err error) {
	query := NewProbe(d.id)
	query.Content, query.WithContent, query.WithMediaType = needle.Span{Length: query.Layout.ContentLength}, true, true
	query.WithHeader = readsHeader(d.id)
	var result reader.Result
	if err := d.service.Reader.ReadNeedle(d.ctx, query, &result); err != nil {
		return err
	}
	defer result.Release()
	d.MediaType, d.UploadUnix = bytes.Clone(result.MediaType), result.UploadUnix
	d.parts, err = manifest.Decode(bytes.Join(result.Pieces, nil), d.id.Size, d.id.Checksum)
	return err
}

// newPartProbe is NewProbe for the part at index.
func newPartProbe(parts manifest.Manifest, index int) reader.Query {
	part := parts.Parts[index]
	return reader.Query{Needle: part.Needle, Layout: needle.Layout{ContentLength: parts.GetPartLength(index)}, Checksum: part.Checksum, HasChecksum: true}
}

// newPartsDownload returns a download of parts that have no manifest needle yet. It reads nothing before ReadPieces.
func (s *Service) newPartsDownload(ctx context.Context, parts manifest.Manifest, selected Range) *Download {
	d := s.newDownload()
	d.ctx, d.id.IsManifest, d.parts, d.unread, d.currentRange.End = ctx, true, parts, selected, selected.Start
	return d
}
