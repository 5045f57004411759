package named

import (
	"context"
	"errors"
	"fmt"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
)

var errLinkUncommitted = errors.New("the link to the replaced object is not committed")

// PutObject is that of names.Table. It first links object to the name's current content if that is equal, as after a repeated
// request, so that the erasure of object covers it.
func (s *Service) PutObject(ctx context.Context, bucket names.Bucket, object names.Object, condition names.Condition) error {
	if len(object.IDs) > 0 && !condition.IfAbsent {
		_, replaced, _ := s.GetObject(ctx, bucket.Name, object.Name) // an unreadable row must not prevent its replacement
		if err := s.Objects.Deletion.CommitLinks(ctx, listRepeatLinks(object.IDs, replaced.IDs)); err != nil {
			return fmt.Errorf("%w: %w", errLinkUncommitted, err)
		}
	}
	return s.Table.PutObject(ctx, bucket, object, condition)
}

func listRepeatLinks(ids, replacedIDs []objectid.ID) (links []metadata.CopyLink) {
	for index, replaced := range replacedIDs[:min(len(ids), len(replacedIDs))] {
		if id := ids[index]; id.Needle != replaced.Needle && id.Size == replaced.Size && id.Checksum == replaced.Checksum {
			links = append(links, metadata.CopyLink{Object: id.Needle, CopyID: replaced.FormatUnsigned()})
		}
	}
	return links
}
