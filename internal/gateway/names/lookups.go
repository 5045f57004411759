package names

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// A lookup with a cached bucket reads only the name's own range. Three rules keep its answer right.
//
//   - A change of the settings is acknowledged only after every earlier lease has ended, and a lease has to outlast the lookup.
//   - The row of a name has the ID of its bucket, which exists as long as that row does.
//   - The range has the bucket's fence before the bucket is deleted. A lookup that finds no row reads that.

// maxLookupAttempts bounds the reads of a name whose bucket keeps changing.
const maxLookupAttempts = 3

// errBucketReplaced keeps a caller that was authorized for one bucket from the names of its successor.
var errBucketReplaced = errcode.Errorf(errcode.Unavailable, "the bucket was changed, or deleted and created again, during the request")

var errBucketInOtherRange = errors.New("the range of the name does not have the buckets")

// lookupResult has a row of version zero if the name is absent or was not requested.
type lookupResult struct {
	bucket    Bucket
	row       protocol.TableRow
	object    Object
	bucketID  uint64
	deletedID string
}

// GetObject implements Table.
func (c *Client) GetObject(ctx context.Context, bucketName, name string) (Bucket, Object, error) {
	key := makeObjectKey(bucketName, name)
	result, err := c.lookUpName(ctx, bucketName, key, [][]byte{key})
	switch {
	case err != nil:
		return Bucket{}, Object{}, err
	case result.row.Version == 0, result.bucketID != result.bucket.ID: // a loss in one range can leave an earlier bucket's rows
		return result.bucket, Object{Version: result.row.Version}, ErrObjectNotFound
	}
	object, row := result.object, result.row
	if object.Name, object.Version = name, row.Version; len(object.IDs) == 0 {
		row.Key = key // a stored row lacks it
		object.EmptyID = protocol.NewEmptyObjectID(row)
		if result.deletedID == object.EmptyID.FormatUnsigned() {
			object.DeletedID = object.EmptyID
		}
	} else if index := slices.Index(row.ObjectIDs, result.deletedID); index >= 0 {
		object.DeletedID = object.IDs[index]
	}
	return result.bucket, object, nil
}

// GetBucketOfName implements Table.
func (c *Client) GetBucketOfName(ctx context.Context, bucketName, name string) (Bucket, error) {
	result, err := c.lookUpName(ctx, bucketName, makeObjectKey(bucketName, name), nil)
	return result.bucket, err
}

// lookUpName reads objectKeys, which is ownerKey or nothing, and the bucket as it was at that moment.
func (c *Client) lookUpName(ctx context.Context, bucketName string, ownerKey []byte, objectKeys [][]byte) (none lookupResult, err error) {
	admitted, err := c.admitLookup(ctx, ownerKey)
	if err != nil {
		return none, err
	}
	defer admitted.Release(1)
	home, cache := protocol.HashTableKey(ownerKey).GetHomeSite(), c.getBucketCache()
	var entry *bucketEntry
	if cache != nil {
		entry = cache.findEntry(bucketName)
	}
	if entry == nil {
		if len(objectKeys) == 0 || c.groups[c.site].FindGroup(nil).Bounds.ContainsKey(ownerKey) {
			if result, _, err := c.readWithBucket(ctx, bucketName, objectKeys); !errors.Is(err, errBucketInOtherRange) {
				return result, err
			}
		}
		if _, entry, err = c.readWithBucket(ctx, bucketName, nil); err != nil {
			return none, err
		}
	}
	for range maxLookupAttempts {
		var response protocol.TableReadResponse
		if fenceKey := makeFenceKey(entry.bucket, home); len(objectKeys) == 0 {
			response, err = c.readRange(ctx, ownerKey, protocol.TableRead{Keys: [][]byte{fenceKey}})
		} else {
			response, err = c.readObjectOrFence(ctx, protocol.ObjectLookup{Key: ownerKey, FenceKey: fenceKey})
		}
		if err != nil {
			return none, err
		}
		result, err := decodeLookup(entry.bucket, response, len(objectKeys))
		isCurrent := result.bucketID == entry.bucket.ID
		if result.row.Version == 0 {
			isCurrent = response.Rows[len(objectKeys)].Tag < formatFenceTag(entry.bucket)
		}
		if err != nil || isCurrent && cache != nil && cache.hasLease(entry) {
			return result, err
		}
		previous := entry
		if _, entry, err = c.readWithBucket(ctx, bucketName, nil); err != nil {
			return none, err
		} else if entry.revision == previous.revision { // it is the same before and after the read
			return result, nil
		}
	}
	return none, errBucketReplaced
}

// getBucketCache returns nil while a gateway of cluster version 5 may change settings without waiting for the leases.
func (c *Client) getBucketCache() *bucketCache {
	if c.getClusterVersion() < cluster.Version6 {
		return nil
	}
	return c.buckets
}

// readWithBucket reads objectKeys and the bucket from one snapshot of the bucket's range, and updates the cache.
func (c *Client) readWithBucket(ctx context.Context, bucketName string, objectKeys [][]byte) (none lookupResult, _ *bucketEntry, _ error) {
	key, cache, entry := makeBucketKey(bucketName), c.getBucketCache(), &bucketEntry{}
	if cache != nil {
		entry.sentAt = cache.clock.Now()
	}
	keys := append(slices.Clip(objectKeys), key)
	response, err := c.readRange(ctx, keys[0], protocol.TableRead{Keys: keys})
	if err != nil {
		return none, nil, err
	} else if !response.Bounds.IsFirst() {
		return none, nil, errBucketInOtherRange
	}
	row := response.Rows[len(objectKeys)]
	bucket, bucketErr := decodeBucket(bucketName, row, response.LossVersion)
	if entry.bucket, entry.revision = bucket, row.Tag; bucketErr != nil {
		entry = nil
	}
	if cache != nil {
		cache.storeEntry(bucketName, entry)
	}
	result, err := decodeLookup(bucket, response, len(objectKeys))
	return result, entry, cmp.Or(bucketErr, err)
}

func decodeLookup(bucket Bucket, response protocol.TableReadResponse, objectKeyCount int) (result lookupResult, err error) {
	if result.bucket = bucket; objectKeyCount > 0 && response.Rows[0].Version != 0 {
		result.row, result.deletedID = response.Rows[0], response.DeletedID
		result.object, result.bucketID, err = decodeObject("", result.row)
	}
	return result, err
}
