package sitesync

import (
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
)

func TestPushWithoutPredecessorIsRefusedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sequencer PushSequencer
		commitRecord := func(sequence uint64, commit func(onQueued func()) error) error {
			var push metadata.SyncBatch
			push.SyncRecords.DeleteRecords = []metadata.DeleteRecord{{Site: push.Sender.Incarnation.GetSite(), Position: metadata.FeedPosition{Sequence: sequence}}}
			return sequencer.CommitPush(t.Context(), push, 0, commit)
		}
		acceptCommit := func(func()) error { return nil }

		require.ErrorIs(t, commitRecord(1, func(onQueued func()) error { onQueued(); return io.EOF }), io.EOF)
		require.ErrorContains(t, commitRecord(2, acceptCommit), "expected 1")
		// Record 2 does not wait for the end of the commit of record 1.
		require.NoError(t, commitRecord(1, func(onQueued func()) error { onQueued(); return commitRecord(2, acceptCommit) }))
		require.ErrorContains(t, commitRecord(4, acceptCommit), "expected 3")
		require.NoError(t, commitRecord(4, acceptCommit))
		require.NoError(t, commitRecord(5, func(onQueued func()) error { onQueued(); return commitRecord(6, acceptCommit) }))
	})
}

func TestPushNeverOvertakesAnUnconfirmedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sequencer PushSequencer
		push := metadata.SyncBatch{FollowsUnconfirmed: true}
		push.SyncRecords.DeleteRecords = []metadata.DeleteRecord{{Site: push.Sender.Incarnation.GetSite(), Position: metadata.FeedPosition{Sequence: 2}}}
		for range 3 {
			require.ErrorContains(t, sequencer.CommitPush(t.Context(), push, 0, func(func()) error { return nil }), "expected 1")
		}
	})
}
