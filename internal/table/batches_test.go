package table_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// countWrites returns how many writes both groups commit during run.
func (f *fixture) countWrites(run func()) int {
	sumSequences := func() (sum uint64) {
		for site, directory := range f.directories {
			response, err := rpc.CallDirectory(f.t.Context(), directory, protocol.WriteTable, protocol.TableWrite{Hash: protocol.TableHash(site)})
			require.NoError(f.t, err)
			sum += response.Base.Sequence
		}
		return sum
	}
	before := sumSequences()
	run()
	return int(sumSequences() - before)
}

func (f *fixture) listQueuedIDs() (ids []string) {
	for site := range byte(2) {
		rows, hasMore, err := f.Members[cluster.SiteA][0].Table.ReadGarbage([]byte{protocol.GarbageKeyPrefix, site}, nil)
		for ; ; rows, hasMore, err = f.Members[cluster.SiteA][0].Table.ReadGarbage([]byte{protocol.GarbageKeyPrefix, site}, rows[len(rows)-1].GetNextStart()) {
			require.NoError(f.t, err)
			for _, row := range rows {
				ids = append(ids, row.ObjectIDs...)
			}
			if !hasMore {
				break
			}
		}
	}
	return ids
}

func TestDeleteObjectsIsOneWriteInEachHomeSite(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		client := f.clients[cluster.SiteA]
		var deletions []names.Deletion
		var expectedIDs []string
		for index := range 40 {
			object := names.Object{Name: fmt.Sprint(index), ETag: "current", IDs: []objectid.ID{newPartID(index)}}
			require.NoError(t, client.PutObject(t.Context(), f.bucket, object, names.Condition{}))
			deletions, expectedIDs = append(deletions, names.Deletion{Name: object.Name}), append(expectedIDs, object.IDs[0].String())
		}
		deletions[0].Condition.IfETag, deletions[1].Condition.IfETag = "other", "current"
		deletions = append(deletions, deletions[2], names.Deletion{Name: "absent"}, names.Deletion{Name: "missing", Condition: names.Condition{IfPresent: true}})
		expected := make([]error, len(deletions))
		expected[0], expected[len(expected)-1] = names.ErrPreconditionFailed, names.ErrObjectNotFound
		require.Equal(t, 2, f.countWrites(func() {
			refusals, err := client.DeleteObjects(t.Context(), f.bucket, deletions)
			require.NoError(t, err)
			require.Equal(t, expected, refusals)
		}))
		require.ElementsMatch(t, expectedIDs[1:], f.listQueuedIDs())

		refusals, err := client.DeleteObjects(t.Context(), f.bucket, []names.Deletion{deletions[0], {Name: "0"}})
		require.NoError(t, err)
		require.Equal(t, []error{names.ErrPreconditionFailed, nil}, refusals)
		require.NoError(t, client.DeleteBucket(t.Context(), f.bucket))
		_, err = client.DeleteObjects(t.Context(), f.bucket, deletions)
		require.ErrorIs(t, err, names.ErrBucketNotFound)
	})
}

func TestBatchOfLargeRowsTakesSeveralWrites(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		const nameCount, partCount = 6, 4100
		var deletions []names.Deletion
		for index := range nameCount {
			object := names.Object{Name: fmt.Sprint(index)}
			for part := range partCount {
				object.IDs = append(object.IDs, objectid.ID{Needle: cluster.NeedleKey{Volume: 1, Sequence: cluster.Sequence(index*partCount + part)}, MediaCode: 1})
			}
			require.NoError(t, f.clients[0].PutObject(t.Context(), f.bucket, object, names.Condition{}))
			deletions = append(deletions, names.Deletion{Name: object.Name})
		}
		require.GreaterOrEqual(t, f.countWrites(func() {
			_, err := f.clients[0].DeleteObjects(t.Context(), f.bucket, deletions)
			require.NoError(t, err)
		}), nameCount/2)
		require.Equal(t, nameCount*partCount, len(f.listQueuedIDs()))
	})
}

func TestDeleteBucketAbortsOnePageOfUploadsAndQueuesTheRest(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		const surplusCount = 20
		f.restartWithGarbageDelay(time.Minute)
		client := f.clients[cluster.SiteA]
		bucket, err := client.CreateBucket(t.Context(), names.Bucket{Name: findLocalName("b")})
		require.NoError(t, err)
		var creations sync.WaitGroup
		for index := range names.MaxPageSize + surplusCount {
			creations.Go(func() {
				_, err := client.CreateUpload(t.Context(), bucket, fmt.Sprint(index/2), nil, names.Properties{})
				assert.NoError(t, err)
			})
		}
		creations.Wait()
		countUploads := func() int {
			page, err := client.ListUploads(t.Context(), bucket, names.ListQuery{Limit: names.MaxPageSize})
			require.NoError(t, err)
			return len(page.Items)
		}
		require.Equal(t, 5, f.countWrites(func() { require.NoError(t, client.DeleteBucket(t.Context(), bucket)) }), "2 fences, the bucket's row and 2 batches")
		require.Equal(t, surplusCount, countUploads())
		time.Sleep(time.Minute + 5*time.Second)
		f.collectGarbage(nil)
		require.Zero(t, countUploads())
	})
}
