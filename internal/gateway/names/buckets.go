package names

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

func encodeBucket(bucket Bucket) protocol.TableRow {
	return protocol.TableRow{Key: makeBucketKey(bucket.Name), Tag: cryptorand.Text(), Value: encodeValue(rowValue{
		UnixMilli: bucket.CreatedAt.UnixMilli(), Attributes: bucket.Settings, BucketID: bucket.ID, Generation: bucket.Generation, Tenant: bucket.Tenant,
		Source: bucket.Source, HasAllVersions: bucket.HasAllVersions, Lifecycle: bucket.Lifecycle,
	})}
}

// decodeBucket disables the lifecycle rules of a row from before lossVersion, since the loss may have undone their removal.
// Any later write of the row stores them so.
func decodeBucket(name string, row protocol.TableRow, lossVersion uint64) (Bucket, error) {
	if row.Version == 0 {
		return Bucket{}, ErrBucketNotFound
	}
	value, err := decodeValue(row)
	if row.IsExposedToLoss(lossVersion) {
		for index := range value.Lifecycle {
			value.Lifecycle[index].IsDisabled = true
		}
	}
	return Bucket{
		Name: name, Tenant: value.Tenant, Settings: value.Attributes, ID: value.BucketID, Generation: value.Generation, CreatedAt: time.UnixMilli(value.UnixMilli),
		Source: value.Source, HasAllVersions: value.HasAllVersions, Lifecycle: value.Lifecycle,
	}, err
}

// replaceBucketRow returns false unless the row has revision, which is empty for an absent row.
func (c *Client) replaceBucketRow(ctx context.Context, revision string, row protocol.TableRow) (bool, error) {
	return c.commitBucketWrite(ctx, newBucketWrite(revision, row))
}

func newBucketWrite(revision string, row protocol.TableRow) protocol.TableWrite {
	condition := protocol.TableCondition{Kind: protocol.TagEquals, Key: row.Key, Tag: revision}
	if revision == "" {
		condition.Kind = protocol.RowIsAbsent
	}
	return protocol.TableWrite{Key: row.Key, Hash: protocol.HashTableKey(row.Key), Conditions: []protocol.TableCondition{condition}, Rows: []protocol.TableRow{row}}
}

func (c *Client) commitBucketWrite(ctx context.Context, write protocol.TableWrite) (bool, error) {
	failedCondition, err := c.writeRows(ctx, write)
	return err == nil && failedCondition == 0, err
}

func checkSettings(settings []byte) error {
	return checkRange("the size of the settings", len(settings), 0, MaxSettingsBytes)
}

// CreateBucket implements Table.
func (c *Client) CreateBucket(ctx context.Context, bucket Bucket) (Bucket, error) {
	if err := cmp.Or(checkName(bucket.Name, MaxBucketNameBytes), checkSettings(bucket.Settings)); err != nil {
		return Bucket{}, err
	}
	bucket.ID, bucket.Generation, bucket.CreatedAt = rand.Uint64(), 0, time.UnixMilli(time.Now().UnixMilli())
	bucket.HasAllVersions = c.getClusterVersion() >= cluster.Version6
	ctx, cancel := context.WithTimeout(ctx, conflictTimeout)
	defer cancel()
	for {
		if isCreated, err := c.replaceBucketRow(ctx, "", encodeBucket(bucket)); err != nil || isCreated {
			return bucket, err
		}
		if existing, err := c.GetBucket(ctx, bucket.Name); !errors.Is(err, ErrBucketNotFound) {
			return existing, cmp.Or(err, ErrBucketExists)
		}
	}
}

func (c *Client) readRow(ctx context.Context, ownerKey, key []byte) (protocol.TableRow, error) {
	response, err := c.readRange(ctx, ownerKey, protocol.TableRead{Keys: [][]byte{key}})
	if err != nil {
		return protocol.TableRow{}, err
	}
	return response.Rows[0], nil
}

func (c *Client) readBucket(ctx context.Context, name string) (_ Bucket, revision string, _ error) {
	response, err := c.readRange(ctx, nil, protocol.TableRead{Keys: [][]byte{makeBucketKey(name)}})
	if err != nil {
		return Bucket{}, "", err
	}
	bucket, err := decodeBucket(name, response.Rows[0], response.LossVersion)
	return bucket, response.Rows[0].Tag, err
}

// refreshBucket is readBucket, but does not accept a later bucket of the same name.
func (c *Client) refreshBucket(ctx context.Context, bucket Bucket) (_ Bucket, revision string, _ error) {
	current, revision, err := c.readBucket(ctx, bucket.Name)
	if err == nil && current.ID != bucket.ID {
		err = ErrBucketNotFound
	}
	return current, revision, err
}

// GetBucket implements Table.
func (c *Client) GetBucket(ctx context.Context, name string) (Bucket, error) {
	bucket, _, err := c.readBucket(ctx, name)
	return bucket, err
}

// ListBuckets implements Table.
func (c *Client) ListBuckets(ctx context.Context, query BucketQuery) (buckets []Bucket, _ error) {
	scan := protocol.TableScan{Prefix: makeBucketKey(query.Prefix), Start: makeBucketKey(query.After + "\x00"), Limit: min(query.Limit, MaxPageSize), Tenant: &query.Tenant}
	for {
		rows, hasMore, err := c.collectRows(ctx, nil, scan, false)
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			bucket, err := decodeBucket(string(row.Key[1:]), row, math.MaxUint64) // a scan does not tell whether the rules apply
			if err != nil {
				return nil, err
			}
			if scan.Start = row.GetNextStart(); len(buckets) < query.Limit && bucket.Tenant == query.Tenant { // a member of cluster version 5 returns all
				buckets = append(buckets, bucket)
			}
		}
		if !hasMore || len(buckets) == query.Limit {
			return buckets, nil
		}
	}
}

