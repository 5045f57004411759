package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/protocol"
)

// createTimedVolumes opens volume i at 10i seconds, and seals all but the first 5 s later.
func createTimedVolumes(machine *statetest.Machine, count int64) (ids []cluster.VolumeID) {
	length := cluster.Sequence(1)
	for index := range count {
		ids = append(ids, machine.MustApply(state.CreateVolume{Volume: cluster.Volume{CreatedUnix: 10 * index}}).Volume)
		if machine.Now = time.Unix(10*index+5, 0); index > 0 {
			machine.MustApply(state.SealVolume{Volume: ids[index], FinalLength: &length, IsExact: true})
		}
	}
	return ids
}

func TestWrittenVolumesOverlapThePeriodInPagesOfAnySize(t *testing.T) {
	machine, _ := statetest.NewPair(t)
	ids := createTimedVolumes(machine, 8)
	for _, limits := range [][2]int{{100, 100}, {1, 100}, {100, 1}, {2, 3}} {
		var listed []cluster.VolumeID
		for end := (protocol.PageEnd{More: true}); end.More; {
			page, nextEnd, err := machine.ListWrittenVolumeIDs(protocol.Period{StartUnix: 35, EndUnix: 50}, end.Next, limits[0], limits[1])
			require.NoError(t, err)
			require.LessOrEqual(t, len(page), min(limits[0], limits[1]))
			listed, end = append(listed, page...), nextEnd
		}
		require.Equal(t, []cluster.VolumeID{ids[0], ids[3], ids[4], ids[5]}, listed)
	}
}

func TestEmptyVolumeIsListedUntilItsLengthIsConfirmed(t *testing.T) {
	machine, _ := statetest.NewPair(t)
	id := createTimedVolumes(machine, 1)[0]
	listVolumes := func() []cluster.VolumeID {
		ids, _, err := machine.ListWrittenVolumeIDs(protocol.Period{}, 0, 10, 10)
		require.NoError(t, err)
		return ids
	}
	machine.MustApply(state.SealVolume{Volume: id, FinalLength: new(cluster.Sequence), Unanswered: 1})
	machine.MustApply(state.ReviseVolume{Volume: id, Revision: machine.MustGetVolume(id).Revision, Empty: true})
	require.Len(t, listVolumes(), 1)
	machine.MustApply(state.SealVolume{Volume: id, FinalLength: new(cluster.Sequence)})
	require.Empty(t, listVolumes())
}

func BenchmarkSkip10000Volumes(b *testing.B) {
	machine, _ := statetest.NewPair(b)
	createTimedVolumes(machine, 10_000)
	for b.Loop() {
		_, _, err := machine.ListWrittenVolumeIDs(protocol.Period{}, 0, 10, 10_000)
		require.NoError(b, err)
	}
}
