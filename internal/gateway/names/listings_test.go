package names_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/gateway/names"
)

func TestListingsHoldNoAttributesOrSettings(t *testing.T) {
	runWithTable(t, func(t *testing.T, f fixture) {
		client, object := f.clients[0], newObject("photo", 1)
		object.Attributes = make([]byte, 2000)
		require.NoError(t, client.PutObject(t.Context(), f.bucket, object, names.Condition{}))
		page, err := client.ListObjects(t.Context(), f.bucket, names.ListQuery{Limit: 10})
		require.NoError(t, err)
		require.Equal(t, object.Size, page.Items[0].Size)
		require.Empty(t, page.Items[0].Attributes)

		for index := range 3 {
			_, err := client.CreateBucket(t.Context(), names.Bucket{Name: fmt.Sprint("videos-", index), Tenant: "other", Settings: make([]byte, 2000)})
			require.NoError(t, err)
		}
		buckets, err := client.ListBuckets(t.Context(), names.BucketQuery{Tenant: "other", Limit: 2})
		require.NoError(t, err)
		require.Len(t, buckets, 2)
		for index, bucket := range buckets {
			require.Equal(t, fmt.Sprint("videos-", index), bucket.Name)
			require.Empty(t, bucket.Settings)
		}
	})
}
