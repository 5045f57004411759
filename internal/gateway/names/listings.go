package names

import (
	"bytes"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/protocol"
)

// pairCursor holds the results that one pair has returned and the merge has not consumed.
type pairCursor struct {
	pair *pairClient
	rows []protocol.TableRow
	// start continues the pair's scan if hasMore.
	start   []byte
	hasMore bool
}

// scanPairs merges the results of pairs. It fails if one of them does not answer.
func (c *Client) scanPairs(ctx context.Context, pairs []*pairClient, scan protocol.TableScan) (rows []protocol.TableRow, hasMore bool, _ error) {
	return c.mergeScans(ctx, pairs, scan, true)
}

// mergeScans is scanPairs. Unless keepsAttributes, it holds the attributes of only one response at a time.
func (c *Client) mergeScans(ctx context.Context, pairs []*pairClient, scan protocol.TableScan, keepsAttributes bool) (rows []protocol.TableRow, hasMore bool, _ error) {
	cursors := make([]*pairCursor, len(pairs))
	for index, pair := range pairs {
		cursors[index] = &pairCursor{pair: pair, start: scan.Start, hasMore: true}
	}
	// Names are spread evenly, so twice a pair's share rarely needs a second call.
	limit := scan.Limit
	scan.Limit = min(limit, 2*limit/len(pairs)+16)
	for len(cursors) > 0 && len(rows) < limit {
		if err := c.refillCursors(ctx, cursors, scan); err != nil {
			return nil, false, err
		}
		var least *protocol.TableRow
		for _, cursor := range cursors {
			if len(cursor.rows) > 0 && (least == nil || bytes.Compare(cursor.rows[0].Key, least.Key) < 0) {
				least = &cursor.rows[0]
			}
		}
		if least == nil {
			return rows, false, nil
		}
		if !keepsAttributes && !least.IsCommonPrefix {
			value, err := decodeValue(*least)
			if err != nil {
				return nil, false, err
			}
			value.Attributes, value.Tags = nil, nil
			least.Value = encodeValue(value)
		}
		rows = append(rows, *least)
		cursors = slices.DeleteFunc(cursors, func(cursor *pairCursor) bool {
			if len(cursor.rows) > 0 && bytes.Equal(cursor.rows[0].Key, least.Key) { // several pairs may have one common prefix
				cursor.rows = cursor.rows[1:]
			}
			return len(cursor.rows) == 0 && !cursor.hasMore
		})
	}
	return rows, len(cursors) > 0, nil
}

func (c *Client) refillCursors(ctx context.Context, cursors []*pairCursor, scan protocol.TableScan) error {
	var reads errgroup.Group
	for _, cursor := range cursors {
		if len(cursor.rows) > 0 {
			continue
		}
		reads.Go(func() error {
			scan := scan
			scan.Start = cursor.start
			response, err := c.readPair(ctx, cursor.pair, protocol.TableRead{Scan: &scan})
			if cursor.rows, cursor.hasMore = response.Rows, response.HasMore; cursor.hasMore {
				cursor.start = cursor.rows[len(cursor.rows)-1].GetNextStart()
			}
			return err
		})
	}
	return reads.Wait()
}

// listPage lists the rows whose keys are keyPrefix, a name and, if hasUploadID, a zero byte and an upload ID.
func listPage[Item any](ctx context.Context, c *Client, keyPrefix []byte, hasUploadID bool, query ListQuery,
	decodeItem func(name, uploadID string, row protocol.TableRow) (Item, error),
) (page Page[Item], _ error) {
	if err := checkRange("the limit", query.Limit, 1, MaxPageSize); err != nil {
		return page, err
	}
	scan := protocol.TableScan{Prefix: slices.Concat(keyPrefix, []byte(query.Prefix)), Delimiter: []byte(query.Delimiter), Limit: query.Limit, OmitObjectIDs: true}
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
	rows, hasMore, err := c.mergeScans(ctx, c.pairs, scan, hasUploadID)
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

// ListObjects implements Table. The objects lack Attributes and Tags.
func (c *Client) ListObjects(ctx context.Context, bucket Bucket, query ListQuery) (Page[Object], error) {
	return listPage(ctx, c, makeObjectKey(bucket.Name, ""), false, query, func(name, _ string, row protocol.TableRow) (Object, error) {
		object, bucketID, err := decodeObject(name, row)
		if err == nil && bucketID != bucket.ID {
			err = errBucketReplaced
		}
		return object, err
	})
}

// ListUploads implements Table.
func (c *Client) ListUploads(ctx context.Context, bucket Bucket, query ListQuery) (Page[Upload], error) {
	return listPage(ctx, c, makeUploadPrefix(bucket), true, query, decodeUpload)
}

func decodeUpload(name, uploadID string, row protocol.TableRow) (Upload, error) {
	if row.Version == 0 {
		return Upload{}, ErrUploadNotFound
	}
	value, err := decodeValue(row)
	return Upload{Name: name, ID: uploadID, Attributes: value.Attributes, Properties: value.getProperties(), CreatedAt: time.UnixMilli(value.UnixMilli)}, err
}
