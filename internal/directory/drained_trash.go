package directory

import (
	"slices"

	"github.com/mipic/haystore/internal/directory/scheduler"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

const retainedTrashWarning = `the drain waits for trash that cannot be moved, until trash_retention ends or "admin compact --all --purge-trash" erases it in this site`

// addRetainedTrash adds the results of MeasureRetainedTrash and measureKeptFragments to the usage of each drained node and disk, so that its drain waits.
func (l *leader) addRetainedTrash(view state.View, status *protocol.SiteStatus) error {
	for nodeIndex := range status.Nodes {
		node := &status.Nodes[nodeIndex]
		isDiskDrained := func(disk protocol.DiskStatus) bool { return disk.Draining && disk.ShardCount == 0 }
		isNodeDrained, hasTrash := node.Draining && node.ShardCount == 0, false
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
			fragments, _, err := measureKeptFragments(view, id, scheduler.MaxRetiredVolumes)
			if err != nil {
				return err
			}
			hasTrash = hasTrash || trash.ShardCount > 0
			for _, usage := range []*protocol.Usage{&node.Usage, &disk.Usage} {
				usage.ShardCount += trash.ShardCount + fragments.ShardCount
				usage.StoredBytes += trash.StoredBytes + fragments.StoredBytes
			}
		}
		if hasTrash {
			status.Warnings = append(status.Warnings, protocol.Warning{Node: node.Node.Name, Text: retainedTrashWarning})
		}
	}
	return nil
}
