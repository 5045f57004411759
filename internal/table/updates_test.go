package table_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
)

// putInSiteA binds a new name, whose home is site A, to ids, and returns its row.
func (f *fixture) putInSiteA(ids ...objectid.ID) names.Object {
	for index := 0; ; index++ {
		if name := fmt.Sprint(ids, index); protocol.HashTableKey([]byte("obucket\x00"+name)).GetHomeSite() == cluster.SiteA {
			require.NoError(f.t, f.clients[0].PutObject(f.t.Context(), f.bucket, names.Object{Name: name, ETag: "etag", IDs: ids}, names.Condition{}))
			return f.getObject(name)
		}
	}
}

func (f *fixture) getObject(name string) names.Object {
	_, object, err := f.clients[1].GetObject(f.t.Context(), f.bucket.Name, name)
	require.NoError(f.t, err)
	return object
}

func TestUpdateNeedsTheRowsVersionAndQueuesNothing(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.restartWithGarbageDelay(0)
		for _, ids := range [][]objectid.ID{nil, {newPartID(1)}, {newPartID(2), newPartID(3)}} {
			object, rowCount := f.putInSiteA(ids...), f.getStatus(cluster.SiteA).Directory.Table.RowCount
			object.Properties = names.Properties{ACL: names.PublicACL, StorageClass: "STANDARD_IA", Tags: []names.Tag{{Key: "kind", Value: "story"}}}
			require.NoError(t, f.clients[0].UpdateObject(t.Context(), f.bucket, object))
			require.ErrorIs(t, f.clients[0].UpdateObject(t.Context(), f.bucket, object), names.ErrPreconditionFailed)
			require.Equal(t, rowCount, f.getStatus(cluster.SiteA).Directory.Table.RowCount, "the update has added a row of garbage")
			updated := f.getObject(object.Name)
			require.Equal(t, object.Properties, updated.Properties)
			require.Equal(t, ids, updated.IDs)

			require.NoError(t, f.clients[0].DeleteObject(t.Context(), f.bucket, object.Name, names.Condition{}))
			require.ErrorIs(t, f.clients[0].UpdateObject(t.Context(), f.bucket, updated), names.ErrObjectNotFound)
			time.Sleep(5 * time.Second)
			require.Equal(t, ids, f.collectGarbage(nil))
		}
	})
}

func TestFullGroupTakesOnlyUpdatesThatDoNotGrow(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		object := f.putInSiteA(newPartID(1))
		object.ACL = names.PublicACL
		require.NoError(t, f.clients[0].UpdateObject(t.Context(), f.bucket, object))
		f.Config.MaxSize = 1
		f.restartWithGarbageDelay(0)
		time.Sleep(time.Second)
		object = f.getObject(object.Name)
		object.ACL, object.Tags = names.PrivateACL, []names.Tag{{Key: "new"}}
		require.ErrorIs(t, f.clients[0].UpdateObject(t.Context(), f.bucket, object), names.ErrTableFull)
		object.Tags = nil
		require.NoError(t, f.clients[0].UpdateObject(t.Context(), f.bucket, object))
	})
}

// A merge of two groups that are both behind keeps the abandoned write's garbage, and the newer row of the update.
func TestGarbageOfAnAbandonedWriteOmitsTheIDThatAnUpdateKeeps(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		base := f.restartWithGarbageDelay(time.Minute)
		deleted, overwritten := f.putInSiteA(newPartID(1)), f.putInSiteA(newPartID(2))
		require.NoError(t, f.clients[0].DeleteObject(t.Context(), f.bucket, deleted.Name, names.Condition{}))
		require.NoError(t, f.clients[0].PutObject(t.Context(), f.bucket, names.Object{Name: overwritten.Name, IDs: []objectid.ID{newPartID(3)}}, names.Condition{}))
		for _, object := range []names.Object{deleted, overwritten} {
			f.writeInSiteA(base, newBinding("obucket\x00"+object.Name, object.IDs...))
		}
		time.Sleep(2 * time.Minute)
		require.Equal(t, []objectid.ID{newPartID(3)}, f.collectGarbage(nil))
	})
}

func TestFullGroupTakesDeletesOfUncopiedKeys(t *testing.T) {
	runWithKeyHistory(t, func(t *testing.T, f *fixture) {
		client, ctx := f.clients[0], t.Context()
		require.NoError(t, client.UpdateBucketSource(ctx, f.bucket, func(*names.Source) (*names.Source, error) { return &names.Source{ID: 1}, nil }))
		bucket, err := client.GetBucket(ctx, f.bucket.Name)
		require.NoError(t, err)
		f.Config.MaxSize = 1
		f.restartWithGarbageDelay(0)
		time.Sleep(time.Second)
		for index := range 8 {
			deleted, erased := fmt.Sprint("deleted-", index), fmt.Sprint("erased-", index)
			require.ErrorIs(t, client.PutObject(ctx, bucket, names.Object{Name: deleted}, names.Condition{}), names.ErrTableFull)
			require.NoError(t, client.DeleteObject(ctx, bucket, deleted, names.Condition{}))
			require.NoError(t, client.WriteMarkers(ctx, bucket, []string{erased, erased + "/2"}))
			for _, name := range []string{deleted, erased} {
				state, err := client.GetKeyState(ctx, bucket, name)
				require.NoError(t, err)
				require.Equal(t, names.MarkedDeleted, state)
			}
		}
	})
}
