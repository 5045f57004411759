package state

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// sumPurgedData summarizes the needles that the data fragments of a stripe have purged.
func (v *Volume) sumPurgedData(stripe *cluster.Stripe) (sum metadata.PurgeSummary) {
	var latest [cluster.WideWidth]metadata.PurgeSummary
	for _, stored := range v.Shards {
		if stored.IsInLayout(stripe) && !stored.IsParity() && stored.Purged.Count > latest[stored.Fragment].Count {
			latest[stored.Fragment] = stored.Purged
		}
	}
	for _, summary := range latest {
		sum = sum.Add(summary)
	}
	return sum
}

// IsStaleParity reports whether a shard may still encode a needle that its data fragment has purged. It decodes nothing in that range.
func (v *Volume) IsStaleParity(stored Shard) bool {
	if !stored.IsParity() {
		return false
	}
	sum := v.sumPurgedData(stored.Stripe)
	if stored.Purged.Count <= sum.Count || sum.Count == 0 {
		return stored.Purged.Lacks(sum)
	}
	// A data fragment lags or is lost, so the sum proves nothing.
	return stored.HasLostPurge || slices.ContainsFunc(v.Shards, func(other Shard) bool {
		return other.IsInLayout(stored.Stripe) && other.IsParity() && stored.Purged.Lacks(other.Purged)
	})
}

// NeedsRepeatedPurge reports whether a shard has missed or lost a purge.
func (v *Volume) NeedsRepeatedPurge(stored Shard) bool {
	return stored.HasLostPurge || v.IsStaleParity(stored)
}

// ListEraseMarks returns the needles whose erase mark is among tombstones.
func ListEraseMarks(tombstones *roaring.Bitmap) *roaring.Bitmap {
	marked := roaring.AddOffset64(tombstones, -int64(cluster.EraseMark))
	marked.RemoveRange(cluster.MaxNeedleCount, roaring.MaxRange)
	return marked
}
