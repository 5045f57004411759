package names

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// Version is what one write has removed from a key. An overwrite with the same content leaves none.
type Version struct {
	BucketName string
	// Position is the VersionQuery.After of the following versions.
	Position []byte
	Change   protocol.KeyChange
	// Object has only its Name unless HasObject is set.
	Object              Object
	HasObject, IsDelete bool
	// PartIDs are the unused parts of a multipart upload, or the objects of a refused copy.
	PartIDs []objectid.ID
}

// VersionQuery selects the versions of the key Name, or with IsPrefix of all keys that start with it. With IsPrefix an
// empty BucketName selects all buckets.
type VersionQuery struct {
	BucketName, Name string
	IsPrefix         bool
	// After, unless empty, is a Version.Position.
	After []byte
	// Limit is MaxPageSize if it is zero.
	Limit int
}

type tokenNameKey struct{}

// WithTokenName returns a context whose writes record tokenName in their versions.
func WithTokenName(ctx context.Context, tokenName string) context.Context {
	return context.WithValue(ctx, tokenNameKey{}, tokenName)
}

// describeChange adds the time and the writer to change.
func (c *Client) describeChange(ctx context.Context, bucket Bucket, change protocol.KeyChange) protocol.KeyChange {
	change.TokenName, _ = ctx.Value(tokenNameKey{}).(string)
	change.UnixMilli, change.Tenant, change.Site = time.Now().UnixMilli(), bucket.Tenant, c.site
	return change
}

// ListVersionIDs returns the objects and parts of versions.
func ListVersionIDs(versions []Version) (ids []objectid.ID) {
	for _, version := range versions {
		ids = append(append(ids, version.Object.IDs...), version.PartIDs...)
	}
	return ids
}

// ListVersions implements Table.
func (c *Client) ListVersions(ctx context.Context, query VersionQuery) (versions []Version, hasMore bool, _ error) {
	scan := protocol.TableScan{Prefix: []byte{protocol.VersionRowPrefix}, Limit: cmp.Or(query.Limit, MaxPageSize)}
	scan.Mapping = protocol.KeyMapping{RowPrefix: []byte{protocol.VersionRowPrefix}, OwnerPrefix: []byte{prefixObject}}
	if query.BucketName != "" {
		scan.Prefix = append(scan.Prefix, makeObjectKey(query.BucketName, query.Name)[1:]...)
	}
	if !query.IsPrefix {
		scan.Prefix = append(scan.Prefix, 0)
	}
	scan.Start = append(slices.Clip(query.After), 0)
	rows, hasMore, err := c.scanRanges(ctx, scan)
	if err != nil {
		return nil, false, err
	}
	for _, row := range rows {
		version, err := decodeVersion(row)
		if err != nil {
			return nil, false, err
		}
		versions = append(versions, version)
	}
	return versions, hasMore, nil
}

func decodeVersion(row protocol.TableRow) (version Version, err error) {
	var stored protocol.KeyVersion
	if err := codec.DecodeRecord(row.Value, &stored); err != nil {
		return version, err
	}
	objectKey, _ := protocol.SplitVersionKey(row.Key)
	version = Version{Position: row.Key, Change: stored.Change, HasObject: len(stored.Value) > 0, IsDelete: stored.IsDelete}
	if version.BucketName, version.Object.Name, _ = strings.Cut(string(objectKey[1:]), "\x00"); version.HasObject {
		version.Object, _, err = decodeObject(version.Object.Name, protocol.TableRow{Tag: stored.Tag, ObjectIDs: stored.ObjectIDs, Value: stored.Value})
	}
	if err == nil {
		version.PartIDs, err = parseObjectIDs(protocol.TableRow{ObjectIDs: stored.PartIDs})
	}
	return version, err
}

// RemoveVersions implements Table.
func (c *Client) RemoveVersions(ctx context.Context, versions []Version) error {
	var removals []*transaction
	for _, version := range versions {
		t := newTransaction(Bucket{Name: version.BucketName}, version.Object.Name, protocol.TableRow{Key: version.Position, IsDeleted: true})
		t.ignoresFence, removals = true, append(removals, t)
	}
	return c.commitBatch(ctx, Bucket{}, removals)
}

// removeExpiredVersions checks one page, from the key startHex on. A version whose bytes may be on a disk stays, because
// the erasure of its key has no other record of them.
func (c *Collector) removeExpiredVersions(ctx context.Context, startHex string) error {
	start, err := hex.DecodeString(startHex)
	if err != nil || len(start) == 0 {
		return fmt.Errorf("a row of the garbage queue names the version %q, expected a key in hexadecimal", startHex)
	}
	versions, _, err := c.table.ListVersions(ctx, VersionQuery{IsPrefix: true, After: start[:len(start)-1]})
	if err != nil {
		return err
	}
	versions = slices.DeleteFunc(versions, func(version Version) bool {
		return time.Since(time.UnixMilli(version.Change.UnixMilli)) < protocol.VersionRetention
	})
	isPurged := c.SelectPurged(ctx, ListVersionIDs(versions))
	return c.table.RemoveVersions(ctx, SelectVersions(versions, isPurged))
}

// SelectVersions returns the versions that have no IDs but those in isSelected.
func SelectVersions(versions []Version, isSelected map[objectid.ID]bool) []Version {
	return slices.DeleteFunc(slices.Clone(versions), func(version Version) bool {
		return slices.ContainsFunc(ListVersionIDs([]Version{version}), func(id objectid.ID) bool { return !isSelected[id] })
	})
}
