package state_test

import (
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
)

// A union that Validate refused would stop the sync between the sites, and every lease on its volume, for good.
func TestEveryUnionOfTombstonesValidates(t *testing.T) {
	for seed := range uint64(100) {
		random, union := rand.New(rand.NewPCG(seed, 0)), roaring.New()
		for range 20 {
			added, stride := roaring.New(), 1+random.Uint32N(3)
			for start, count := random.Uint32N(140_000), random.Uint32N(1<<random.IntN(14)); count > 0; count-- {
				added.Add(start + count*stride)
			}
			decoded := roaring.New()
			require.NoError(t, decoded.UnmarshalBinary(metadata.EncodeBitmap(added)))
			union.Or(decoded)
			require.NoError(t, state.ValidateTombstones([]metadata.TombstoneSet{{Bitmap: metadata.EncodeBitmap(union)}}), "seed %d", seed)
		}
	}
}
