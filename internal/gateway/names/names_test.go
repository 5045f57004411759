package names_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// splitNames start the ranges of a fixture, within its bucket. They divide the tests' names and common prefixes.
var splitNames = []string{"1", "5", "a/", "a/b", "b", "name", "o"}

// fixture is a table of several ranges with one bucket.
type fixture struct {
	pair    *tabletest.Pair
	clients [2]*names.Client
	bucket  names.Bucket
}

// runWithTable uses virtual time, so no timeout depends on the machine's load. The clients know of no split yet.
func runWithTable(t *testing.T, run func(*testing.T, fixture)) { runWithRanges(t, 0, splitNames, run) }

func runWithRanges(t *testing.T, serverCount int, firstNames []string, run func(*testing.T, fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture{pair: tabletest.StartPair(t, rpctest.NewMemoryCluster(t), 1)}
		f.clients = tabletest.NewClients(f.pair)
		var err error
		f.bucket, err = f.clients[0].CreateBucket(t.Context(), names.Bucket{Name: "photos", Tenant: "default"})
		require.NoError(t, err)
		for _, name := range firstNames {
			f.pair.SplitRange(f.bucket.Name, name)
		}
		if f.pair.AddServers(serverCount); serverCount > 0 {
			f.pair.AwaitRanges()
		}
		run(t, f)
	})
}

func (f fixture) listGarbage(t *testing.T) (ids []string) {
	ranges, err := f.pair.ListRanges(cluster.SiteA)
	require.NoError(t, err)
	for _, listed := range ranges {
		read := protocol.TableRead{Key: listed.Bounds.FirstKey, Scan: &protocol.TableScan{Prefix: []byte{protocol.GarbageKeyPrefix}, Limit: 1000}}
		response, err := tabletest.CallRange(f.pair, cluster.SiteA, read.Key, protocol.ReadTable, read)
		require.NoError(t, err)
		for _, row := range response.Rows {
			ids = append(ids, row.ObjectIDs...)
		}
	}
	return ids
}

func newID(sequence int) objectid.ID {
	return objectid.ID{Needle: cluster.NeedleKey{Volume: 1 << 40, Sequence: cluster.Sequence(sequence)}, Size: 10, MediaCode: 1}
}

func newObject(name string, sequence int) names.Object {
	return names.Object{
		Name: name, IDs: []objectid.ID{newID(sequence)}, Size: 10, ETag: fmt.Sprint(sequence), Attributes: []byte("headers"), ModifiedAt: time.UnixMilli(1234),
	}
}

func TestWritesAreVisibleInBothSitesAndQueueTheReplacedIDs(t *testing.T) {
	runWithTable(t, func(t *testing.T, f fixture) {
		var replacedIDs []string
		for index := range 16 {
			name, writer, reader := fmt.Sprint("name-", index), f.clients[index%2], f.clients[1-index%2]
			for _, object := range []names.Object{newObject(name, 2*index), newObject(name, 2*index+1)} {
				require.NoError(t, writer.PutObject(t.Context(), f.bucket, object, names.Condition{}))
				bucket, actual, err := reader.GetObject(t.Context(), f.bucket.Name, name)
				require.NoError(t, err)
				require.Equal(t, f.bucket, bucket)
				require.NotZero(t, actual.Version)
				object.Version = actual.Version
				require.Equal(t, object, actual)
				replacedIDs = append(replacedIDs, object.IDs[0].String())
			}
			require.NoError(t, writer.DeleteObject(t.Context(), f.bucket, name, names.Condition{}))
			_, _, err := reader.GetObject(t.Context(), f.bucket.Name, name)
			require.ErrorIs(t, err, names.ErrObjectNotFound)
			require.NoError(t, reader.DeleteObject(t.Context(), f.bucket, name, names.Condition{}))
		}
		assert.ElementsMatch(t, replacedIDs, f.listGarbage(t))
	})
}

func TestOneOfConcurrentConditionalWritesWins(t *testing.T) {
	runWithTable(t, func(t *testing.T, f fixture) {
		require.ErrorIs(t, f.clients[0].PutObject(t.Context(), f.bucket, newObject("lock", 0), names.Condition{IfETag: "0"}), names.ErrObjectNotFound)
		condition := names.Condition{IfAbsent: true}
		for round := range 3 {
			var winnerCount, winner atomic.Int64
			var writers sync.WaitGroup
			for sequence := 20 * round; sequence < 20*round+20; sequence++ {
				writers.Go(func() {
					if err := f.clients[sequence%2].PutObject(t.Context(), f.bucket, newObject("lock", sequence), condition); err != nil {
						assert.ErrorIs(t, err, names.ErrPreconditionFailed)
					} else {
						winnerCount.Add(1)
						winner.Store(int64(sequence))
					}
				})
			}
			writers.Wait()
			require.EqualValues(t, 1, winnerCount.Load())
			condition = names.Condition{IfETag: fmt.Sprint(winner.Load())}
		}
		require.ErrorIs(t, f.clients[0].DeleteObject(t.Context(), f.bucket, "lock", names.Condition{IfETag: "other"}), names.ErrPreconditionFailed)
		require.NoError(t, f.clients[0].DeleteObject(t.Context(), f.bucket, "lock", condition))
	})
}

