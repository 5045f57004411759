package outcomes

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestStoppedStoreDelaysNoUnrelatedErasure(t *testing.T) {
	f := newFixture(t)
	blocked := blockedVolume{state.UnexaminedVolume{CreatedUnix: f.local.Now.Add(-24 * time.Hour).Unix()}, errors.New("disk is absent")}
	repeats, err := f.recorder.listPossibleRepeats([]cluster.VolumeID{f.volume}, []blockedVolume{blocked})
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "stopped-node-blocks-later-erasures", func(t require.TestingT) { require.Empty(t, repeats.Volumes) })
}

func TestLastNeedlesOfAVersion3WriterAreRecorded(t *testing.T) {
	f := newFixture(t)
	f.local = statetest.NewMachineAt(t, cluster.SiteA, 1, cluster.Version3)
	statetest.NewMachineAt(t, cluster.SiteB, 2, cluster.Version3).SendScan(f.local, 1<<20)
	f.volume = f.local.MustApply(state.CreateVolume{Volume: cluster.Volume{WriterNode: "a-1", WriterProcess: writerProcess}}).Volume
	f.gateway.Process++
	f.sealVolume(2, 0)
	for version := cluster.Version4; version <= cluster.Version5; version++ {
		f.local.MustApply(state.RaiseClusterVersion{Version: version})
	}
	require.NoError(t, f.recorder.settleAbandonedVolumes(t.Context()))
	recorded := f.listRecordedSequences()
	knownbug.ExpectFailure(t, "erased-despite-crash-before-upgrade", func(t require.TestingT) { require.Contains(t, recorded, cluster.Sequence(1)) })
}

// Needles 0 and 1 were stored for one register. RecordDuplicates is what findWinners commits once that is lost.
func TestDuplicateWhoseRegisterIsLostFollowsItsWinner(t *testing.T) {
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
}
