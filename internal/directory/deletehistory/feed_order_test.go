package deletehistory

import (
	"context"
	"math"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory/sitesync"
	"github.com/mipic/haystore/internal/directory/state"
)

func TestFeedHasNoGapAfterReorderedPushes(t *testing.T) {
	f := newFeedFixture(t)
	f.requireFeed(0)
	var expected []string
	var pushes []state.ImportSyncRecords
	for range 2 {
		start := f.sites[1].MustGetMeta().OutboxEnd
		expected = append(expected, f.deleteObjects(1, 1, 0)...)
		records, _, err := f.sites[1].ReadOutbox(start, math.MaxInt)
		require.NoError(t, err)
		require.Len(t, records.DeleteRecords, 1)
		pushes = append(pushes, state.ImportSyncRecords{Sender: f.sites[1].MustGetMeta().GetIdentity(), SyncRecords: records})
	}
	proposals := make(chan state.ImportSyncRecords, len(pushes))
	synctest.Test(t, func(t *testing.T) {
		sequencer := sitesync.NewPushSequencer(t.Context())
		for _, push := range slices.Backward(pushes) {
			go func() {
				assert.NoError(t, sequencer.CommitPush(t.Context(), metadata.SyncBatch(push), 0, func(_ context.Context, callbacks consensus.ProposalCallbacks) error {
					proposals <- push
					callbacks.OnQueued()
					return nil
				}))
			}()
			synctest.Wait()
		}
	})
	close(proposals)
	for push := range proposals {
		f.sites[0].MustApply(push)
	}
	f.requireFeed(0, expected...)
}
