package gateway

import (
	"context"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/gateway/trash"
)

// VerifyID returns routes.ErrNeverIssued only with evidence that the ID was never issued.
func (s *Service) VerifyID(idText []byte) (objectid.ID, *routes.Key, error) {
	id, key, err := s.Routes.VerifyID(idText, nil)
	if err == nil && id.IsNamed() { // its bucket decides on access
		err = trash.ErrNamed
	}
	return id, key, err
}

// CheckTombstone asks the site's directory, and returns errcode.ErrDeleted if it has a tombstone for id.
func (s *Service) CheckTombstone(id objectid.ID) error {
	return objects.CheckTombstone(context.Background(), s.Directory, id)
}
