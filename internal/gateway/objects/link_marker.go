package objects

import (
	"context"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
)

// A marker is an empty, unacknowledged needle in a group that its object's needle determines. It means that the object
// lacks links unless it has that of NewLastLinkID. See docs/design/upload-outcomes.md.

// newMarkerOrigin selects a content group, because the directories remove only those records of a needle that never expires.
func newMarkerOrigin(object cluster.NeedleKey) metadata.UploadOrigin {
	hash := xxhash.Sum64(fmt.Appendf(nil, "%d %d", uint64(object.Volume), uint64(object.Sequence)))
	return metadata.UploadOrigin{PartGroup: uint32(hash) | 1}
}

// GetMarkerGroup returns the group that has the markers of object.
func GetMarkerGroup(object cluster.NeedleKey) cluster.NeedleKey {
	return newMarkerOrigin(object).GetGroupKey(0)
}

// NewLastLinkID returns the copy, an empty group of chunks, whose link follows the deferred links of object.
func NewLastLinkID(object cluster.NeedleKey) objectid.ID {
	return NewChunkGroupID(uint64(newMarkerOrigin(object).PartGroup))
}

// LinkChunks returns nil once the check of an erasure of object covers chunks. If the directories do not commit the
// links, it stores a marker, which needs no directory, and commits them later.
func (s *Service) LinkChunks(ctx context.Context, object objectid.ID, chunks []objectid.ID) error {
	commitErr := s.Deletion.CommitCopies(ctx, object.Needle, chunks...)
	if commitErr == nil || s.GetClusterVersion() < cluster.Version5 || !s.Deletion.CanDeferLinks() {
		return commitErr
	}
	upload, err := s.AdmitUpload(ctx, 0, 0)
	if err != nil {
		return commitErr
	}
	defer upload.Close()
	upload.Tenant, upload.origin = object.Tenant, newMarkerOrigin(object.Needle)
	marker, err := upload.StoreObject(Content{
		Body: strings.NewReader(""), MediaType: "application/octet-stream",
		VerifyBody: func(uint32) error { return nil }, IsAbandoned: func() bool { return false },
	})
	upload.isAcknowledged = false
	var links []metadata.CopyLink
	for _, id := range chunks {
		links = append(links, metadata.CopyLink{Object: object.Needle, CopyID: id.FormatUnsigned()})
	}
	links = append(links, metadata.CopyLink{Object: object.Needle, CopyID: NewLastLinkID(object.Needle).FormatUnsigned()})
	if err != nil {
		s.Deletion.DeferLinks(links) // the ledger also records a failed append
		return commitErr
	}
	s.Deletion.DeferLinks(links, marker.Needle)
	return nil
}
