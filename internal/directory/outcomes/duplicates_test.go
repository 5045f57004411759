package outcomes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// Needle 1 was revoked and discarded, needle 0 was acknowledged, and holders with old logs name needle 1 again.
func TestDiscardOfAnUnacknowledgedWinnerDeletesNoDuplicate(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.local.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{f.getKey(1)}))
		f.sendReport(2, keyedOrigin, 0, 1)
		require.NoError(t, f.recorder.findWinners(t.Context()))
		require.NoError(t, f.recorder.discardDuplicates(t.Context()))
		tombstones, err := f.local.GetTombstones(f.volume, 0)
		require.NoError(t, err)
		require.Equal(t, []uint32{1}, tombstones.ToArray())
	})
}

func TestWinnerThatIsReportedAndDiscardedLaterDeletesNoDuplicate(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		for sequence := range cluster.Sequence(2) {
			f.sendReport(sequence+1, keyedOrigin, sequence)
			require.NoError(t, f.recorder.findWinners(t.Context()))
		}
		f.local.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{f.getKey(1)}))
		require.NoError(t, f.recorder.discardDuplicates(t.Context()))
		tombstones, err := f.local.GetTombstones(f.volume, 0)
		require.NoError(t, err)
		require.Equal(t, []uint32{1}, tombstones.ToArray())
	})
}

func TestLossOfTheRegisterBeforeItsWinnerIsSettledKeepsNoDuplicate(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.sendReport(1, keyedOrigin, 0)
		require.NoError(t, f.recorder.findWinners(t.Context()))
		f.isRegisterLost.Store(true)
		f.sendReport(2, metadata.UploadOrigin{})
		require.NoError(t, f.recorder.findWinners(t.Context()))
		require.Empty(t, f.recorder.unsettledWinners)
		f.local.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{f.getKey(1)}))
		require.NoError(t, f.recorder.discardDuplicates(t.Context()))
		tombstones, err := f.local.GetTombstones(f.volume, 0)
		require.NoError(t, err)
		require.Equal(t, []uint32{0, 1}, tombstones.ToArray())
	})
}

func TestWinnerInADroppedVolumeNeedsARequest(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		peer := f.peer.MustGetMeta()
		winner := cluster.NeedleKey{Volume: cluster.NewVolumeID(peer.Incarnation, 1)}
		summary := metadata.VolumeSyncRecord{Volume: cluster.Volume{ID: winner.Volume}, IsSummary: true, Sealed: true, IsExact: true, FinalLength: 1}
		f.local.MustApply(state.ImportSyncRecords{Sender: peer.GetIdentity(), SyncRecords: metadata.SyncRecords{Volumes: []metadata.VolumeSyncRecord{summary}}})
		undecided := []metadata.UnacknowledgedNeedle{{ID: objectid.FromHeader(f.getHeader(0)).FormatUnsigned()}}
		duplicates, err := verifyWinners(f.local.View, undecided, []metadata.Duplicate{{Needle: f.getKey(0), Winner: winner}})
		require.NoError(t, err)
		require.Equal(t, []metadata.Duplicate{{Needle: f.getKey(0), Winner: winner, NeedsRequest: true}}, duplicates)
	})
}

// In each case needle 1 was revoked and discarded, and the settled count passes it without a record.
func TestWinnerWhoseRecordMayBeMissingDeletesNoDuplicate(t *testing.T) {
	for name, settleWinner := range map[string]func(f *fixture){
		"its header was erased before the leader read it": func(f *fixture) {
			f.isErased.Store(true)
			f.gateway.Process++
			f.sealVolume(2, 0)
			require.NoError(f.t, f.recorder.settleAbandonedVolumes(f.t.Context()))
		},
		"its report was lost with the directory": func(f *fixture) {
			f.local.SendOutbox(f.peer)
			f.sendReport(2, keyedOrigin, 1)
			f.local = statetest.NewMachine(f.t, cluster.SiteA, 3)
			f.peer.SendScan(f.local, 1<<20)
			f.sendReport(3, keyedOrigin, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				f.sendReport(1, keyedOrigin, 0)
				settleWinner(f)
				f.local.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{f.getKey(1)}))
				require.NoError(t, f.recorder.findWinners(t.Context()))
				require.NoError(t, f.recorder.discardDuplicates(t.Context()))
				tombstones, err := f.local.GetTombstones(f.volume, 0)
				require.NoError(t, err)
				require.Equal(t, []uint32{1}, tombstones.ToArray())
				undecided, _, err := f.local.ListUndecidedNeedles(cluster.NeedleKey{}, pageSize)
				require.NoError(t, err)
				require.Empty(t, undecided)
			})
		})
	}
}

// Needle 1 was acknowledged, and its writer crashed before it reported that.
func TestDeleteOfAnUnreportedWinnerDiscardsItsDuplicate(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.sendReport(1, keyedOrigin, 0)
		f.gateway.Process++
		f.sealVolume(2, 0)
		require.NoError(t, f.recorder.settleAbandonedVolumes(t.Context()))
		require.NoError(t, f.recorder.findWinners(t.Context()))
		clientDelete := state.NewDeleteNeedles([]cluster.NeedleKey{f.getKey(1)})
		clientDelete.Requests = []metadata.DeleteRequest{{IDs: objectid.AppendUnsigned(nil, objectid.FromHeader(f.getHeader(1)))}}
		f.local.MustApply(clientDelete)
		require.NoError(t, f.recorder.discardDuplicates(t.Context()))
		tombstones, err := f.local.GetTombstones(f.volume, 0)
		require.NoError(t, err)
		require.Equal(t, []uint32{0, 1}, tombstones.ToArray())
	})
}

func TestDeleteOfADisconnectedWinnerDiscardsItsDuplicate(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		for _, isRevoked := range []bool{false, true} {
			f := newFixture(t)
			f.sendReport(1, keyedOrigin, 0)
			f.sendReport(2, metadata.UploadOrigin{}, 1)
			require.NoError(t, f.recorder.findWinners(t.Context()))
			if isRevoked {
				f.local.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{f.getKey(1), f.getKey(1).WithFlag(cluster.DiscardMark)}))
			}
			clientDelete := state.NewDeleteNeedles([]cluster.NeedleKey{f.getKey(1)})
			clientDelete.Requests = []metadata.DeleteRequest{{IDs: objectid.AppendUnsigned(nil, objectid.FromHeader(f.getHeader(1)))}}
			f.local.MustApply(clientDelete)
			require.NoError(t, f.recorder.discardDuplicates(t.Context()))
			tombstones, err := f.local.GetTombstones(f.volume, 0)
			require.NoError(t, err)
			require.Equal(t, !isRevoked, tombstones.Contains(0))
		}
	})
}
