package directory_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// isRouted reports whether readers of the volume are sent to the node's address.
func (n *fakeNode) isRouted(volume cluster.VolumeID) bool {
	holders := mustCall(n.testSite, protocol.LookupNeedle, cluster.NeedleKey{Volume: volume}).Nodes
	return slices.ContainsFunc(holders, func(holder metadata.NodeRecord) bool { return holder.Node.Endpoint == n.node.Endpoint })
}

func (n *fakeNode) restartWith(edit func()) {
	n.stop()
	n.editLocked(edit)
	n.startProcess()
}

func countContestedDisks(status protocol.SiteStatus) (count int) {
	for _, node := range status.Nodes {
		for _, disk := range node.Disks {
			if disk.Health == cluster.Suspect && strings.Contains(disk.Evidence, "several disks have ID") {
				count++
			}
		}
	}
	return count
}

// Failure kind 22.
func TestStaleCloneNeverDisplacesASilentDisk(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, volume, holders := startAuditedSite(t, 2)
		site.addNode()
		site.addNode()
		writeReplica, clone := holders[0], site.nodes[2]
		clone.restartWith(func() { clone.label = writeReplica.disk })
		site.awaitStatus("both disks are named", func(status protocol.SiteStatus) bool { return countContestedDisks(status) == 2 })
		for _, claimant := range []*fakeNode{writeReplica, clone} {
			require.Equal(t, []cluster.DiskID{writeReplica.disk}, mustCall(site, protocol.Heartbeat, claimant.newHeartbeat()).ClonedDisks)
			for _, placed := range claimant.openVolume().WriteReplicas[0] {
				require.NotContains(t, []string{writeReplica.node.Name, clone.node.Name}, placed.Node)
			}
		}

		writeReplica.editLocked(func() { writeReplica.isPaused = true })
		site.awaitStatus("the original is silent", func(status protocol.SiteStatus) bool { return status.Nodes[0].HeartbeatAge > 11*time.Second })
		require.True(t, writeReplica.isRouted(volume.ID))
		writeReplica.editLocked(func() { writeReplica.isPaused = false })

		clone.restartWith(func() { clone.label = 0 })
		site.awaitStatus("the clash has ended", func(status protocol.SiteStatus) bool { return countContestedDisks(status) == 0 })
		require.True(t, writeReplica.isRouted(volume.ID))
	})
}

func TestProcessThatLosesItsNameDuringAPauseKeepsItsShards(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, volume, holders := startAuditedSite(t, 2)
		site.addNode()
		writeReplica, namesake := holders[0], site.nodes[2]
		writeReplica.editLocked(func() { writeReplica.isPaused = true })
		namesake.stop()
		namesake.replaceDisk()
		namesake.restartWith(func() { namesake.node.Name = writeReplica.node.Name })
		site.awaitStatus("the namesake has the name", func(status protocol.SiteStatus) bool { return status.Nodes[0].Node.Endpoint == namesake.node.Endpoint })
		for _, disk := range site.getStatus().Nodes[0].Disks {
			require.False(t, disk.RepairDue, "a disk at another address is no replacement")
		}
		writeReplica.editLocked(func() { writeReplica.isPaused = false })
		waittest.WaitUntil(t, "the audit passes", func() bool { return len(site.listUnderReplicated()) == 0 })
		require.True(t, writeReplica.isRouted(volume.ID))
		site.awaitStatus("the clash is shown", func(status protocol.SiteStatus) bool {
			return status.Nodes[1].Node.Name == "a-0@"+writeReplica.node.Endpoint.Address && strings.Contains(status.Nodes[1].Evidence, `the name "a-0"`)
		})
	})
}

func TestRunningNamesakeDoesNotTakeOverDuringAPause(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, volume, holders := startAuditedSite(t, 2)
		site.addNode()
		writeReplica, namesake := holders[0], site.nodes[2]
		awaitDerivedName := func() {
			site.awaitStatus("the namesake is registered", func(status protocol.SiteStatus) bool { return status.Nodes[1].Node.Process == namesake.node.Process })
		}
		namesake.restartWith(func() { namesake.node.Name = writeReplica.node.Name })
		awaitDerivedName()
		writeReplica.editLocked(func() { writeReplica.isPaused = true })
		site.awaitStatus("the original is silent", func(status protocol.SiteStatus) bool { return status.Nodes[0].Health == cluster.Suspect })
		namesake.restartWith(func() {})
		awaitDerivedName()
		require.True(t, writeReplica.isRouted(volume.ID))
	})
}

func TestRestartAtAnotherAddressKeepsTheName(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 2)
		moved := site.nodes[0]
		moved.restartWith(func() { moved.node.Endpoint.Address = "127.0.0.1:0" })
		site.awaitStatus("the node has its new address", func(status protocol.SiteStatus) bool {
			return status.Nodes[0].Node.Endpoint == moved.node.Endpoint && status.Nodes[0].Disks[0].Inventoried
		})
		require.Len(t, site.getStatus().Nodes, 2)
	})
}

func TestMovedDiskIsReadWithoutAHealthStatusAndWrittenOnceItsOldNodeIsRemoved(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, volume, holders := startAuditedSite(t, 2)
		site.addNode()
		previous, next := holders[0], site.nodes[2]
		previous.stop()
		next.restartWith(func() { next.disk = previous.disk })
		waittest.WaitUntil(t, "the disk is read", func() bool { return next.isRouted(volume.ID) })
		require.NotEmpty(t, mustCall(site, protocol.Heartbeat, next.newHeartbeat()).ClonedDisks)
		waittest.WaitUntil(t, "the old node is removed", func() bool {
			_, err := callSite(site, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: previous.node.Name})
			return err == nil
		})
		require.Empty(t, mustCall(site, protocol.Heartbeat, next.newHeartbeat()).ClonedDisks)
		site.awaitVolume(volume.ID, "replicated")
		site.awaitVolume(next.writeVolume().ID, "replicated")
	})
}
