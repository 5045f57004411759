package services

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

func TestJobOutlastsItsTimeoutsUnderLowMaxIOPS(t *testing.T) {
	c := newTestCluster(t)
	c.maxIOPS, c.config.SourceTimeout, c.config.StallTimeout = 10, units.Duration(time.Second), units.Duration(1500*time.Millisecond)
	c.addRecord(6 << 20)
	scheduler := c.addReplica(siteA).getDisk().Scheduler
	go func() {
		for ctx := t.Context(); ctx.Err() == nil; wakeup.Sleep(ctx, 50*time.Millisecond) {
			scheduler.CountForeground()
		}
	}()
	target := c.addNodes(siteA, 1)[0]
	require.NoError(t, c.runJob(c.newJob(metadata.BuildReplicas, target)))
	c.requireNeedles(target.getShard())
}

func TestMaxIOPSTooLowForMaxShareIsRefused(t *testing.T) {
	config := store.DefaultConfig()
	config.Background.MaxIOPS = 1
	require.NoError(t, config.Validate())
	config.Background.MaxShare = 0.05
	require.ErrorContains(t, config.Validate(), "at least 4 with max_share 0.05")
}
