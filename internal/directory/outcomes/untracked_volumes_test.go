package outcomes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func newVersion3Fixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.local = statetest.NewMachineAt(t, cluster.SiteA, 1, cluster.Version3)
	statetest.NewMachineAt(t, cluster.SiteB, 2, cluster.Version3).SendScan(f.local, 1<<20)
	f.gateway.Process++
	return f
}

func (f *fixture) addSealedVolume(length cluster.Sequence) {
	f.setVolume(f.local.MustApply(state.CreateVolume{Volume: cluster.Volume{WriterNode: "a-1", WriterProcess: writerProcess, CreatedUnix: f.local.Now.Unix()}}).Volume)
	f.sealVolume(length, 0)
}

func (f *fixture) commitVersion5() {
	for version := cluster.Version4; version <= cluster.Version5; version++ {
		f.local.MustApply(state.RaiseClusterVersion{Version: version})
	}
}

func TestLastNeedlesOfAVersion3WriterAreRecorded(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newVersion3Fixture(t)
		f.addSealedVolume(2)
		f.commitVersion5()
		require.NotEmpty(t, f.listUnsettled().Blocker)
		require.NoError(t, f.recorder.recordUntrackedVolumes(t.Context()))
		require.Equal(t, []cluster.Sequence{0, 1}, f.listRecordedSequences())
		require.Zero(t, f.listUnsettled())

		f.recorder = NewRecorder(f.recorder.Options)
		require.Zero(t, f.listUnsettled(), "the next leader reads no header again")
	})
}

func TestOnlyTheFinalVolumesOfAVersion3WriterAreRecorded(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newVersion3Fixture(t)
		f.addSealedVolume(2)
		f.local.Now = f.local.Now.Add(time.Hour)
		f.addSealedVolume(maxRestoredTail + 10)
		f.commitVersion5()
		require.NoError(t, f.recorder.recordUntrackedVolumes(t.Context()))
		recorded := f.listRecordedSequences()
		require.Len(t, recorded, maxRestoredTail)
		require.EqualValues(t, 10, recorded[0])
	})
}

func TestAbandonedPartsOfAVersion3WriterAreRecorded(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f, isSwept := newVersion3Fixture(t), false
		f.kind.Store(uint32(needle.KindPart))
		f.recorder.HasSweptWriter = func(cluster.ProcessID) bool { return isSwept }
		f.addSealedVolume(2)
		f.commitVersion5()
		require.ErrorContains(t, f.recorder.recordUntrackedVolumes(t.Context()), "awaits the search")
		require.NotEmpty(t, f.listUnsettled().Blocker)

		f.local.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{f.getKey(1)}))
		isSwept = true
		require.NoError(t, f.recorder.recordUntrackedVolumes(t.Context()))
		links, _, err := f.local.ListContentLinks(nil, pageSize)
		require.NoError(t, err)
		require.Len(t, links, 1)
		require.Equal(t, metadata.NewGroupKey(metadata.ContentGroupVolume, metadata.HashPartGroup(metadata.UnknownObjectSize)), links[0].Object)
		require.Zero(t, f.listUnsettled())
	})
}

func TestEveryVersion3VolumeOfAnUnknownWriterIsRecorded(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newVersion3Fixture(t)
		for range maxFinalVolumes + 1 {
			f.local.Now = f.local.Now.Add(time.Hour)
			f.setVolume(f.local.MustApply(state.CreateVolume{Volume: cluster.Volume{CreatedUnix: f.local.Now.Unix()}}).Volume)
			f.sealVolume(1, 0)
		}
		f.commitVersion5()
		volumes, err := f.recorder.listUntrackedVolumes()
		require.NoError(t, err)
		require.Len(t, volumes, maxFinalVolumes+1)
	})
}
