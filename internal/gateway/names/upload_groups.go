package names

import (
	"context"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

func newUploadGroupID(bucket Bucket, name string) objectid.ID {
	return protocol.NewUploadGroupID(bucket.ID, uint32(protocol.HashTableKey(makeUploadKey(bucket, name, ""))))
}

func newUploadGroup(bucket Bucket, name string) protocol.UploadGroup {
	return protocol.UploadGroup{Prefix: makeUploadKey(bucket, name, ""), ObjectKey: makeObjectKey(bucket.Name, name), ID: newUploadGroupID(bucket, name).FormatUnsigned()}
}

// FindOpenUploads returns an open upload of each of groups that has one. It scans all uploads of their buckets, because
// a group has only a hash of its name.
func (c *Client) FindOpenUploads(ctx context.Context, groups []objectid.ID) (map[objectid.ID]Upload, error) {
	isRequested, buckets := map[objectid.ID]bool{}, map[uint64]Bucket{}
	for _, group := range groups {
		bucketID := protocol.GetUploadBucketID(group)
		isRequested[group], buckets[bucketID] = true, Bucket{ID: bucketID}
	}
	uploads := map[objectid.ID]Upload{}
	for _, bucket := range buckets {
		for page := (Page[Upload]{IsTruncated: true}); page.IsTruncated; {
			var err error
			if page, err = c.ListUploads(ctx, bucket, ListQuery{After: page.NextAfter, Limit: MaxPageSize}); err != nil { // skips the other uploads of that name
				return nil, err
			}
			for _, upload := range page.Items {
				if group := newUploadGroupID(bucket, upload.Name); isRequested[group] {
					uploads[group] = upload
				}
			}
		}
	}
	return uploads, nil
}
