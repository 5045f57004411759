package deletion

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func makeKeysOfVolumes(volumeCount int) (keys []cluster.NeedleKey) {
	for volume := range cluster.VolumeID(volumeCount) {
		keys = append(keys, cluster.NeedleKey{Volume: volume})
	}
	return keys
}

func TestBatchRefusesOnlyTheDeleteThatExceedsTheVolumeLimit(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f, keys := newFixture(t), makeKeysOfVolumes(protocol.MaxDeleteVolumes+1)
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, f.CommitDiscards(ended, keys[1:]...), context.Canceled)
		require.ErrorIs(t, f.CommitDiscards(ended, keys[0]), errQueueFull)
		require.ErrorIs(t, f.CommitDiscards(ended, keys[1]), context.Canceled)
		require.Len(t, f.ordinary.next.needles, protocol.MaxDeleteVolumes+1)
	})
}

func TestOrphansOfTooManyVolumesTakeSeveralCalls(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.DiscardNeedles(makeKeysOfVolumes(protocol.MaxDeleteVolumes + 1)...)
		f.startLoop(f.Run)
		for _, expected := range []int{protocol.MaxDeleteVolumes, 1} {
			call := f.receiveCall()
			call.answer <- nil
			require.Equal(t, expected, len(call.needles))
		}
	})
}
