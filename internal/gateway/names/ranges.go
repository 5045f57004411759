package names

import (
	"bytes"
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// Work that spans ranges relies only on the bounds in their answers, so an outdated map omits no key.

// maxConcurrentRanges bounds the calls in progress for one visitRanges.
const maxConcurrentRanges = 32

// mapBucketRows takes the prefix that precedes the names in one kind of bucket's rows.
func mapBucketRows(rowPrefix []byte, bucket Bucket) protocol.KeyMapping {
	return protocol.KeyMapping{RowPrefix: rowPrefix, OwnerPrefix: makeObjectKey(bucket.Name, "")}
}

// scanRanges reads the ranges that scan.Mapping selects in turn, until it has scan.Limit results. It fails if one does not answer.
func (c *Client) scanRanges(ctx context.Context, scan protocol.TableScan) (rows []protocol.TableRow, hasMore bool, _ error) {
	return c.collectRows(ctx, nil, scan, true)
}

// collectRows is scanRanges, or without scan.Mapping a scan of the range that has ownerKey. Unless keepsAttributes, it holds
// the attributes of only one response at a time.
func (c *Client) collectRows(ctx context.Context, ownerKey []byte, scan protocol.TableScan, keepsAttributes bool) (rows []protocol.TableRow, hasMore bool, _ error) {
	limit, spansRanges, end := scan.Limit, len(scan.Mapping.RowPrefix) > 0, protocol.GetPrefixEnd(scan.Prefix)
	for scan.Start = selectGreaterKey(scan.Start, scan.Prefix); bytes.Compare(scan.Start, end) < 0; {
		if scan.Limit = max(limit-len(rows), 1); spansRanges {
			ownerKey = scan.Mapping.GetOwnerKey(scan.Start)
		}
		response, err := c.readRange(ctx, ownerKey, protocol.TableRead{Scan: new(scan)})
		if err != nil {
			return nil, false, err
		}
		for _, row := range response.Rows {
			if len(rows) == limit { // a later range has a further result
				return rows, true, nil
			}
			if !keepsAttributes && !row.IsCommonPrefix {
				if row.Value, err = removeAttributes(row); err != nil {
					return nil, false, err
				}
			}
			rows, scan.Start = append(rows, row), row.GetNextStart()
		}
		switch rangeEnd := scan.Mapping.GetRowEnd(response.Bounds.End); {
		case response.HasMore && len(rows) == limit:
			return rows, true, nil
		case response.HasMore:
		case !spansRanges || rangeEnd == nil:
			return rows, false, nil
		default:
			scan.Start = selectGreaterKey(scan.Start, rangeEnd) // a common prefix may span several ranges
		}
	}
	return rows, false, nil
}

func selectGreaterKey(left, right []byte) []byte {
	if bytes.Compare(left, right) > 0 {
		return left
	}
	return right
}

func removeAttributes(row protocol.TableRow) ([]byte, error) {
	value, err := decodeValue(row)
	value.Attributes, value.Tags = nil, nil
	return encodeValue(value), err
}

// visitRanges calls visit concurrently with owner keys that have prefix, until the bounds that it returns cover all of them.
func (c *Client) visitRanges(ctx context.Context, site cluster.Site, prefix []byte, visit func(ctx context.Context, key []byte) (protocol.RangeBounds, error)) error {
	return c.groups[site].VisitRanges(ctx, protocol.RangeBounds{FirstKey: prefix, End: protocol.GetPrefixEnd(prefix)}, maxConcurrentRanges, visit)
}
