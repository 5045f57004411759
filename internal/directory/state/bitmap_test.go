package state_test

import (
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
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
			require.NoError(t, decoded.UnmarshalBinary(rpc.EncodeBitmap(added)))
			union.Or(decoded)
			require.NoError(t, state.ValidateTombstones([]rpc.TombstoneSet{{Bitmap: rpc.EncodeBitmap(union)}}), "seed %d", seed)
		}
	}
}
