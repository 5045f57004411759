package directory

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// addJobTargets adds targetCounts to the usage of each draining node and disk, so that its drain waits for running jobs.
func addJobTargets(targetCounts map[cluster.DiskID]int64, status *protocol.SiteStatus) {
	for nodeIndex := range status.Nodes {
		node := &status.Nodes[nodeIndex]
		for _, id := range node.Node.Disks {
			if disk := findDiskStatus(node, id); node.Draining || disk.Draining {
				node.ShardCount += targetCounts[id]
				disk.ShardCount += targetCounts[id]
			}
		}
	}
}

// findDiskStatus returns an empty status for a healthy disk that node.Disks omits.
func findDiskStatus(node *protocol.NodeStatus, id cluster.DiskID) *protocol.DiskStatus {
	if index := slices.IndexFunc(node.Disks, func(listed protocol.DiskStatus) bool { return listed.Disk == id }); index >= 0 {
		return &node.Disks[index]
	}
	return &protocol.DiskStatus{}
}
