package objects

import (
	"context"

	"github.com/mipic/haystore/internal/format/objectid"
)

// ReadUploadTime is CheckObject that also returns Download.UploadUnix.
func (s *Service) ReadUploadTime(ctx context.Context, id objectid.ID) (uploadUnix int64, _ error) {
	d, query := s.newDownload(), NewProbe(id)
	defer d.Close()
	query.WithHeader = s.readsHeader(id)
	err := s.Reader.ReadNeedle(ctx, query, &d.private.result)
	return d.private.result.UploadUnix, err
}

// readsHeader is false while a store of cluster version 3, which verifies no header, may answer. A named object's time is in its row.
func (s *Service) readsHeader(id objectid.ID) bool { return s.StoresOrigins.Load() && !id.IsNamed() }
