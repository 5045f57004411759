package outcomes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// Needles 0 and 1 were stored for one register. RecordDuplicates is what findWinners commits once that is lost.
func TestDuplicateWhoseRegisterIsLostFollowsItsWinner(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.sendReport(2, keyedOrigin, 0)
		f.local.MustApply(state.RecordDuplicates{Duplicates: []metadata.Duplicate{{Needle: f.getKey(0)}}})
		clientDelete := state.NewDeleteNeedles([]cluster.NeedleKey{f.getKey(1)})
		clientDelete.Requests = []metadata.DeleteRequest{{IDs: objectid.AppendUnsigned(nil, objectid.FromHeader(f.getHeader(1)))}}
		f.local.MustApply(clientDelete)
		require.NoError(t, f.recorder.findWinners(t.Context()))
		require.NoError(t, f.recorder.discardDuplicates(t.Context()))
		tombstones, err := f.local.GetTombstones(f.volume, 0)
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "substitution-keeps-duplicate", func(t require.TestingT) { require.True(t, tombstones.Contains(0)) })
	})
}

func TestNeedleFarBelowTheEndOfAVersion3VolumeIsRecorded(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newVersion3Fixture(t)
		f.addSealedVolume(maxRestoredTail + 1)
		f.commitVersion5()
		require.NoError(t, f.recorder.recordUntrackedVolumes(t.Context()))
		recorded := f.listRecordedSequences()
		knownbug.ExpectFailure(t, "erased-despite-crash-before-upgrade", func(t require.TestingT) { require.Zero(t, recorded[0]) })
	})
}

// A rolled-back directory imports the same records as this new one.
func TestDuplicateFollowsItsWinnerAfterItsDirectoryHasLostState(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		isDiscarded := func(isRebuilt bool) bool {
			f := newFixture(t)
			f.sendReport(2, keyedOrigin, 0)
			f.local.SendOutbox(f.peer)
			if isRebuilt {
				f.local = statetest.NewMachine(t, cluster.SiteA, 3)
				f.peer.SendScan(f.local, 1<<20)
			}
			clientDelete := state.NewDeleteNeedles([]cluster.NeedleKey{f.getKey(1)})
			clientDelete.Requests = []metadata.DeleteRequest{{IDs: objectid.AppendUnsigned(nil, objectid.FromHeader(f.getHeader(1)))}}
			f.local.MustApply(clientDelete)
			require.NoError(t, f.recorder.findWinners(t.Context()))
			require.NoError(t, f.recorder.discardDuplicates(t.Context()))
			tombstones, err := f.local.GetTombstones(f.volume, 0)
			require.NoError(t, err)
			return tombstones.Contains(0)
		}
		require.True(t, isDiscarded(false))
		isDiscardedAfterRebuild := isDiscarded(true)
		knownbug.ExpectFailure(t, "rollback-keeps-duplicate", func(t require.TestingT) { require.True(t, isDiscardedAfterRebuild) })
	})
}
