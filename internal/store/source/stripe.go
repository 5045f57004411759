package source

import (
	"context"
	"fmt"
	"iter"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// iterateFragments yields the shards of one stripe in this site, nearest first.
func (s *Set) iterateFragments(ctx context.Context, stripe cluster.Stripe) iter.Seq[*heldShard] {
	return func(yield func(*heldShard) bool) {
		for distance := range OtherSite {
			for _, shard := range s.loadTier(ctx, distance).shards {
				if info := shard.report.Info; info.Form != cluster.Replica && info.Stripe == stripe && !yield(shard) {
					return
				}
			}
		}
	}
}

// LoadStripeIndex returns the index with which a data fragment of an existing stripe was built, and the stripe's
// cluster.ShardInfo.MissingCount.
func (s *Set) LoadStripeIndex(ctx context.Context, stripe cluster.Stripe, fragment int) (*index.Index, uint32, error) {
	for shard := range s.iterateFragments(ctx, stripe) {
		if info := shard.report.Info; info.Form == cluster.DataFragment && int(info.Fragment) != fragment {
			continue
		}
		table, err := shard.loadTable(ctx, fragment)
		if err == nil && len(table.badNeedles) == 0 &&
			table.index.GetFirst() == stripe.Bounds[fragment] && table.index.GetEnd() == stripe.Bounds[fragment+1] {
			return table.index, shard.report.Info.MissingCount, nil
		}
	}
	return nil, 0, s.newMissingError(ctx, fmt.Sprintf("the index of fragment %d of stripe %s", fragment, stripe.ID))
}

// ReadFragment returns a range of an existing fragment, which is verified only if it is parity. Parity must encode
// exactly the blank records of UseBlankRecords.
func (s *Set) ReadFragment(ctx context.Context, stripe cluster.Stripe, fragment int, extent index.Extent) (buffer.Ref, error) {
	for shard := range s.iterateFragments(ctx, stripe) {
		if int(shard.report.Info.Fragment) == fragment && (fragment < stripe.GetWidth() || shard.report.Purged == s.blankSummary) {
			if data, err := shard.readRange(ctx, extent.Offset, int(extent.Length), false); err == nil {
				return data, nil
			}
		}
	}
	return buffer.Ref{}, s.newMissingError(ctx, fmt.Sprintf("offset %d of fragment %d of stripe %s", extent.Offset, fragment, stripe.ID))
}
