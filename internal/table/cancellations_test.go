package table_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// storedObject is what a gateway has appended for a name whose home is site a.
type storedObject struct {
	id      objectid.ID
	target  names.Target
	binding names.Binding
}

// findHomeName returns a name of the fixture's bucket with prefix, whose home is site a.
func findHomeName(prefix string) string {
	return prefix + findLocalName(string(tabletest.MakeObjectKey("bucket", prefix)))
}

// storeObject uses a client that has not called the table before.
func (f *fixture) storeObject(sequence int, target names.Target) storedObject {
	if target.BucketName = f.bucket.Name; target.Name == "" {
		target.Name = findHomeName(fmt.Sprint("key-", sequence, "-"))
	}
	var binding names.Binding
	waittest.WaitUntil(f.t, "the home group is verified at cluster version 6", func() bool {
		binding = tabletest.NewClients(f.Pair)[cluster.SiteB].PrepareBinding(f.t.Context(), target)
		return binding != nil
	})
	return storedObject{newContentID(sequence, uint32(sequence)), target, binding}
}

func (f *fixture) bindObject(stored storedObject) error {
	ctx := names.WithTokenName(f.t.Context(), "test")
	if target := stored.target; target.UploadID != "" {
		return f.clients[0].PutPart(ctx, f.bucket, target.Name, target.UploadID, names.Part{Number: target.PartNumber, ID: stored.id})
	}
	return f.clients[0].PutObject(ctx, f.bucket, names.Object{Name: stored.target.Name, ETag: stored.id.String(), IDs: []objectid.ID{stored.id}}, names.Condition{})
}

func (f *fixture) cancelBinding(stored storedObject) bool {
	isCancelled, err := f.clients[1].CancelBinding(f.t.Context(), stored.id, stored.binding)
	assert.NoError(f.t, err)
	return isCancelled
}

// runWithShortGarbageDelay makes the garbage of site a due within the wait of collectDueGarbage.
func runWithShortGarbageDelay(t *testing.T, run func(*testing.T, *fixture)) {
	runWithKeyHistory(t, func(t *testing.T, f *fixture) {
		f.restartWithGarbageDelay(time.Second)
		run(t, f)
	})
}

func (f *fixture) collectDueGarbage() []objectid.ID {
	time.Sleep(10 * time.Second)
	return f.collectGarbage(nil)
}

func TestCancellationQueuesAnUnboundObjectOnceAndRefusesItsLateWrites(t *testing.T) {
	runWithShortGarbageDelay(t, func(t *testing.T, f *fixture) {
		name := findHomeName("upload")
		upload, err := f.clients[0].CreateUpload(t.Context(), f.bucket, name, nil, names.Properties{})
		require.NoError(t, err)
		object, part := f.storeObject(1, names.Target{}), f.storeObject(2, names.Target{Name: name, UploadID: upload.ID, PartNumber: 3})
		for _, stored := range []storedObject{object, part, object} {
			require.True(t, f.cancelBinding(stored))
			require.ErrorIs(t, f.bindObject(stored), names.ErrBindingCancelled)
		}
		results := f.clients[0].PutCopies(t.Context(), f.bucket, []names.Put{
			{Object: names.Object{Name: findHomeName("other")}}, {Object: names.Object{Name: object.target.Name, IDs: []objectid.ID{object.id}}},
		})
		for _, err := range results {
			require.ErrorIs(t, err, names.ErrBindingCancelled)
		}
		require.Equal(t, []objectid.ID{object.id, part.id}, f.collectDueGarbage())

		f.BootstrapSite(cluster.SiteA)
		f.AwaitService()
		require.ErrorIs(t, f.bindObject(object), names.ErrBindingCancelled, "a merge has the tombstone")
	})
}

func TestCancellationKeepsEveryObjectThatWasBound(t *testing.T) {
	runWithShortGarbageDelay(t, func(t *testing.T, f *fixture) {
		name := findHomeName("upload")
		upload, err := f.clients[0].CreateUpload(t.Context(), f.bucket, name, nil, names.Properties{})
		require.NoError(t, err)
		part := f.storeObject(1, names.Target{Name: name, UploadID: upload.ID, PartNumber: 3})
		replaced := f.storeObject(2, names.Target{})
		current := f.storeObject(3, replaced.target)
		for _, stored := range []storedObject{part, replaced, current} {
			require.NoError(t, f.bindObject(stored))
			require.False(t, f.cancelBinding(stored))
		}
		require.NoError(t, f.clients[0].CompleteUpload(t.Context(), f.bucket, upload.ID, names.Object{Name: name}, []names.Part{{Number: 3, ID: part.id}}, names.Condition{}))
		require.False(t, f.cancelBinding(part))
		require.False(t, f.cancelBinding(replaced))
		require.Equal(t, []objectid.ID{replaced.id}, f.collectDueGarbage())
	})
}

