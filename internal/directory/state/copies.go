package state

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
)

// ReportCopies records what a store found on one disk.
type ReportCopies struct {
	Process cluster.ProcessID `cbor:"Process"`
	Disk    cluster.DiskID    `cbor:"Disk"`
	Copies  []rpc.CopyReport  `cbor:"Copies"`
	// Lost lists committed copies that the disk's inventory lacks. They are adopted again if they reappear.
	Lost []CopyKey `cbor:"Lost"`
	// CompletesInventory is set on the last command for an inventory.
	CompletesInventory bool `cbor:"CompletesInventory"`
}

func (c ReportCopies) applyTo(t *transaction) error {
	if !t.meta.IsImported() {
		return ErrNotImported
	}
	disk := t.getDisk(c.Disk)
	if disk == nil || disk.Detached {
		return newConflict("disk %s is not registered", c.Disk)
	}
	if node := t.getNode(disk.Node); node == nil || node.Node.Process != c.Process {
		return newConflict("disk %s belongs to node %q, which does not run process %s", c.Disk, disk.Node, c.Process)
	}
	for _, report := range c.Copies {
		report.Disk = c.Disk
		t.recordCopy(report)
	}
	// A repeated inventory is older than the copies that were placed after its first commit.
	if disk.InventoryProcess == c.Process {
		return nil
	}
	for _, key := range c.Lost {
		if volume := t.getVolume(key.Volume); volume != nil {
			t.updateVolume(volume, func(volume *Volume) {
				volume.Copies = slices.DeleteFunc(volume.Copies, func(stored Copy) bool {
					return stored.ID == key.Copy && stored.Disk == c.Disk
				})
			})
		}
	}
	if c.CompletesInventory {
		t.editDisk(c.Disk).InventoryProcess = c.Process
	}
	return nil
}

// recordCopy updates a known copy, orders the removal of a retired one, and adopts any other. A copy that it
// cannot explain stays on its disk.
func (t *transaction) recordCopy(report rpc.CopyReport) {
	info := report.Info
	if t.isRetired(info.Copy) {
		// A pending order keeps its version, by which it falls due and by which operations wait for it.
		if !t.hasKey(makeCopyKey(prefixRemoval, report.Disk, info.Volume, info.Copy)) {
			t.orderRemoval(report.Disk, info.Volume, info.Copy)
		}
		return
	}
	volume := t.getVolume(info.Volume)
	if volume == nil || info.Fragment >= cluster.StripeFragments || volume.Job.hasTarget(info.Copy) {
		return
	}
	t.updateVolume(volume, func(volume *Volume) {
		switch stored := volume.FindCopy(info.Copy); {
		case stored == nil && info.Salt == volume.Volume.Salt:
			volume.Copies = append(volume.Copies, newCopy(report))
			volume.Generation = max(volume.Generation, info.Generation)
		case stored != nil && stored.Disk == report.Disk:
			stored.mergeReport(report)
		}
	})
}

// mergeReport tolerates reordered reports: a copy never reopens, and damage is never forgotten.
func (c *Copy) mergeReport(report rpc.CopyReport) {
	isTruncatedFragment := c.Stripe != nil && report.End < c.End
	c.Damaged = c.Damaged || report.Damaged || isTruncatedFragment
	if !report.Open {
		c.Open, c.End, c.SizeBytes = false, report.End, report.SizeBytes
	}
}

// AcknowledgeRemovals ends removal orders that a store has carried out.
type AcknowledgeRemovals struct {
	Orders []rpc.RemovalOrder `cbor:"Orders"`
}

func (c AcknowledgeRemovals) applyTo(t *transaction) error {
	for _, order := range c.Orders {
		t.deleteKey(makeCopyKey(prefixRemoval, order.Disk, order.Volume, order.Copy))
	}
	return nil
}
