package names_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
)

func getPairIndex(key string) int { return int(protocol.HashTableKey([]byte(key)).GetRange() / 2048) }

// listNames returns a name in the pair of the bucket, and one in the other pair.
func (f fixture) listNames() (listed [2]string) {
	for number := 0; listed[0] == "" || listed[1] == ""; number++ {
		listed[getPairIndex("b"+f.bucket.Name)^getPairIndex(fmt.Sprint("o", f.bucket.Name, "\x00", number))] = fmt.Sprint(number)
	}
	return listed
}

func TestLookupNeedsOnlyItsOwnRangeUntilTheLeaseEnds(t *testing.T) {
	runWithTable(t, func(t *testing.T, f fixture) {
		client, name := f.clients[0], f.listNames()[1]
		lookUpName := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			if _, err := client.GetBucketOfName(ctx, f.bucket.Name, name); err != nil {
				return err
			}
			_, _, err := client.GetObject(ctx, f.bucket.Name, name)
			return err
		}
		require.ErrorIs(t, lookUpName(), names.ErrObjectNotFound)
		startedAt := time.Now()
		f.pairs[getPairIndex("b"+f.bucket.Name)].StopSite(cluster.SiteA)
		f.pairs[0].SuspendedTime.Add(-int64(time.Since(startedAt)))
		require.ErrorIs(t, lookUpName(), names.ErrObjectNotFound)
		require.NoError(t, client.PutObject(t.Context(), f.bucket, newObject(name, 1), names.Condition{}))
		require.NoError(t, lookUpName())
		f.pairs[0].SuspendedTime.Add(int64(names.BucketLease))
		require.ErrorIs(t, lookUpName(), context.DeadlineExceeded)
	})
}

func TestNoLookupHasTheOldSettingsAfterTheirChange(t *testing.T) {
	runWithTable(t, func(t *testing.T, f fixture) {
		for _, name := range f.listNames() {
			require.NoError(t, f.clients[0].PutObject(t.Context(), f.bucket, newObject(name, 1), names.Condition{}))
			_, _, err := f.clients[1].GetObject(t.Context(), f.bucket.Name, name)
			require.NoError(t, err)
			require.NoError(t, f.clients[0].UpdateBucketSettings(t.Context(), f.bucket, func([]byte) ([]byte, error) { return []byte(name), nil }))
			bucket, _, err := f.clients[1].GetObject(t.Context(), f.bucket.Name, name)
			require.NoError(t, err)
			require.Equal(t, name, string(bucket.Settings))
		}
	})
}

// The read of the name is slow, since site a's group is down, and the settings change during it.
func TestLeaseHasToOutlastTheLookup(t *testing.T) {
	runWithTable(t, func(t *testing.T, f fixture) {
		client, name := f.clients[0], f.listNames()[1]
		f.pairs[1-getPairIndex("b"+f.bucket.Name)].StopSite(cluster.SiteA)
		_, err := client.GetBucketOfName(t.Context(), f.bucket.Name, name)
		require.NoError(t, err)
		time.Sleep(names.BucketLease * 6 / 10)
		go func() {
			_ = f.clients[1].UpdateBucketSettings(t.Context(), f.bucket, func([]byte) ([]byte, error) { return []byte("private"), nil }) // checked by the lookup
		}()
		bucket, _, err := client.GetObject(t.Context(), f.bucket.Name, name)
		require.ErrorIs(t, err, names.ErrObjectNotFound)
		require.Equal(t, "private", string(bucket.Settings))
	})
}

func TestCachedBucketIsNotUsedAfterItsDeletion(t *testing.T) {
	runWithTable(t, func(t *testing.T, f fixture) {
		writer := f.clients[0]
		for _, name := range f.listNames() {
			var readers []*names.Client
			for range 4 {
				readers = append(readers, tabletest.NewClients(f.pairs...)[1])
				_, _, err := readers[len(readers)-1].GetObject(t.Context(), f.bucket.Name, name)
				require.ErrorIs(t, err, names.ErrObjectNotFound)
			}
			startedAt := time.Now()
			require.NoError(t, writer.DeleteBucket(t.Context(), f.bucket))
			_, _, err := readers[0].GetObject(t.Context(), f.bucket.Name, name)
			require.ErrorIs(t, err, names.ErrBucketNotFound)

			f.bucket, err = writer.CreateBucket(t.Context(), names.Bucket{Name: f.bucket.Name, Tenant: name})
			require.NoError(t, err)
			for _, reader := range readers[:2] {
				bucket, err := reader.GetBucketOfName(t.Context(), f.bucket.Name, name)
				require.NoError(t, err)
				require.Equal(t, f.bucket.ID, bucket.ID)
			}
			bucket, _, err := readers[2].GetObject(t.Context(), f.bucket.Name, name)
			require.ErrorIs(t, err, names.ErrObjectNotFound)
			require.Equal(t, name, bucket.Tenant)

			require.NoError(t, writer.PutObject(t.Context(), f.bucket, newObject(name, 1), names.Condition{}))
			bucket, _, err = readers[3].GetObject(t.Context(), f.bucket.Name, name)
			require.NoError(t, err)
			require.Equal(t, name, bucket.Tenant)
			require.Less(t, time.Since(startedAt), names.BucketLease/2, "the leases must not have ended")
			require.NoError(t, writer.DeleteObject(t.Context(), f.bucket, name, names.Condition{}))
		}
	})
}