func TestCancellationQueuesARefusedCopyThatItsGatewayHasNotDiscarded(t *testing.T) {
	runWithShortGarbageDelay(t, func(t *testing.T, f *fixture) {
		current := f.storeObject(1, names.Target{})
		refused := f.storeObject(2, current.target)
		require.NoError(t, f.bindObject(current))
		put := names.Put{Object: names.Object{Name: refused.target.Name, IDs: []objectid.ID{refused.id}}, Condition: names.Condition{IfAbsent: true}}
		require.ErrorIs(t, f.clients[0].PutCopies(t.Context(), f.bucket, []names.Put{put})[0], names.ErrPreconditionFailed)
		require.True(t, f.cancelBinding(refused))
		require.Equal(t, []objectid.ID{refused.id}, f.collectDueGarbage())
	})
}

func TestConcurrentBindingAndCancellationHaveOneWinner(t *testing.T) {
	runWithShortGarbageDelay(t, func(t *testing.T, f *fixture) {
		objects, isCancelled := make([]storedObject, 64), make([]bool, 64)
		var calls sync.WaitGroup
		for index := range objects {
			objects[index] = f.storeObject(index+1, names.Target{})
		}
		bindErrors := make([]error, len(objects))
		for index, stored := range objects {
			calls.Go(func() { bindErrors[index] = f.bindObject(stored) })
			calls.Go(func() { isCancelled[index] = f.cancelBinding(stored) })
		}
		calls.Wait()
		collected := f.collectDueGarbage()
		for index, stored := range objects {
			require.Equal(t, isCancelled[index], bindErrors[index] != nil, "%v", bindErrors[index])
			require.Equal(t, isCancelled[index], slices.Contains(collected, stored.id))
		}
	})
}

func TestCancellationKeepsAnObjectWhoseWriteBothSitesHaveLost(t *testing.T) {
	runWithShortGarbageDelay(t, func(t *testing.T, f *fixture) {
		stored := f.storeObject(1, names.Target{})
		rollBack := f.snapshotDisks()
		require.NoError(t, f.bindObject(stored))
		rollBack()
		f.AwaitService()
		f.clients = tabletest.NewClients(f.Pair) // the earlier ones would reveal the loss
		_, err := f.clients[0].CancelBinding(t.Context(), stored.id, stored.binding)
		require.ErrorIs(t, err, names.ErrOutcomeUnprovable)
		later := f.storeObject(2, names.Target{})
		require.True(t, f.cancelBinding(later))
		require.Equal(t, []objectid.ID{later.id}, f.collectDueGarbage())
	})
}

func TestUnboundObjectIsDiscardedAfterARestartOfItsHomeGroup(t *testing.T) {
	runWithKeyHistory(t, func(t *testing.T, f *fixture) {
		stored := f.storeObject(1, names.Target{})
		f.restartWithGarbageDelay(time.Second)
		_, err := f.clients[0].CancelBinding(t.Context(), stored.id, stored.binding)
		knownbug.ExpectFailure(t, "unbound-s3-object-outlives-delete", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestCancellationOutlastsAnElectionAndSplits(t *testing.T) {
	runWithPair(t, 3, func(t *testing.T, f *fixture) {
		var objects []storedObject
		for index, prefix := range []string{"a", "y", "z"} {
			objects = append(objects, f.storeObject(index+1, names.Target{Name: findHomeName(prefix)}))
		}
		require.True(t, f.cancelBinding(objects[2]))
		leaderName := f.getStatus(cluster.SiteA).Directory.Table.Leader
		members := f.Members[cluster.SiteA]
		leader := members[slices.IndexFunc(members, func(member *tabletest.Member) bool { return member.Name == leaderName })]
		leader.Stop()
		f.AwaitService()
		leader.Start()
		time.Sleep(10 * time.Second)
		f.SplitRange(f.bucket.Name, "m")
		for _, stored := range objects[:2] {
			require.True(t, f.cancelBinding(stored))
		}
		for _, stored := range objects {
			require.ErrorIs(t, f.bindObject(stored), names.ErrBindingCancelled)
		}
	})
}

func TestCancelledManifestIsDiscardedWithoutItsParts(t *testing.T) {
	runWithShortGarbageDelay(t, func(t *testing.T, f *fixture) {
		stored := f.storeObject(1, names.Target{})
		stored.id.IsManifest, stored.id.Size = true, 64<<20
		require.True(t, f.cancelBinding(stored))
		time.Sleep(10 * time.Second)
		var discarded []cluster.NeedleKey
		collector := names.NewCollector(f.clients[cluster.SiteA], func(_ context.Context, ids []objectid.ID) []error {
			t.Errorf("the delete of %v includes the parts", ids)
			return make([]error, len(ids))
		}, slog.New(slog.DiscardHandler))
		collector.DiscardManifest = func(_ context.Context, needle cluster.NeedleKey) error {
			discarded = append(discarded, needle)
			return nil
		}
		collector.HandleHeartbeat(protocol.HeartbeatResponse{HasGarbage: true})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		collector.Run(ctx)
		require.Equal(t, []cluster.NeedleKey{stored.id.Needle}, discarded)
		time.Sleep(2 * time.Minute)
		require.Empty(t, f.collectGarbage(nil), "the row is finished")
	})
}