func TestConditionOnAnIDDetectsAnOverwriteWithTheSameETag(t *testing.T) {
	runWithTable(t, func(t *testing.T, f fixture) {
		client, object := f.clients[0], newObject("name", 1)
		require.NoError(t, client.PutObject(t.Context(), f.bucket, object, names.Condition{}))
		object.IDs[0] = newID(2)
		require.NoError(t, client.PutObject(t.Context(), f.bucket, object, names.Condition{}))
		require.ErrorIs(t, client.DeleteObject(t.Context(), f.bucket, "name", names.Condition{IfID: newID(1)}), names.ErrPreconditionFailed)
		require.NoError(t, client.DeleteObject(t.Context(), f.bucket, "name", names.Condition{IfID: newID(2)}))
	})
}

func TestListingsMatchASortedModel(t *testing.T) {
	runWithTable(t, func(t *testing.T, f fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		drawText := func(length int) string {
			var text strings.Builder
			for range length {
				text.WriteByte("\x01/ab\xff"[random.IntN(5)])
			}
			return text.String()
		}
		stored := map[string]bool{}
		for sequence := range 300 {
			name := drawText(1 + random.IntN(5))
			stored[name] = true
			require.NoError(t, f.clients[0].PutObject(t.Context(), f.bucket, newObject(name, sequence), names.Condition{}))
		}
		for range 100 {
			query := names.ListQuery{Prefix: drawText(random.IntN(2)), Delimiter: drawText(random.IntN(3)), After: drawText(random.IntN(4)), Limit: 1 + random.IntN(80)}
			expected := map[string]bool{}
			for name := range stored {
				rest, hasPrefix := strings.CutPrefix(name, query.Prefix)
				if head, _, hasDelimiter := strings.Cut(rest, query.Delimiter); hasDelimiter && query.Delimiter != "" {
					name = query.Prefix + head + query.Delimiter
				}
				if hasPrefix && name > query.After {
					expected[name] = true
				}
			}
			var actual []string
			for next, isTruncated := query, true; isTruncated; {
				page, err := f.clients[1].ListObjects(t.Context(), f.bucket, next)
				require.NoError(t, err)
				entries := page.CommonPrefixes
				for _, object := range page.Items {
					entries = append(entries, object.Name)
				}
				slices.Sort(entries)
				actual, next.After, isTruncated = append(actual, entries...), page.NextAfter, page.IsTruncated
				require.Equal(t, len(actual) < len(expected), isTruncated, "%+q", []string{query.Prefix, query.Delimiter, query.After})
				require.True(t, len(entries) == query.Limit || !isTruncated)
			}
			require.Equal(t, slices.Sorted(maps.Keys(expected)), actual)
		}
	})
}

func TestCompletionBindsTheListedPartsAndQueuesTheOthers(t *testing.T) {
	runWithTable(t, func(t *testing.T, f fixture) {
		ctx, client, other := t.Context(), f.clients[0], f.clients[1]
		upload, err := client.CreateUpload(ctx, f.bucket, "clip", []byte("headers"), names.Properties{})
		require.NoError(t, err)
		putPart := func(number, sequence int) error {
			return client.PutPart(ctx, f.bucket, "clip", upload.ID, names.Part{Number: number, ID: newID(sequence), ETag: fmt.Sprint(sequence)})
		}
		require.NoError(t, errors.Join(putPart(names.MaxPartNumber, 3), putPart(1, 1), putPart(256, 2)))
		staleParts, isTruncated, err := other.ListParts(ctx, f.bucket, "clip", upload.ID, 0, 2)
		require.NoError(t, err)
		require.True(t, isTruncated)
		require.NoError(t, putPart(256, 4))
		require.ErrorIs(t, other.CompleteUpload(ctx, f.bucket, upload.ID, names.Object{Name: "clip"}, staleParts, names.Condition{}), names.ErrPartMismatch)
		_, _, err = other.ListParts(ctx, f.bucket, "other-name", upload.ID, 0, 2)
		require.ErrorIs(t, err, names.ErrUploadNotFound)

		parts, _, err := other.ListParts(ctx, f.bucket, "clip", upload.ID, 0, 2)
		require.NoError(t, err)
		require.Equal(t, "4", parts[1].ETag)
		require.ErrorIs(t, other.CompleteUpload(ctx, f.bucket, upload.ID, names.Object{Name: "clip"}, parts, names.Condition{IfPresent: true}), names.ErrObjectNotFound)
		require.NoError(t, other.CompleteUpload(ctx, f.bucket, upload.ID, names.Object{Name: "clip"}, parts, names.Condition{IfAbsent: true}))
		_, object, err := client.GetObject(ctx, f.bucket.Name, "clip")
		require.NoError(t, err)
		assert.Equal(t, []objectid.ID{newID(1), newID(4)}, object.IDs)
		assert.EqualValues(t, 20, object.Size)
		assert.ElementsMatch(t, []string{newID(2).String(), newID(3).String()}, f.listGarbage(t))
		require.ErrorIs(t, putPart(2, 5), names.ErrUploadNotFound)
		require.ErrorIs(t, client.AbortUpload(ctx, f.bucket, "clip", upload.ID), names.ErrUploadNotFound)
	})
}

