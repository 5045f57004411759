package table_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func (f *fixture) putWithIDs(name string, idCount int) error {
	object := names.Object{Name: name, ETag: name}
	for sequence := range idCount {
		object.IDs = append(object.IDs, newContentID(sequence, 1))
	}
	return f.clients[0].PutObject(f.t.Context(), f.bucket, object, names.Condition{})
}

func TestBatchOfLookupsDefersThoseThatWouldWait(t *testing.T) {
	runWithKeyHistory(t, func(t *testing.T, f *fixture) {
		for name, idCount := range map[string]int{"empty": 0, "plain": 1, "parts": 2, "upper": 1} {
			require.NoError(t, f.putWithIDs(name, idCount))
		}
		_, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.SplitTableRange, protocol.RangeKey{Key: tabletest.MakeObjectKey("bucket", "u")})
		require.NoError(t, err)
		time.Sleep(20 * time.Second) // trims the outboxes
		f.StopSite(cluster.SiteB)
		unconfirmedName := findHomeName("cut")
		require.Error(t, f.putWithIDs(unconfirmedName, 1))
		request := protocol.TableRead{Key: tabletest.MakeObjectKey("bucket", "plain")}
		for _, name := range []string{"plain", "absent", "empty", "parts", "upper", unconfirmedName} {
			request.Lookups = append(request.Lookups, protocol.ObjectLookup{Key: tabletest.MakeObjectKey("bucket", name), FenceKey: []byte("bbucket")})
		}
		response, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.ReadTable, request)
		require.NoError(t, err)
		require.Equal(t, []int{2, 3, 4, 5}, response.DeferredIndexes)
		require.Equal(t, "plain", response.Rows[0].Tag)
		require.Zero(t, response.Rows[1].Version)
		require.NotEmpty(t, response.FenceTags[1], "the tag of the bucket's row, which stands for a fence")
	})
}

func TestConcurrentLookupsGetTheirOwnRows(t *testing.T) {
	runWithKeyHistory(t, func(t *testing.T, f *fixture) {
		const nameCount = 3 * protocol.MaxObjectLookups
		for index := range nameCount {
			if index%4 < 3 {
				require.NoError(t, f.putWithIDs(fmt.Sprint(index), index%4))
			}
		}
		time.Sleep(20 * time.Second)
		for _, isDeleted := range []bool{false, true} {
			_, _, _ = f.clients[1].GetObject(t.Context(), "bucket", "caches the bucket")
			if isDeleted {
				for index := range nameCount {
					require.NoError(t, f.clients[0].DeleteObject(t.Context(), f.bucket, fmt.Sprint(index), names.Condition{}))
				}
				require.NoError(t, f.clients[0].DeleteBucket(t.Context(), f.bucket))
			}
			var callers sync.WaitGroup
			for index := range nameCount {
				callers.Go(func() {
					switch _, object, err := f.clients[1].GetObject(t.Context(), "bucket", fmt.Sprint(index)); {
					case isDeleted:
						assert.ErrorIs(t, err, names.ErrBucketNotFound)
					case index%4 == 3:
						assert.ErrorIs(t, err, names.ErrObjectNotFound)
					case assert.NoError(t, err):
						assert.Equal(t, fmt.Sprint(index), object.ETag)
						assert.Len(t, object.IDs, index%4)
					}
				})
			}
			callers.Wait()
		}
	})
}
