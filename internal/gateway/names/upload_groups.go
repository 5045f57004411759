package names

import (
	"context"
	"strings"
	"sync"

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
	isRequested, bucketIDs := map[objectid.ID]bool{}, map[uint64]bool{}
	for _, group := range groups {
		isRequested[group], bucketIDs[protocol.GetUploadBucketID(group)] = true, true
	}
	var mutex sync.Mutex
	uploads := map[objectid.ID]Upload{}
	for id := range bucketIDs {
		bucket := Bucket{ID: id}
		err := c.visitRanges(ctx, c.site, []byte{prefixObject}, func(ctx context.Context, key []byte) (protocol.RangeBounds, error) { // a deleted bucket has no name
			return c.visitUploadRows(ctx, key, bucket, func(upload Upload) {
				if group := newUploadGroupID(bucket, upload.Name); isRequested[group] {
					mutex.Lock()
					defer mutex.Unlock()
					uploads[group] = upload
				}
			})
		})
		if err != nil {
			return nil, err
		}
	}
	return uploads, nil
}

// visitUploadRows visits an upload of each name of bucket in the range that has ownerKey, and returns bounds that it has covered.
func (c *Client) visitUploadRows(ctx context.Context, ownerKey []byte, bucket Bucket, visit func(Upload)) (bounds protocol.RangeBounds, _ error) {
	scan := protocol.TableScan{Prefix: makeUploadPrefix(bucket), Limit: MaxPageSize}
	for {
		response, err := c.readRange(ctx, ownerKey, protocol.TableRead{Scan: &scan})
		if err != nil {
			return bounds, err
		}
		if len(scan.Start) > 0 && !response.Bounds.Equals(bounds) { // it has split, or the other site has answered
			scan.Start = nil
			continue
		}
		bounds = response.Bounds
		for _, row := range response.Rows {
			name, uploadID, _ := strings.Cut(string(row.Key[len(scan.Prefix):]), "\x00")
			upload, err := decodeUpload(name, uploadID, row)
			if err != nil {
				return bounds, err
			}
			if scan.Start = protocol.GetPrefixEnd(makeUploadKey(bucket, name, "")); bounds.OwnsRow(row) {
				visit(upload)
			}
		}
		if !response.HasMore {
			return bounds, nil
		}
	}
}
