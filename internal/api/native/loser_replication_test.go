package native

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// newReplicatingFixture runs the loops with which site B's gateway discards needles.
func newReplicatingFixture(t *testing.T) *fixture {
	t.Parallel()
	options := heldLocally
	options.remoteURL = "http://b-0"
	f := newFixture(t, options)
	f.resetRegisters()
	f.remote.Link.RecordRoundTrip(time.Now().Add(24 * time.Hour))
	ctx, cancel := context.WithCancel(context.Background())
	var loops sync.WaitGroup
	loops.Go(func() { f.remote.Objects.UploadReconciler.Run(ctx) })
	loops.Go(func() { f.remote.Objects.Deletion.Run(ctx) })
	t.Cleanup(func() {
		cancel()
		loops.Wait()
	})
	return f
}

// repeatUntilDiscarded repeats a request, because a stall of the test's process can time out one replication.
func (f *fixture) repeatUntilDiscarded(content string, expectedStatus int) {
	waittest.WaitUntil(f.t, "site B has discarded a duplicate", func() (hasDiscard bool) {
		require.Equal(f.t, expectedStatus, f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader(content), headerIdempotencyKey, localKey).status)
		f.directories[1].withLock(func() { hasDiscard = len(f.directories[1].deleteBatches) > len(f.directories[1].copyLinks) })
		return hasDiscard
	})
}

func TestOtherSiteDiscardsTheDuplicateOfAnAnsweredRepeat(t *testing.T) {
	f := newReplicatingFixture(t)
	winner := f.uploadWithKey()
	f.setDirectoryFailing(true)
	f.repeatUntilDiscarded("12", http.StatusCreated)
	var links []metadata.CopyLink
	f.directories[1].withLock(func() { links = f.directories[1].copyLinks })
	require.Equal(t, winner.id.Needle, links[0].Object)
	require.False(t, f.isAppendDeleted(0))
}

func TestOtherSiteDiscardsTheObjectOfARefusedRepeat(t *testing.T) {
	f := newReplicatingFixture(t)
	f.uploadWithKey()
	f.setDirectoryFailing(true)
	f.repeatUntilDiscarded("34", http.StatusUnprocessableEntity)
	require.False(t, f.isAppendDeleted(0))
}

func TestOtherSiteDiscardsTheChunksOfACompletionWithoutADirectory(t *testing.T) {
	f := newReplicatingFixture(t)
	f.confirmClock()
	var chunks []cluster.NeedleKey
	// A stall of the test's process can time out one replication.
	waittest.WaitUntil(t, "site B has discarded a chunk", func() (hasDiscard bool) {
		f.setDirectoryFailing(false)
		location := f.createTusUpload(signedurl.UploadsPath)
		f.startPatch(location, 0, "1").readResponse().requireOffset(t, 1)
		chunks = append(chunks, cluster.NeedleKey{Volume: f.fakeWriter.volume, Sequence: cluster.Sequence(f.fakeWriter.appendCount.Load() - 1)})
		f.setDirectoryFailing(true)
		require.Equal(t, http.StatusNoContent, f.startPatch(location, 1, "2").readResponse().status)
		f.directories[1].withLock(func() { hasDiscard = len(f.directories[1].deleteBatches) > 0 })
		return hasDiscard
	})
	f.directories[1].withLock(func() { require.Subset(t, chunks, f.directories[1].deleteBatches[0]) })
}

// Only this site then knows of the discards, so its loss keeps the chunk.
func TestCompletionIsRefusedWhileNoOtherSiteHasTheDiscardsOfItsChunks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally) // site B has no gateway
	f.resetRegisters()
	f.confirmClock()
	location := f.createTusUpload(signedurl.UploadsPath)
	f.startPatch(location, 0, "1").readResponse().requireOffset(t, 1)
	f.setDirectoryFailing(true)
	status := f.startPatch(location, 1, "2").readResponse().status
	f.directories[1].withLock(func() { require.Empty(t, f.directories[1].deleteBatches) })
	knownbug.ExpectFailure(t, "cut-completion-keeps-tus-chunks", func(t require.TestingT) { require.Equal(t, http.StatusServiceUnavailable, status) })
}
