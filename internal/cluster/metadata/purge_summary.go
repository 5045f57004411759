package metadata

import "github.com/RoaringBitmap/roaring/v2"

// PurgeSummary identifies the set of needles that a shard has purged in place.
type PurgeSummary struct {
	Count uint32 `cbor:"Count"`
	// HashSum is the sum of a hash of each sequence number. The directory stores it, so the hash is part of its format.
	HashSum uint32 `cbor:"HashSum"`
}

// NewPurgeSummary summarizes purged.
func NewPurgeSummary(purged *roaring.Bitmap) (summary PurgeSummary) {
	for sequence := range roaring.Values(purged) {
		const goldenRatio = 0x9e3779b97f4a7c15
		hash := uint64(sequence+1) * goldenRatio
		summary = summary.Add(PurgeSummary{Count: 1, HashSum: uint32((hash ^ hash>>32) * goldenRatio >> 32)})
	}
	return summary
}

// Add returns the summary of the union of two disjoint sets.
func (s PurgeSummary) Add(other PurgeSummary) PurgeSummary {
	return PurgeSummary{Count: s.Count + other.Count, HashSum: s.HashSum + other.HashSum}
}

// Lacks reports whether the summaries prove that other has a needle which s has not.
func (s PurgeSummary) Lacks(other PurgeSummary) bool { return s.Count <= other.Count && s != other }