// UpdateBucketSettings implements Table. It waits under any cluster version, since another gateway may know of a later one.
func (c *Client) UpdateBucketSettings(ctx context.Context, bucket Bucket, update func(settings []byte) ([]byte, error)) error {
	if err := c.replaceBucketSettings(ctx, bucket, update); err != nil {
		return err
	}
	return waitForBucketLeases(ctx)
}

func (c *Client) replaceBucketSettings(ctx context.Context, bucket Bucket, update func(settings []byte) ([]byte, error)) error {
	ctx, cancel := context.WithTimeout(ctx, conflictTimeout)
	defer cancel()
	for {
		current, revision, err := c.refreshBucket(ctx, bucket)
		if err == nil {
			current.Settings, err = update(current.Settings)
		}
		if err = cmp.Or(err, checkSettings(current.Settings)); err != nil {
			return err
		}
		write := newBucketWrite(revision, encodeBucket(current))
		write.Change = c.describeChange(ctx, current, write.Change)
		if isReplaced, err := c.commitBucketWrite(ctx, write); err != nil || isReplaced {
			return err
		}
	}
}

// DeleteBucket implements Table.
func (c *Client) DeleteBucket(ctx context.Context, bucket Bucket) error {
	if err := c.deleteBucketRow(ctx, bucket); err != nil {
		return err
	}
	_, _, err := c.abortUploadPage(ctx, bucket, ListQuery{Limit: MaxPageSize}) // the collector aborts the rest
	return err
}

// deleteBucketRow fences the bucket's generation in each of its groups, so that no write can follow the check
// for objects. A write that meets a fence starts the next generation, which makes this attempt fail.
func (c *Client) deleteBucketRow(ctx context.Context, bucket Bucket) error {
	ctx, cancel := context.WithTimeout(ctx, conflictTimeout)
	defer cancel()
	for {
		current, revision, err := c.refreshBucket(ctx, bucket)
		if err != nil {
			return err
		}
		for _, runStep := range []func(context.Context, Bucket) error{c.checkBucketEmpty, c.fenceBucket, c.checkBucketEmpty} {
			if err := runStep(ctx, current); err != nil {
				return err
			}
		}
		deletion := newBucketWrite(revision, protocol.TableRow{Key: makeBucketKey(bucket.Name), IsDeleted: true})
		deletion.GarbageTag = fmt.Sprintf(deletedBucketFormat, current.ID, current.Name)
		if isDeleted, err := c.commitBucketWrite(ctx, deletion); err != nil || isDeleted {
			return err
		}
	}
}

// deletedBucketFormat is that of the protocol.TableWrite.GarbageTag of a bucket's deletion: its ID and its name.
const deletedBucketFormat = "%x %q"

// abortOrphanedUploads finishes a DeleteBucket. A restored backup can have both its
// garbageTag and the bucket.
func (c *Client) abortOrphanedUploads(ctx context.Context, garbageTag string) error {
	var bucket Bucket
	if _, err := fmt.Sscanf(garbageTag, deletedBucketFormat, &bucket.ID, &bucket.Name); err != nil {
		return fmt.Errorf("a row of the garbage queue has the tag %q: %w", garbageTag, err)
	}
	if _, _, err := c.refreshBucket(ctx, bucket); !errors.Is(err, ErrBucketNotFound) {
		return err
	}
	var err error
	for query, hasMore := (ListQuery{Limit: MaxPageSize}), true; hasMore && err == nil; {
		query, hasMore, err = c.abortUploadPage(ctx, bucket, query)
	}
	return err
}

func (c *Client) checkBucketEmpty(ctx context.Context, bucket Bucket) error {
	page, err := c.ListObjects(ctx, bucket, ListQuery{Limit: 1, IncludesTakenDown: true})
	if len(page.Items) > 0 {
		return ErrBucketNotEmpty
	}
	return err
}

// fenceBucket writes one fence for each home site. A range that splits later passes them on.
func (c *Client) fenceBucket(ctx context.Context, bucket Bucket) error {
	writes, ctx := errgroup.WithContext(ctx)
	for hash := range protocol.TableHash(len(c.groups)) { // adjacent hashes have different home sites
		fence := protocol.TableRow{Key: makeFenceKey(bucket, hash.GetHomeSite()), Tag: formatFenceTag(bucket)}
		writes.Go(func() error {
			return c.visitRanges(ctx, hash.GetHomeSite(), makeObjectKey(bucket.Name, ""), func(ctx context.Context, key []byte) (protocol.RangeBounds, error) {
				response, err := c.sendWrite(ctx, protocol.TableWrite{
					Key: key, Hash: hash, IsExclusive: true, Conditions: []protocol.TableCondition{newFenceCondition(bucket, hash)}, Rows: []protocol.TableRow{fence},
				}, nil)
				return response.Bounds, err
			})
		})
	}
	return writes.Wait()
}

func newFenceCondition(bucket Bucket, hash protocol.TableHash) protocol.TableCondition {
	return protocol.TableCondition{Kind: protocol.TagIsBelow, Key: makeFenceKey(bucket, hash.GetHomeSite()), Tag: formatFenceTag(bucket)}
}

// advanceGeneration returns the bucket with a generation above that of fenced.
func (c *Client) advanceGeneration(ctx context.Context, fenced Bucket) (Bucket, error) {
	for {
		current, revision, err := c.refreshBucket(ctx, fenced)
		if err != nil || current.Generation > fenced.Generation {
			return current, err
		}
		current.Generation++
		if isReplaced, err := c.replaceBucketRow(ctx, revision, encodeBucket(current)); err != nil || isReplaced {
			return current, err
		}
	}
}
