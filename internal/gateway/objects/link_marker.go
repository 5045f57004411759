package objects

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
)

// A marker is an unacknowledged needle in a group that its object's needle determines. Its content is the links that the
// object lacks unless it has that of NewLastLinkID. See docs/design/upload-outcomes.md.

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
	if commitErr == nil || !s.Deletion.CanDeferLinks() {
		return commitErr
	}
	var links []metadata.CopyLink
	for _, id := range chunks {
		links = append(links, metadata.CopyLink{Object: object.Needle, CopyID: id.FormatUnsigned()})
	}
	body := EncodeRecord(links)
	upload, err := s.AdmitUpload(ctx, int64(len(body)), 0)
	if err != nil {
		return commitErr
	}
	defer upload.Close()
	upload.Tenant, upload.origin = object.Tenant, newMarkerOrigin(object.Needle)
	marker, err := upload.StoreObject(Content{
		Body: bytes.NewReader(body), MediaType: "application/octet-stream",
		VerifyBody: func(uint32) error { return nil }, IsAbandoned: func() bool { return false },
	})
	upload.isAcknowledged = false
	links = append(links, newLastLink(object.Needle))
	if err != nil {
		s.Deletion.DeferLinks(links) // the ledger also records a failed append
		return commitErr
	}
	s.Deletion.DeferLinks(links, marker.Needle)
	return nil
}

func newLastLink(object cluster.NeedleKey) metadata.CopyLink {
	return metadata.CopyLink{Object: object, CopyID: NewLastLinkID(object).FormatUnsigned()}
}

// CommitMarkedLinks commits the links in markers, which are the unsigned IDs in group, and then discards those markers.
// It skips deleted ones, and returns false if there is no other.
func (s *Service) CommitMarkedLinks(ctx context.Context, group cluster.NeedleKey, markers []objectid.ID) (isCommitted bool, _ error) {
	var links, lastLinks []metadata.CopyLink
	var discards []cluster.NeedleKey
	for _, marker := range markers {
		marked, err := DecodeRecord[[]metadata.CopyLink](s.readInternalObject(ctx, marker))
		if errcode.GetCode(err) == errcode.Deleted {
			continue
		} else if err != nil {
			return false, fmt.Errorf("marker in volume %s: %w", marker.Needle.Volume, err)
		}
		if len(marked) > 0 && GetMarkerGroup(marked[0].Object) == group {
			links, lastLinks, discards = append(links, marked...), append(lastLinks, newLastLink(marked[0].Object)), append(discards, marker.Needle)
		}
	}
	if err := s.Deletion.CommitLinks(ctx, append(links, lastLinks...)); err != nil || len(discards) == 0 {
		return false, err
	}
	s.Deletion.DiscardNeedles(discards...)
	return true, nil
}

// readInternalObject returns the content of a marker or an archive.
func (s *Service) readInternalObject(ctx context.Context, unsigned objectid.ID) ([]byte, error) {
	signed, err := s.SignRecordedID(unsigned.FormatUnsigned())
	if err != nil {
		return nil, err
	}
	if err := s.CheckObject(ctx, signed); err != nil { // a ContentReader hides the error's code
		return nil, err
	}
	content := s.NewContentReader(ctx, signed)
	defer content.Close()
	return io.ReadAll(content)
}
