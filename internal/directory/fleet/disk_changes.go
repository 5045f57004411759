package fleet

import (
	"maps"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
)

// diskChanges finds the disks whose volumes need another decision. It observes every planner input as well as the
// snapshots, because a decision can rest on a condition that begins and ends between two snapshots.
type diskChanges struct {
	latest  map[cluster.DiskID]planner.Disk
	changed map[cluster.DiskID]struct{}
}

func newDiskChanges() diskChanges {
	return diskChanges{latest: map[cluster.DiskID]planner.Disk{}, changed: map[cluster.DiskID]struct{}{}}
}

func (c diskChanges) observeDisks(disks map[cluster.DiskID]planner.Disk) {
	for id, disk := range disks {
		disk.IsSettled = false // a restart is no reason to read all of a disk's volumes
		known, isKnown := c.latest[id]
		if isKnown && known != disk || !isKnown && (disk.Availability != planner.Available || disk.Draining) {
			c.changed[id] = struct{}{}
		}
		c.latest[id] = disk
	}
}

// takeChangedDisks returns the disks that have changed since its previous call.
func (c diskChanges) takeChangedDisks(current snapshot) []cluster.DiskID {
	c.observeDisks(current.disks)
	defer clear(c.changed)
	return slices.Collect(maps.Keys(c.changed))
}
