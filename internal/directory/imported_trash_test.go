package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestRebuildKeepsTrashUntilItsOwnSiteIsCompacted(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.TrashRetention = units.Duration(time.Hour)
		siteA, siteB := startCluster(t, config, 1, 2)
		siteA.awaitNewestVersion()
		siteB.awaitNewestVersion()
		volume := siteA.nodes[0].writeVolume().ID
		siteA.deleteRange(volume, 0, 100)
		siteB.awaitVolume(volume, "replicated")
		require.Zero(t, siteB.runOperation(protocol.OperationCompact).FailedCount)
		require.Empty(t, siteB.listFiles(volume))

		siteA.stopDirectory()
		siteA.bootstrapDirectory()
		holder := siteA.nodes[0]
		waittest.WaitUntil(t, "the first removal attempt has ended", func() bool {
			return holder.candidateInspectionCount.Load() >= 2 || len(siteA.listFiles(volume)) < cluster.ReplicasPerSite
		})
		require.Len(t, siteA.listFiles(volume), cluster.ReplicasPerSite)

		countShards := func() int64 {
			return mustCall(siteA, protocol.GetSiteStatus, protocol.SiteStatusRequest{Node: holder.node.Name}).Nodes[0].ShardCount
		}
		mustCall(siteA, protocol.DrainNode, protocol.DrainNodeRequest{Name: holder.node.Name, Draining: true, Force: true})
		require.EqualValues(t, 1, countShards(), "the drain must wait for the trash")

		siteA.runOperation(protocol.OperationCompact)
		require.Zero(t, countShards())
		waittest.WaitUntil(t, "site a has erased its trash", func() bool { return len(siteA.listFiles(volume)) == 0 })
	})
}
