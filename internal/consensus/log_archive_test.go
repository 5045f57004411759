package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/consensus/consensustest"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestWipedMemberNeedsOneSnapshotUnderHeavyWrites(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := consensustest.NewConfig()
		config.ElectionTimeout = units.Duration(2 * time.Second) // a new leader would have no archive
		config.LogSize, config.SnapshotRate = units.KiB, 256*units.KiB
		started := consensustest.StartCluster(t, 5, config, func() *mapMachine { return &mapMachine{} })
		g := &testGroup{Cluster: started, t: t, ctx: t.Context(), expected: map[string]string{}}
		g.writeValues("old", 24, 64<<10)
		wiped := g.findFollower()
		wiped.Stop()
		wiped.WipeDisk()
		wiped.Start()
		for deadline := time.Now().Add(time.Minute); wiped.Machine.restoreCount.Load() < 2; time.Sleep(100 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "no snapshot arrived")
			g.writeValues("new", 2, 32*int(config.LogSize))
		}
		g.writeValue("last", "value")
		g.requireState(wiped)
		require.EqualValues(t, 2, wiped.Machine.restoreCount.Load(), "restores: one at the start, and one for each snapshot")
	})
}
