package planner_test

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

func TestOnlyNeedlesThatAStripeOmitsAreForfeited(t *testing.T) {
	volume := &state.Volume{VolumeSyncRecord: metadata.VolumeSyncRecord{Sealed: true, FinalLength: 8, AcceptedLoss: metadata.NewNeedleSet(roaring.BitmapOf(1, 2))}}
	stripe := &cluster.Stripe{ID: 1, Bounds: cluster.StripeBounds{0, 2, 4, 6, 8}}
	for fragment, end := range []cluster.Sequence{2, 4, 6, 8, 8, 8} {
		volume.Shards = append(volume.Shards, state.Shard{Stripe: stripe, Fragment: uint8(fragment), End: end})
	}
	volume.Shards[0].Omitted = metadata.NewNeedleSet(roaring.BitmapOf(1))
	require.Equal(t, []uint32{1}, planner.ListAcceptedLostNeedles(volume).ToArray())
}
