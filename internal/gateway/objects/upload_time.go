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

// readsHeader is false at cluster version 3, whose stores verify no header. It is true before the first heartbeat, so
// that reads have their upload time without any directory. A named object's time is in its row.
func (s *Service) readsHeader(id objectid.ID) bool {
	return (s.StoresOrigins.Load() || s.GetClusterVersion() == 0) && !id.IsNamed()
}
