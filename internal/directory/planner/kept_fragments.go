package planner

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
)

// FindNeedleAwaitingDecode returns a live needle whose loss is accepted, and for whose decode ProveRemoval keeps the
// surplus fragment stored. No job moves such a fragment, and no audit counts it. It is retired unless the volume lacks redundancy.
func FindNeedleAwaitingDecode(volume *state.Volume, tombstones *roaring.Bitmap, stored state.Shard) (_ cluster.NeedleKey, isFound bool) {
	if stored.Stripe == nil || volume.AcceptedLoss.IsZero() || !stored.Retired && stored.IsInLayout(volume.FindStripe()) {
		return cluster.NeedleKey{}, false
	}
	missing := roaring.New()
	for _, active := range volume.Shards {
		if !active.Retired {
			missing.Or(active.Omitted.ToBitmap())
		}
	}
	needles := roaring.FastAnd(missing, volume.AcceptedLoss.ToBitmap(), newRange(0, volume.FinalLength),
		listDecodableNeedles(volume, *stored.Stripe, stored.Fragment), listNeedlesWithEnoughFragments(volume, *stored.Stripe))
	if needles.AndNot(roaring.Or(tombstones, volume.Unacknowledged.ToBitmap())); needles.IsEmpty() {
		return cluster.NeedleKey{}, false
	}
	return cluster.NeedleKey{Volume: volume.Volume.ID, Sequence: cluster.Sequence(needles.Minimum())}, true
}
