package named_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/named"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestResolverDiscardsExactlyTheObjectsOfWritesWithoutEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := tabletest.StartPair(t, rpctest.NewMemoryCluster(t), protocol.AllHashRanges, 1)
		client := tabletest.NewClients(pair)[cluster.SiteA]
		bucket, err := client.CreateBucket(t.Context(), names.Bucket{Name: "bucket"})
		require.NoError(t, err)
		const writeCount = 40
		for index := range writeCount { // the client learns the bases of both groups
			require.NoError(t, client.DeleteObject(t.Context(), bucket, fmt.Sprint(index), names.Condition{}))
		}
		var discardedSequences sync.Map
		resolver := named.NewResolver(client, func(_ context.Context, id objectid.ID) { discardedSequences.Store(id.Needle.Sequence, true) }, slog.New(slog.DiscardHandler))
		go resolver.Run(t.Context())

		// The writes whose home is site a commit there, and the others reach no leader.
		pair.StopSite(cluster.SiteB)
		var writes sync.WaitGroup
		for index := range cluster.Sequence(writeCount) {
			writes.Go(func() {
				id := objectid.ID{Needle: cluster.NeedleKey{Volume: 1, Sequence: index}, Size: 1, MediaCode: 1}
				err := client.PutObject(t.Context(), bucket, names.Object{Name: fmt.Sprint(int(index)), IDs: []objectid.ID{id}}, names.Condition{})
				if pending, isPending := errors.AsType[*names.PendingWriteError](err); isPending {
					resolver.AddBinding(id, pending)
				}
			})
		}
		writes.Wait()
		pair.StartSite(cluster.SiteB)
		time.Sleep(time.Minute)

		boundCount := 0
		for index := range cluster.Sequence(writeCount) {
			_, _, err := client.GetObject(t.Context(), bucket.Name, fmt.Sprint(int(index)))
			if _, isDiscarded := discardedSequences.Load(index); isDiscarded {
				require.ErrorIs(t, err, names.ErrObjectNotFound)
			} else {
				require.NoError(t, err)
				boundCount++
			}
		}
		require.NotContains(t, []int{0, writeCount}, boundCount)
	})
}
