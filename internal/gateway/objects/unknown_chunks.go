package objects

import (
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/format/objectid"
)

const (
	// ChunkLifetime is the time from a resumable upload's creation until its chunks expire.
	ChunkLifetime = 24 * time.Hour
	// maxVolumeExpiryDelay is how long a volume may outlast its expiring objects.
	maxVolumeExpiryDelay = 12 * 24 * time.Hour
)

// NewUnknownChunksID returns the copy of id that stands for chunks with unknown IDs, which expire by expiresAt. It has the
// object's own needle, and the time by which their volumes have expired.
func NewUnknownChunksID(id objectid.ID, expiresAt time.Time) objectid.ID {
	// A directory keeps the link to a manifest even after that volume has expired.
	id.IsManifest, id.ExpiresUnix = true, uint32(expiresAt.Add(maxVolumeExpiryDelay).Unix())
	return id
}

// linkOtherUploads makes the erasure check of the slot's object, if any, cover the chunks of the slot's resumable uploads.
// exemptUpload, unless zero, links its own.
func (s *Service) linkOtherUploads(ctx context.Context, record slotRecord, exemptUpload uint64) {
	if !slices.ContainsFunc(record.Uploads, func(upload uint64) bool { return upload != exemptUpload }) {
		return
	}
	if id, err := objectid.Parse(record.ObjectID); err == nil {
		s.Deletion.LinkCopies(ctx, id.Needle, NewUnknownChunksID(id, s.ExpiryClock.GetLatestTime().Add(ChunkLifetime)))
	}
}
