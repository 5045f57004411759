package namedobjects

import (
	"context"
	"fmt"

	"github.com/mipic/haystore/internal/gateway/names"
)

// SourceKeys hides keys of a bucket's source, so that no read or copy gets them afterwards.
type SourceKeys interface {
	WriteMarkers(ctx context.Context, bucket names.Bucket, names []string) error
	HidePrefix(ctx context.Context, bucket names.Bucket, prefix, after string) (nextAfter string, _ error)
	IsCopying(ctx context.Context, bucket names.Bucket, prefix string) (bool, error)
	// ListObjects includes the keys that are not copied yet. A page may be short.
	ListObjects(ctx context.Context, bucket names.Bucket, query names.ListQuery) (names.Page[names.Object], error)
}

// hideSourceKey returns the detail of a pending takedown, or "" once both sites have the marker.
func (t Trash) hideSourceKey(ctx context.Context, row *takenDownRow) (pendingDetail string, _ error) {
	bucket, name := row.bucket, row.query.Name
	if detail, err := t.TakeDownEmptyObject(ctx, bucket.Tenant, row.outcome.ID, names.NewSourceKeyID(bucket, name)); err != nil || detail != "" {
		return detail, err
	}
	if err := t.Names.RunWrite(ctx, func(ctx context.Context) error { return t.Sources.WriteMarkers(ctx, bucket, []string{name}) }); err != nil {
		return fmt.Sprintf("the source's key is hidden, but a copy of it may remain, so try again: %v", err), nil
	}
	return "", nil
}
