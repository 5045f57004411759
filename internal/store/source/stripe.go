package source

import (
	"context"
	"fmt"
	"iter"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// iterateFragments yields the copies of one stripe in this site, nearest first.
func (s *Set) iterateFragments(ctx context.Context, stripe cluster.Stripe) iter.Seq[*heldCopy] {
	return func(yield func(*heldCopy) bool) {
		for distance := range OtherSite {
			for _, held := range s.loadTier(ctx, distance).copies {
				if info := held.report.Info; info.Form != cluster.Replica && info.Stripe == stripe && !yield(held) {
					return
				}
			}
		}
	}
}

// LoadStripeIndex returns the index with which a data fragment of an existing stripe was built, and the stripe's
// cluster.CopyInfo.MissingCount.
func (s *Set) LoadStripeIndex(ctx context.Context, stripe cluster.Stripe, fragment int) (*index.Index, uint32, error) {
	for held := range s.iterateFragments(ctx, stripe) {
		if info := held.report.Info; info.Form == cluster.DataFragment && int(info.Fragment) != fragment {
			continue
		}
		table, err := held.loadTable(ctx, fragment)
		if err == nil && len(table.badNeedles) == 0 &&
			table.index.GetFirst() == stripe.Bounds[fragment] && table.index.GetEnd() == stripe.Bounds[fragment+1] {
			return table.index, held.report.Info.MissingCount, nil
		}
	}
	return nil, 0, s.newMissingError(ctx, fmt.Sprintf("the index of fragment %d of stripe %s", fragment, stripe.ID))
}

// ReadFragment returns a range of an existing fragment, which is verified only if it is parity.
func (s *Set) ReadFragment(ctx context.Context, stripe cluster.Stripe, fragment int, extent index.Extent) (buffer.Ref, error) {
	for held := range s.iterateFragments(ctx, stripe) {
		if int(held.report.Info.Fragment) == fragment {
			if data, err := held.readRange(ctx, extent.Offset, int(extent.Length), false); err == nil {
				return data, nil
			}
		}
	}
	return buffer.Ref{}, s.newMissingError(ctx, fmt.Sprintf("offset %d of fragment %d of stripe %s", extent.Offset, fragment, stripe.ID))
}
