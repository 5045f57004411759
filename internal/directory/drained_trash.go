package directory

import (
	"slices"

	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

const retainedTrashWarning = `the drain waits for trash that cannot be moved, until trash_retention ends or "admin compact" erases it in this site`

// addRetainedTrash adds the result of MeasureRetainedTrash to the usage of each drained node and disk, so that its drain waits.
func (l *leader) addRetainedTrash(view state.View, status *protocol.SiteStatus) error {
	for nodeIndex := range status.Nodes {
		node := &status.Nodes[nodeIndex]
		isDiskDrained := func(disk protocol.DiskStatus) bool { return disk.Draining && disk.ShardCount == 0 }
		isNodeDrained, previousCount := node.Draining && node.ShardCount == 0, node.ShardCount
		if node.RepairDue || !isNodeDrained && !slices.ContainsFunc(node.Disks, isDiskDrained) {
			continue
		}
		for _, id := range node.Node.Disks {
			disk := findDiskStatus(node, id)
			if disk.RepairDue || !isNodeDrained && !isDiskDrained(*disk) {
				continue
			}
			trash, err := l.MeasureRetainedTrash(view, id)
			if err != nil {
				return err
			}
			for _, usage := range []*protocol.Usage{&node.Usage, &disk.Usage} {
				usage.ShardCount += trash.ShardCount
				usage.StoredBytes += trash.StoredBytes
			}
		}
		if node.ShardCount > previousCount {
			status.Warnings = append(status.Warnings, protocol.Warning{Node: node.Node.Name, Text: retainedTrashWarning})
		}
	}
	return nil
}
