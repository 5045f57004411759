package lease

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

func encodeBitmap(sequences ...uint32) []byte {
	encoded, _ := roaring.BitmapOf(sequences...).ToBytes()
	return encoded
}

func TestTombstoneSetMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set tombstoneSet
		expected := map[uint32]bool{}
		for _, batch := range rapid.SliceOf(rapid.SliceOf(rapid.Uint32Range(0, 3*pageBits))).Draw(t, "batches") {
			set.addBitmap(roaring.BitmapOf(batch...))
			for _, sequence := range batch {
				expected[sequence] = true
			}
		}
		for sequence := range uint32(4 * pageBits) {
			if set.contains(cluster.Sequence(sequence)) != expected[sequence] {
				t.Fatalf("contains(%d) is %t", sequence, !expected[sequence])
			}
		}
		require.Equal(t, slices.Sorted(maps.Keys(expected)), slices.Collect(roaring.Values(set.getBitmap())))
		require.False(t, set.contains(math.MaxUint32))
	})
}

func FuzzAddBitmap(f *testing.F) {
	f.Add(encodeBitmap(1, 2, 70000))
	f.Add(encodeBitmap(1, 2, 70000)[:12])
	f.Add(encodeBitmap(math.MaxUint32))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if bitmap, err := metadata.DecodeBitmap(encoded); err == nil && bitmap.GetCardinality() < 1<<20 {
			var set tombstoneSet
			set.addBitmap(bitmap)
			require.True(t, bitmap.Equals(set.getBitmap()))
		}
	})
}
