package names_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/table/tabletest"
)

// listNames returns a name in the range of the bucket, and one in another range.
func (f fixture) listNames() [2]string { return [2]string{"0", "z"} }

// runWithSeparateRanges gives each of two ranges its own table servers.
func runWithSeparateRanges(t *testing.T, run func(*testing.T, fixture)) {
	runWithRanges(t, 10, []string{"m"}, func(t *testing.T, f fixture) {
		for _, client := range f.clients { // locates the ranges
			_, err := client.ListObjects(t.Context(), f.bucket, names.ListQuery{Limit: 1})
			require.NoError(t, err)
		}
		run(t, f)
	})
}

// stopRange stops site's group of name, and returns its servers.
func (f fixture) stopRange(site cluster.Site, name string) []*tabletest.Member {
	servers := f.pair.ListHolders(site, tabletest.MakeObjectKey(f.bucket.Name, name))
	for _, server := range servers {
		server.Stop()
	}
	return servers
}

func TestLookupNeedsOnlyItsOwnRangeUntilTheLeaseEnds(t *testing.T) {
	runWithSeparateRanges(t, func(t *testing.T, f fixture) {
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
		f.stopRange(cluster.SiteA, f.listNames()[0])
		f.pair.SuspendedTime.Add(-int64(time.Since(startedAt)))
		require.ErrorIs(t, lookUpName(), names.ErrObjectNotFound)
		require.NoError(t, client.PutObject(t.Context(), f.bucket, newObject(name, 1), names.Condition{}))
		require.NoError(t, lookUpName())
		f.pair.SuspendedTime.Add(int64(names.BucketLease))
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
	runWithSeparateRanges(t, func(t *testing.T, f fixture) {
		client, name := f.clients[0], f.listNames()[1]
		f.stopRange(cluster.SiteA, name)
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
				readers = append(readers, tabletest.NewClients(f.pair)[1])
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
