package directory_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestErasureWaitsForADiskThatIsMissingSinceARollback(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		rollBack := site.copyDisks(site.members)
		volume, holder := site.nodes[0].writeVolume().ID, site.nodes[1]
		site.awaitVolume(volume, "replicated")
		site.awaitMarks()
		holder.stop()
		rollBack()
		site.startMembers(site.members)
		site.addNode()
		site.registerWithoutDisks(holder.node.Name)
		site.awaitVolume(volume, "replicated")
		var located protocol.LocateDeletedResponse
		waittest.WaitUntil(t, "the directory has settled", func() bool {
			located = mustCall(site, protocol.LocateDeleted, protocol.VolumeNeedles{Volume: volume})
			return !located.HasOtherFiles || strings.Contains(located.Blocker, holder.disk.String())
		})
		require.Contains(t, located.Blocker, "is missing")
		mustCall(site, protocol.RemoveDisk, protocol.DiskRequest{Node: holder.node.Name, Disk: holder.disk.String()})
		site.requirePendingUntilDestroyed(volume, holder.node.Name)
	})
}
