package directory_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestListingFailsWhileASkippedStoreMayHoldAnUnknownVolume(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		restoreBackup := siteB.saveBackup()
		newer, nodes := siteA.nodes[0].writeVolume().ID, slices.Concat(siteA.nodes, siteB.nodes)
		for _, node := range nodes {
			node.stop()
		}
		restoreBackup()
		siteA.awaitStatus("the backup is imported", func(status protocol.SiteStatus) bool { return status.Directory.Imported })
		for _, request := range []protocol.ListVolumesRequest{{OmitDropped: true}, {WrittenDuring: &protocol.Period{}}} {
			_, err := callSite(siteA, protocol.ListVolumes, request)
			require.ErrorContains(t, err, "the restore skipped node a-0")
		}
		for _, node := range nodes {
			node.startProcess()
		}
		var listing protocol.ListVolumesResponse
		waittest.WaitUntil(t, "the listing succeeds", func() bool {
			var err error
			listing, err = callSite(siteA, protocol.ListVolumes, protocol.ListVolumesRequest{OmitDropped: true})
			return err == nil
		})
		require.Len(t, listing.Volumes, 1)
		require.Equal(t, newer, listing.Volumes[0].Volume.ID)
	})
}
