package deletehistory

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/testing/knownbug"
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
	for _, push := range slices.Backward(pushes) {
		f.sites[0].MustApply(push)
	}
	ids, hasGap := f.readFeed(0)
	knownbug.ExpectFailure(t, "reordered-pushes-break-feed", func(t require.TestingT) {
		require.False(t, hasGap)
		require.Equal(t, expected, ids)
	})
}
