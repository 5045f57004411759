package directory_test

import (
	"slices"
	"testing"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// Such a disk is awaited until it is removed, so the operator has to see it.
func TestStatusListsAMissingDiskWithoutShards(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 2)
		node := site.nodes[0]
		awaitDisk := func(isExpected func(protocol.DiskStatus) bool) {
			site.awaitStatus("the disk is listed", func(status protocol.SiteStatus) bool { return slices.ContainsFunc(status.Nodes[0].Disks, isExpected) })
		}
		node.stop()
		first := node.disk
		node.replaceDisk()
		second := node.disk
		node.startProcess()
		site.awaitStatus("the second disk is registered", func(status protocol.SiteStatus) bool { return slices.Contains(status.Nodes[0].Node.Disks, second) })
		node.stop()
		node.editLocked(func() { node.disk = first })
		node.startProcess()
		awaitDisk(func(disk protocol.DiskStatus) bool { return disk.Disk == second && disk.Missing })
	})
}
