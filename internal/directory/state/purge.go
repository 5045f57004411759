package state

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// sumPurgedData summarizes the needles that the data fragments of a stripe have purged.
func (v *Volume) sumPurgedData(stripe *cluster.Stripe) (sum metadata.PurgeSummary) {
	var latest [cluster.DataFragments]metadata.PurgeSummary
	for _, stored := range v.Shards {
		if stored.IsInLayout(stripe) && stored.Fragment < cluster.DataFragments && stored.Purged.Count > latest[stored.Fragment].Count {
			latest[stored.Fragment] = stored.Purged
		}
	}
	for _, summary := range latest {
		sum = sum.Add(summary)
	}
	return sum
}

// IsStaleParity reports whether a shard still encodes a needle that its data fragment has purged. It decodes nothing in that range.
func (v *Volume) IsStaleParity(stored Shard) bool {
	return stored.Fragment >= cluster.DataFragments && stored.Purged.Lacks(v.sumPurgedData(stored.Stripe))
}

// NeedsRepeatedPurge reports whether a shard has missed or lost a purge.
func (v *Volume) NeedsRepeatedPurge(stored Shard) bool {
	return stored.HasLostPurge || v.IsStaleParity(stored)
}

// ListEraseMarks returns the needles whose erase mark is among tombstones.
func ListEraseMarks(tombstones *roaring.Bitmap) *roaring.Bitmap {
	marked := roaring.AddOffset64(tombstones, -int64(cluster.FirstEraseMark))
	marked.RemoveRange(cluster.MaxNeedleCount, roaring.MaxRange)
	return marked
}
