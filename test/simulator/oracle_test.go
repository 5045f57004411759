package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestPartialStripeReplacesOnlyAnEarlierStripeWithNoMoreFragments(t *testing.T) {
	buildStripe := func(generation uint32, fragments ...uint8) (shards []shard) {
		stripe := cluster.Stripe{ID: cluster.JobID(generation), Bounds: cluster.StripeBounds{0, 1, 1, 1, 1}}
		for _, fragment := range fragments {
			info := cluster.ShardInfo{Form: cluster.DataFragment, Generation: generation, Stripe: stripe, Fragment: fragment}
			if fragment >= cluster.NarrowWidth {
				info.Form = cluster.ParityFragment
			}
			shards = append(shards, shard{ShardInfo: info, intactNeedles: []cluster.Sequence{0}, isIntact: true, machine: &machine{}})
		}
		return shards
	}
	for name, test := range map[string]struct {
		change     func(earlier, later []shard) []shard
		isReplaced bool
	}{
		"as many fragments":      {func(_, later []shard) []shard { return later }, true},
		"fewer fragments":        {func(_, later []shard) []shard { return later[:4] }, false},
		"missing data fragment":  {func(_, _ []shard) []shard { return buildStripe(3, 0, 1, 2, 4, 5) }, false},
		"lower generation":       {func(_, _ []shard) []shard { return buildStripe(1, 0, 1, 2, 3, 4) }, false},
		"missing needle":         {func(_, later []shard) []shard { later[0].intactNeedles = nil; return later }, false},
		"damaged later parity":   {func(_, later []shard) []shard { later[4].isIntact = false; return later }, false},
		"damaged earlier parity": {func(earlier, later []shard) []shard { earlier[4].isIntact = false; return later[:4] }, false},
		"shared machine":         {func(_, later []shard) []shard { later[4].machine = later[0].machine; return later }, false},
		"removed replica":        {func(earlier, later []shard) []shard { earlier[0].Form = cluster.Replica; return later }, false},
	} {
		earlier := buildStripe(2, 0, 1, 2, 3, 4)
		later := test.change(earlier, buildStripe(3, 0, 1, 2, 3, 4))
		require.Equal(t, test.isReplaced, isReplacedByPartialStripe(earlier[0], append(later, earlier[1:]...), 0), name)
	}
}
