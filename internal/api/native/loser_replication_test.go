package native

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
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
