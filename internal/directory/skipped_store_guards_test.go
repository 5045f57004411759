package directory_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestSkippedHoldersOfAnUnknownVolumeFailTheAuditAndNeedForce(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		restoreBackup := siteB.saveBackup()
		siteA.nodes[0].writeVolume()
		for _, node := range slices.Concat(siteA.nodes, siteB.nodes) {
			node.stop()
		}
		restoreBackup()
		siteA.awaitStatus("the backup is imported", func(status protocol.SiteStatus) bool { return status.Directory.Imported })
		for _, name := range []string{"a-0", "a-1"} {
			_, err := callSite(siteA, protocol.AuditVolumes, protocol.PageRequest{})
			assert.ErrorContains(t, err, "the restore skipped node "+name)
			assert.True(t, siteA.getStatus().Volumes.IsCounting, "status must not report the data as safe")
			_, err = callSite(siteA, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: name})
			require.ErrorContains(t, err, "may hold the last copy")
			mustCall(siteA, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: name, Force: true})
		}
		require.Empty(t, siteA.listUnderReplicated())
		siteA.awaitStatus("the counts are confirmed", func(status protocol.SiteStatus) bool { return !status.Volumes.IsCounting })
	})
}
