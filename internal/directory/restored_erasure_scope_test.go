package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestErasureAfterARestoreSearchesOnlyTheVolumesOfTheWriter(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		site.nodes[1].writeVolume()
		earlier := site.nodes[0].writeVolume().ID
		restoreBackup := site.saveBackup()
		adopted, ofOtherWriter := site.nodes[0].writeVolume().ID, site.nodes[1].writeVolume().ID
		restoreBackup()
		site.awaitAdoption(adopted, 100)
		site.awaitAdoption(ofOtherWriter, 100)
		for _, id := range []cluster.VolumeID{earlier, adopted} { // the links of either may be lost
			require.Equal(t, []cluster.VolumeID{earlier, adopted}, mustCall(site, protocol.ListConcurrentVolumes, id).Volumes)
		}
	})
}
