package objects

import (
	"context"

	"github.com/mipic/haystore/internal/format/objectid"
)

// ReadUploadTime is CheckObject that also returns Download.UploadUnix.
func (s *Service) ReadUploadTime(ctx context.Context, id objectid.ID) (uploadUnix int64, _ error) {
	d, query := s.newDownload(), NewProbe(id)
	defer d.Close()
	query.WithHeader = readsHeader(id)
	err := s.Reader.ReadNeedle(ctx, query, &d.private.result)
	return d.private.result.UploadUnix, err
}

// readsHeader is false for a named object, whose time is in its row.
func readsHeader(id objectid.ID) bool { return !id.IsNamed() }
