package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

const skippedGatewayName = "diskless"

func (s *testSite) getUnreplayedLog(volume cluster.VolumeID) string {
	return mustCall(s, protocol.LocateDeleted, protocol.VolumeNeedles{Volume: volume}).UnreplayedLog
}

func restoreWithSkippedGateway(t *testing.T) (site *testSite, olderVolume cluster.VolumeID) {
	site, _ = startUpgradedCluster(t, 1)
	olderVolume = site.nodes[0].writeVolume().ID
	site.registerWithoutDisks(skippedGatewayName)
	site.saveBackup(skippedGatewayName)()
	site.awaitVolume(olderVolume, "replicated")
	require.NotEmpty(t, site.getUnreplayedLog(olderVolume))
	return site, olderVolume
}

func TestRemoveNodeSettlesAnUnregisteredSkippedGateway(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, volume := restoreWithSkippedGateway(t)
		_, err := callSite(site, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: "unknown"})
		require.ErrorContains(t, err, "has no node")
		mustCall(site, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: skippedGatewayName})
		waittest.WaitUntil(t, "no gateway is awaited", func() bool { return site.getUnreplayedLog(volume) == "" })
	})
}

func TestSkippedGatewayDoesNotBlockAVolumeNewerThanTheRestore(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := restoreWithSkippedGateway(t)
		require.Empty(t, site.getUnreplayedLog(site.nodes[0].writeVolume().ID))
	})
}