func TestUploadsAreListedInOrderAndAbortedWithTheirBucket(t *testing.T) {
	runWithTable(t, func(t *testing.T, f fixture) {
		ctx, client := t.Context(), f.clients[0]
		var expected, actual []names.Upload
		var partIDs []string
		for sequence, name := range []string{"a", "a", "a/b", "b"} {
			time.Sleep(time.Millisecond)
			upload, err := client.CreateUpload(ctx, f.bucket, name, nil, names.Properties{})
			require.NoError(t, err)
			require.NoError(t, client.PutPart(ctx, f.bucket, name, upload.ID, names.Part{Number: 1, ID: newID(sequence)}))
			expected, partIDs = append(expected, upload), append(partIDs, newID(sequence).String())
		}
		// Every upload ID contains the delimiter.
		for page := (names.Page[names.Upload]{IsTruncated: true}); page.IsTruncated; actual = append(actual, page.Items...) {
			var err error
			page, err = client.ListUploads(ctx, f.bucket, names.ListQuery{Delimiter: "0", After: page.NextAfter, AfterUploadID: page.NextAfterUploadID, Limit: 1})
			require.NoError(t, err)
		}
		assert.Equal(t, expected, actual)
		require.NoError(t, client.DeleteBucket(ctx, f.bucket))
		assert.ElementsMatch(t, partIDs, f.listGarbage(t))
	})
}

func TestDeleteBucketAndConcurrentPutNeverBothSucceed(t *testing.T) {
	runWithTable(t, func(t *testing.T, f fixture) {
		for round := range 60 {
			bucket, err := f.clients[0].CreateBucket(t.Context(), names.Bucket{Name: fmt.Sprint("bucket-", round)})
			require.NoError(t, err)
			deleteResult := make(chan error)
			go func() { deleteResult <- f.clients[0].DeleteBucket(t.Context(), bucket) }()
			for range round % 12 { // varies the step of the delete that the write meets
				_, _ = f.clients[1].GetBucket(t.Context(), bucket.Name)
			}
			if err := f.clients[1].PutObject(t.Context(), bucket, newObject("name", round), names.Condition{}); err == nil {
				require.ErrorIs(t, <-deleteResult, names.ErrBucketNotEmpty)
			} else {
				require.ErrorIs(t, err, names.ErrBucketNotFound)
				require.NoError(t, <-deleteResult)
			}
		}
	})
}

func TestDeletedBucketGivesNoAccessToItsSuccessor(t *testing.T) {
	runWithTable(t, func(t *testing.T, f fixture) {
		ctx, client := t.Context(), f.clients[1]
		existing, err := client.CreateBucket(ctx, names.Bucket{Name: f.bucket.Name, Tenant: "other"})
		require.ErrorIs(t, err, names.ErrBucketExists)
		require.Equal(t, f.bucket, existing)
		require.NoError(t, client.DeleteBucket(ctx, f.bucket))
		successor, err := client.CreateBucket(ctx, names.Bucket{Name: f.bucket.Name, Tenant: "other"})
		require.NoError(t, err)
		require.NoError(t, client.PutObject(ctx, successor, newObject("name", 1), names.Condition{}))
		appendSetting := func(settings []byte) ([]byte, error) { return append(settings, 'x'), nil }

		require.ErrorIs(t, client.DeleteObject(ctx, f.bucket, "name", names.Condition{}), names.ErrBucketNotFound)
		require.ErrorIs(t, client.UpdateBucketSettings(ctx, f.bucket, appendSetting), names.ErrBucketNotFound)
		_, err = client.ListObjects(ctx, f.bucket, names.ListQuery{Limit: 1})
		require.Error(t, err)

		var updates sync.WaitGroup
		for range 4 {
			updates.Go(func() { assert.NoError(t, client.UpdateBucketSettings(ctx, successor, appendSetting)) })
		}
		updates.Wait()
		updated, err := f.clients[0].GetBucket(ctx, successor.Name)
		require.NoError(t, err)
		assert.Equal(t, []byte("xxxx"), updated.Settings)
		buckets, err := f.clients[0].ListBuckets(ctx, names.BucketQuery{Tenant: "other", Limit: 2})
		require.NoError(t, err)
		successor.Settings = nil
		assert.Equal(t, []names.Bucket{successor}, buckets)
	})
}

func TestInvalidNamesAreRefusedWithoutACall(t *testing.T) {
	client := names.NewClient(names.Options{Directory: &rpc.DirectoryClient{}, PeerDirectory: &rpc.DirectoryClient{}})
	for _, name := range []string{"", "a\x00b", strings.Repeat("a", names.MaxNameBytes+1)} {
		require.ErrorIs(t, client.PutObject(t.Context(), names.Bucket{}, newObject(name, 1), names.Condition{}), names.ErrInvalidArgument)
	}
}
