package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/store/lease"
)

// catalog maps each volume to its copies on all disks and to its lease. Lookups take no lock.
type catalog struct {
	leases *lease.Client
	// volumes maps cluster.VolumeID to *heldVolume.
	volumes sync.Map
	// mutex serializes changes.
	mutex sync.Mutex
}

// heldVolume is a volume of which the store has a copy. It has several during a compaction or a move.
type heldVolume struct {
	id    cluster.VolumeID
	lease *lease.Volume
	// copies is replaced, never modified. The newest copy is first, and damaged ones are last.
	copies atomic.Pointer[[]*Copy]
	// readCount belongs to readRates.
	readCount atomic.Uint32
}

func (c *catalog) findVolume(id cluster.VolumeID) *heldVolume {
	value, _ := c.volumes.Load(id)
	held, _ := value.(*heldVolume)
	return held
}

func (c *catalog) addCopy(added *Copy) {
	c.updateCopies(added, func(copies []*Copy) []*Copy { return slices.Insert(copies, 0, added) })
}

func (c *catalog) removeCopy(removed *Copy) {
	c.updateCopies(removed, func(copies []*Copy) []*Copy {
		return slices.DeleteFunc(copies, func(held *Copy) bool { return held == removed })
	})
}

func (c *catalog) demoteCopy(damaged *Copy) {
	c.updateCopies(damaged, func(copies []*Copy) []*Copy {
		if index := slices.Index(copies, damaged); index >= 0 {
			return append(slices.Delete(copies, index, index+1), damaged)
		}
		return copies
	})
}

// updateCopies changes the list of subject's volume. The volume is leased for as long as the list is not empty.
func (c *catalog) updateCopies(subject *Copy, update func([]*Copy) []*Copy) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id := subject.GetInfo().Volume
	held := c.findVolume(id)
	if held == nil {
		if copies := update(nil); len(copies) > 0 {
			held = &heldVolume{id: id, lease: c.leases.AcquireVolume(id)}
			held.copies.Store(&copies)
			c.volumes.Store(id, held)
		}
		return
	}
	copies := update(slices.Clone(*held.copies.Load()))
	held.copies.Store(&copies)
	if len(copies) == 0 {
		c.volumes.Delete(id)
		c.leases.ReleaseVolume(held.lease)
	}
}
