package directory_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestDrainCountsTheShardOfARunningJob(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _, holders := startAuditedSite(t, 3)
		var isRunning atomic.Bool
		site.interceptJobs(func(ctx context.Context) error {
			isRunning.Store(true)
			<-ctx.Done()
			return ctx.Err()
		})
		mustCall(site, protocol.DrainNode, protocol.DrainNodeRequest{Name: holders[0].node.Name, Draining: true})
		waittest.WaitUntil(t, "the move runs", isRunning.Load)
		for _, target := range site.nodes {
			if !slices.Contains(holders[:], target) {
				mustCall(site, protocol.DrainNode, protocol.DrainNodeRequest{Name: target.node.Name, Draining: true, Force: true})
				status := mustCall(site, protocol.GetSiteStatus, protocol.SiteStatusRequest{Node: target.node.Name}).Nodes[0]
				require.EqualValues(t, 1, status.ShardCount)
				require.EqualValues(t, 1, status.Disks[0].ShardCount)
			}
		}
	})
}
