package names

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

// listPage lists the rows whose keys are mapping.RowPrefix, a name and, if hasUploadID, a zero byte and an upload ID.
func listPage[Item any](ctx context.Context, c *Client, mapping protocol.KeyMapping, hasUploadID bool, query ListQuery,
	decodeItem func(name, uploadID string, row protocol.TableRow) (Item, error),
) (page Page[Item], _ error) {
	if err := checkRange("the limit", query.Limit, 1, MaxPageSize); err != nil {
		return page, err
	}
	keyPrefix := mapping.RowPrefix
	scan := protocol.TableScan{Mapping: mapping, Prefix: slices.Concat(keyPrefix, []byte(query.Prefix)), Delimiter: []byte(query.Delimiter), Limit: query.Limit, OmitObjectIDs: true}
	scan.OmitTakenDown = !query.IncludesTakenDown
	after := slices.Concat(keyPrefix, []byte(query.After))
	switch commonPrefix := scan.FindCommonPrefix(after); {
	case commonPrefix != nil:
		scan.Start = protocol.GetPrefixEnd(commonPrefix)
	case hasUploadID && query.AfterUploadID != "":
		scan.Start = slices.Concat(after, []byte("\x00"+query.AfterUploadID+"\x00"))
	default:
		scan.Start = slices.Concat(after, []byte{1}) // no name has a zero byte
	}
	if hasUploadID {
		scan.SuffixLength = 1 + uploadIDLength
	}
	rows, hasMore, err := c.collectRows(ctx, nil, scan, hasUploadID)
	if err != nil {
		return page, err
	}
	var name, uploadID string
	for _, row := range rows {
		if name, uploadID = string(row.Key[len(keyPrefix):]), ""; row.IsCommonPrefix {
			page.CommonPrefixes = append(page.CommonPrefixes, name)
			continue
		} else if hasUploadID {
			name, uploadID = name[:len(name)-1-uploadIDLength], name[len(name)-uploadIDLength:]
		}
		item, err := decodeItem(name, uploadID, row)
		if err != nil {
			return Page[Item]{}, err
		}
		page.Items = append(page.Items, item)
	}
	if hasMore {
		page.IsTruncated, page.NextAfter, page.NextAfterUploadID = true, name, uploadID
	}
	return page, nil
}

// ListObjects implements Table. The objects lack Attributes and Tags. It omits those of an earlier bucket of that name,
// which a loss in one range can leave in the others.
func (c *Client) ListObjects(ctx context.Context, bucket Bucket, query ListQuery) (page Page[Object], _ error) {
	for {
		isForeign := map[string]bool{}
		part, err := listPage(ctx, c, mapBucketRows(makeObjectKey(bucket.Name, ""), bucket), false, query, func(name, _ string, row protocol.TableRow) (Object, error) {
			object, bucketID, err := decodeObject(name, row)
			if bucketID != bucket.ID {
				isForeign[name] = true
			}
			return object, err
		})
		if err == nil && len(isForeign) > 0 {
			if _, _, err = c.refreshBucket(ctx, bucket); errors.Is(err, ErrBucketNotFound) {
				err = errBucketReplaced
			}
		}
		if err != nil {
			return Page[Object]{}, err
		}
		part.Items = slices.DeleteFunc(part.Items, func(object Object) bool { return isForeign[object.Name] })
		if len(page.Items)+len(page.CommonPrefixes) > 0 {
			part.Items, part.CommonPrefixes = append(page.Items, part.Items...), append(page.CommonPrefixes, part.CommonPrefixes...)
		}
		if page = part; len(isForeign) == 0 || !page.IsTruncated {
			return page, nil
		}
		query.After, query.Limit = page.NextAfter, len(isForeign)
	}
}

// ListUploads implements Table.
func (c *Client) ListUploads(ctx context.Context, bucket Bucket, query ListQuery) (Page[Upload], error) {
	return listPage(ctx, c, mapBucketRows(makeUploadPrefix(bucket), bucket), true, query, decodeUpload)
}

func decodeUpload(name, uploadID string, row protocol.TableRow) (Upload, error) {
	if row.Version == 0 {
		return Upload{}, ErrUploadNotFound
	}
	value, err := decodeValue(row)
	return Upload{Name: name, ID: uploadID, Attributes: value.Attributes, Properties: value.getProperties(), CreatedAt: time.UnixMilli(value.UnixMilli)}, err
}
