package leases

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/cluster"
)

func TestSubscriberIndexEqualsAMapOfSets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		index, expected := newSubscriberIndex(), map[cluster.VolumeID]map[uint32]bool{0: {}, 1: {}, 1 << pageBits: {}}
		volumes := slices.Sorted(maps.Keys(expected))
		for range 100 {
			volume, slot := rapid.SampledFrom(volumes).Draw(t, "volume"), rapid.Uint32Range(0, 3).Draw(t, "slot")
			if rapid.Bool().Draw(t, "isAdded") {
				require.Equal(t, !expected[volume][slot], index.addSubscriber(volume, slot))
				expected[volume][slot] = true
			} else {
				index.removeSubscriber(volume, slot)
				delete(expected[volume], slot)
			}
			var volumeCount int
			for volume, slots := range expected {
				require.Equal(t, slices.Sorted(maps.Keys(slots)), slices.Sorted(index.listSlots(volume)))
				volumeCount += min(len(slots), 1)
			}
			require.Equal(t, volumeCount, index.volumeCount)
		}
		require.LessOrEqual(t, len(index.links), 1+4*len(volumes), "links are reused")
	})
}
