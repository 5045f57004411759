package gateway

import (
	"context"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// tombstoneLookupTimeout outlasts an election.
const tombstoneLookupTimeout = 5 * time.Second

// VerifyID returns routes.ErrNeverIssued only with evidence that the ID was never issued.
func (s *Service) VerifyID(idText []byte) (objectid.ID, *routes.Key, error) {
	id, key, err := s.Routes.VerifyID(idText, nil)
	if err == nil && id.IsNamed() { // its bucket decides on access
		err = trash.ErrNamed
	}
	return id, key, err
}

// CheckTombstone asks the directory, and returns errcode.ErrDeleted if it has a tombstone for id.
func (s *Service) CheckTombstone(id objectid.ID) error {
	ctx, cancel := context.WithTimeout(context.Background(), tombstoneLookupTimeout)
	defer cancel()
	needles := protocol.VolumeNeedles{Volume: id.Needle.Volume, Needles: metadata.NewNeedleSet(roaring.BitmapOf(uint32(id.Needle.Sequence)))}
	response, err := rpc.CallDirectory(ctx, s.Directory, protocol.LocateDeleted, needles)
	if err != nil {
		return errcode.Errorf(errcode.Unavailable, "look up the tombstone of %s: %v", id.Needle, err)
	} else if !response.Deleted.ToBitmap().IsEmpty() {
		return errcode.ErrDeleted
	}
	return nil
}
