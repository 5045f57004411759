package state

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
)

// NeedsOtherSite reports whether the site has never had the shards to read most of the volume: it has none, or only a few
// fragments from reused disks.
func (v *Volume) NeedsOtherSite() bool {
	return !slices.ContainsFunc(v.Shards, func(stored Shard) bool {
		return !stored.IsBlank() && (v.ReusedUnix == 0 || stored.Stripe == nil || v.countRecordedShards(stored.Stripe) >= stored.Stripe.GetWidth())
	})
}

func (v *Volume) countRecordedShards(stripe *cluster.Stripe) (count int) {
	for _, stored := range v.Shards {
		if stored.IsInLayout(stripe) {
			count++
		}
	}
	return count
}
