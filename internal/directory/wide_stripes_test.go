package directory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestStripeIsWidenedAfterTheCommitOfVersion6(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.MaxClusterVersion, config.ConvertAfter, config.WideStripesAfter = int(cluster.Version5), 0, units.Duration(time.Second)
		site, peer := startCluster(t, config, 1, cluster.WideFragments+1)
		id := site.nodes[0].writeVolume().ID
		site.awaitVolume(id, "striped")
		time.Sleep(10 * time.Second)
		require.Len(t, site.listFiles(id), cluster.NarrowFragments)
		require.Zero(t, site.getStatus().Jobs.FailedCount)

		for _, upgraded := range []*testSite{site, peer} {
			upgraded.stopDirectory()
			upgraded.members[0].options.Config.MaxClusterVersion = 0
			upgraded.startMember(upgraded.members[0])
		}
		waittest.WaitUntil(t, "only a wide stripe is left", func() bool {
			shards := site.getVolume(id).Shards
			return len(shards) == cluster.WideFragments && shards[0].Info.Stripe.GetWidth() == cluster.WideWidth && len(site.listFiles(id)) == len(shards)
		})
		require.EqualValues(t, 1, site.getStatus().Volumes.Wide)

		holders := site.getVolume(id).Shards
		for _, holder := range holders[:cluster.ParityFragments] {
			require.Empty(t, mustCall(site, protocol.CheckRestart, protocol.CheckRestartRequest{Name: holder.Node, Reservation: time.Minute}).Reasons)
		}
		reasons := mustCall(site, protocol.CheckRestart, protocol.CheckRestartRequest{Name: holders[cluster.ParityFragments].Node}).Reasons
		require.True(t, slices.Contains(reasons, "volume "+id.String()+" would be unreadable in this site"), "%q", reasons)
	})
}
