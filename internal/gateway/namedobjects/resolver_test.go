package namedobjects_test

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
	"github.com/mipic/haystore/internal/gateway/namedobjects"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// stageFailedWrites passes writes of unknown outcome to a resolver, whose machine may lose power afterwards.
// It requires that exactly the objects without a name are discarded.
func stageFailedWrites(t *testing.T, hasCrash bool) {
	pair := tabletest.StartPair(t, rpctest.NewMemoryCluster(t), 1)
	client := tabletest.NewClients(pair)[cluster.SiteA]
	bucket, err := client.CreateBucket(t.Context(), names.Bucket{Name: "bucket"})
	require.NoError(t, err)
	const writeCount = 40
	for index := range writeCount { // the client learns the bases of both groups
		require.NoError(t, client.DeleteObject(t.Context(), bucket, fmt.Sprint(index), names.Condition{}))
	}
	var discardedSequences sync.Map
	startResolver := func(ctx context.Context, disk vfs.FS) *namedobjects.Resolver {
		resolver := namedobjects.NewResolver(client, func(_ context.Context, id objectid.ID) { discardedSequences.Store(id.Needle.Sequence, true) }, slog.New(slog.DiscardHandler))
		resolver.LoadQueue(disk, "/", "cluster")
		go resolver.Run(ctx)
		return resolver
	}
	firstProcess, stopFirstProcess := context.WithCancel(t.Context())
	defer stopFirstProcess()
	disk := vfs.NewMemory()
	resolver := startResolver(firstProcess, disk)
	restartResolver := func() {
		survivor := disk.CloneAfterPowerLoss(0, 0)
		stopFirstProcess()
		startResolver(t.Context(), survivor)
	}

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
	if time.Sleep(10 * time.Second); hasCrash {
		restartResolver()
	}
	pair.StartSite(cluster.SiteB)
	time.Sleep(time.Minute)

	var unbound, discarded []cluster.Sequence
	for index := range cluster.Sequence(writeCount) {
		if _, _, err := client.GetObject(t.Context(), bucket.Name, fmt.Sprint(int(index))); err != nil {
			require.ErrorIs(t, err, names.ErrObjectNotFound)
			unbound = append(unbound, index)
		}
		if _, isDiscarded := discardedSequences.Load(index); isDiscarded {
			discarded = append(discarded, index)
		}
	}
	require.NotContains(t, []int{0, writeCount}, len(unbound))
	require.Equal(t, unbound, discarded)
}

func TestResolverDiscardsExactlyTheObjectsOfWritesWithoutEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { stageFailedWrites(t, false) })
}

func TestUnboundObjectIsDiscardedAfterARestartOfItsGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { stageFailedWrites(t, true) })
}
