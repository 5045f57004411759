package directory_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestRebuiltDirectoryCommitsNoVersionBeforeItsNodesRegister(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.MaxClusterVersion, config.Detector.RepairGrace = int(cluster.Version5), units.Duration(20*time.Second)
		siteA, siteB := startCluster(t, config, 1, 2)
		siteA.nodes[0].writeVolume()
		oldNode := siteA.nodes[1]
		oldNode.editLocked(func() {
			oldNode.isPaused, oldNode.build = true, cluster.Build{Name: "previous", OldestVersion: cluster.Version1, NewestVersion: cluster.Version5}
		})
		siteA.stopDirectory()
		siteB.stopDirectory()
		siteA.config.MaxClusterVersion, siteB.members[0].options.Config.MaxClusterVersion = 0, 0
		siteB.startMember(siteB.members[0])
		siteA.bootstrapDirectory()
		siteA.awaitStatus("the import is complete", func(status protocol.SiteStatus) bool { return status.Directory.Imported })
		time.Sleep(2 * time.Second) // the leaders negotiate twice a second

		oldNode.editLocked(func() { oldNode.isPaused = false })
		siteA.awaitStatus("the old build is the blocker", func(status protocol.SiteStatus) bool {
			return status.Versions.Committed > cluster.Version5 || strings.Contains(status.Versions.Blocker, "previous")
		})
		require.Equal(t, cluster.Version5, siteA.getStatus().Versions.Committed)
		oldNode.editLocked(func() { oldNode.build = cluster.Build{} })
		siteA.awaitNewestVersion()
	})
}
