package state

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// SetReservation sets Node.ReservedUntilUnix of those of the nodes that exist.
type SetReservation struct {
	Nodes     []string `cbor:"Nodes"`
	UntilUnix int64    `cbor:"UntilUnix"`
}

func (c SetReservation) applyTo(t *transaction) error {
	for _, name := range c.Nodes {
		if node := t.getNode(name); node != nil && node.ReservedUntilUnix != c.UntilUnix {
			node.ReservedUntilUnix = c.UntilUnix
			t.putNode(node)
		}
	}
	return nil
}

// IsReserved reports whether an operator has permission to stop the node.
func (n Node) IsReserved(now time.Time) bool { return now.Unix() < n.ReservedUntilUnix }

// SetDiskDraining starts or stops moving a disk's shards away.
type SetDiskDraining struct {
	Disk         cluster.DiskID `cbor:"Disk"`
	Draining     bool           `cbor:"Draining"`
	IsForced     bool           `cbor:"IsForced,omitempty" since:"4"`
	BaseRevision *uint64        `cbor:"BaseRevision,omitempty" since:"5"`
}

func (c SetDiskDraining) applyTo(t *transaction) error {
	if t.getDisk(c.Disk) == nil {
		return newConflict("disk %s is not registered", c.Disk)
	}
	disk := t.editDisk(c.Disk)
	isEqual := disk.Draining == c.Draining && disk.IsDrainForced == (c.Draining && c.IsForced)
	if err := t.reviseSetting(&disk.DrainRevision, c.BaseRevision, isEqual, "the drain of disk "+c.Disk.String()); err != nil {
		return err
	}
	disk.Draining, disk.IsDrainForced = c.Draining, c.Draining && c.IsForced
	return nil
}

// AbandonDisk gives up a disk that its node no longer reports. Its shards are rebuilt without delay.
type AbandonDisk struct {
	Disk cluster.DiskID `cbor:"Disk"`
}

func (c AbandonDisk) applyTo(t *transaction) error {
	if disk := t.getDisk(c.Disk); disk == nil || !disk.Detached {
		return newConflict("disk %s is unknown, or a node still reports it", c.Disk)
	}
	t.detachDisk(c.Disk, true)
	disk := t.editDisk(c.Disk)
	disk.Draining, disk.IsDrainForced = false, false
	return nil
}
