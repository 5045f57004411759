package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestRestoreKeepsTheWritesOfNamesSinceTheBackup(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, ctx := startDirectoryPair(t), t.Context()
		client := tabletest.NewClients(p.Pair)[cluster.SiteA]
		bucket, err := client.CreateBucket(ctx, names.Bucket{Name: "photos"})
		require.NoError(t, err)
		require.NoError(t, client.PutObject(ctx, bucket, names.Object{Name: "deleted"}, names.Condition{}))
		file := p.saveBackup()
		require.NoError(t, client.PutObject(ctx, bucket, names.Object{Name: "created"}, names.Condition{}))
		require.NoError(t, client.DeleteObject(ctx, bucket, "deleted", names.Condition{}))

		client, _ = p.restoreAndAcceptLoss(RestoreOptions{File: bytes.NewReader(file)})
		page, err := client.ListObjects(ctx, bucket, names.ListQuery{Limit: names.MaxPageSize})
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "restore-loses-later-names", func(t require.TestingT) {
			require.Len(t, page.Items, 1)
			require.Equal(t, "created", page.Items[0].Name)
		})
	})
}
