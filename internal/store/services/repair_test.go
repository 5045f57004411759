package services

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/store/scrub"
)

// A shard that is removed between its verification and its repair needs no repair, so no attempt is repeated.
func TestRepairOfARemovedFragmentIsNotRetried(t *testing.T) {
	for name, fragment := range map[string]int{"data": 0, "parity": 5} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.generateRecords(40, 50_000)
			c.config.RepairTimeout = units.Duration(64 * time.Hour) // the first retry would wait for an hour
			holder := c.restartNode(c.addStripe(siteA)[fragment])
			holder.flipAreaByte(100)
			shard := holder.getShard()
			report, err := shard.Verify(t.Context(), nil)
			require.NoError(t, err)
			found := scrub.Damage{Needles: report.BadNeedles, ParityRanges: report.BadRanges}
			require.Equal(t, 1, len(found.Needles)+len(found.ParityRanges))
			holder.removeShard(shard.GetInfo().Shard)

			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			require.Zero(t, holder.services.Scrubber.RepairShard(ctx, shard, found))
			require.NoError(t, ctx.Err())
		})
	}
}
