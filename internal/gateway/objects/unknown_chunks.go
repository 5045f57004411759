package objects

import (
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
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

// NewChunkGroupID returns the copy that stands for the unacknowledged chunks of the resumable upload owner.
func NewChunkGroupID(owner uint64) objectid.ID {
	return objectid.ID{Needle: metadata.UploadOrigin{ChunkOwner: owner}.GetGroupKey(0), MediaCode: 1}
}

// linkOtherUploads makes the erasure check of the idempotency record's object, if any, cover the chunks of the idempotency record's resumable uploads.
// exemptUpload, unless zero, links its own.
func (s *Service) linkOtherUploads(ctx context.Context, record idempotencyState, exemptUpload uint64) error {
	id, err := objectid.Parse(record.ObjectID)
	if hasObject := err == nil; !hasObject || !slices.ContainsFunc(record.Uploads, func(upload uint64) bool { return upload != exemptUpload }) {
		return nil
	}
	return s.Deletion.CommitCopies(ctx, id.Needle, NewUnknownChunksID(id, s.ExpiryClock.GetLatestTime().Add(ChunkLifetime)))
}
