package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/store/lease"
)

// catalog maps each volume to its shards on all disks and to its lease. Lookups take no lock.
type catalog struct {
	leases *lease.Client
	// volumes maps cluster.VolumeID to *heldVolume.
	volumes sync.Map
	// mutex serializes changes.
	mutex sync.Mutex
}

// heldVolume is a volume of which the store has a shard. It has several during a compaction or a move.
type heldVolume struct {
	id    cluster.VolumeID
	lease *lease.Volume
	// shards is replaced, never modified. The newest shard is first, and damaged ones are last.
	shards atomic.Pointer[[]*Shard]
	// readCount belongs to readRates.
	readCount atomic.Uint32
}

func (c *catalog) findVolume(id cluster.VolumeID) *heldVolume {
	value, _ := c.volumes.Load(id)
	held, _ := value.(*heldVolume)
	return held
}

func (c *catalog) addShard(added *Shard) {
	c.updateShards(added, func(shards []*Shard) []*Shard { return slices.Insert(shards, 0, added) })
}

func (c *catalog) removeShard(removed *Shard) {
	c.updateShards(removed, func(shards []*Shard) []*Shard {
		return slices.DeleteFunc(shards, func(shard *Shard) bool { return shard == removed })
	})
}

func (c *catalog) demoteShard(damaged *Shard) {
	c.updateShards(damaged, func(shards []*Shard) []*Shard {
		if index := slices.Index(shards, damaged); index >= 0 {
			return append(slices.Delete(shards, index, index+1), damaged)
		}
		return shards
	})
}

// updateShards changes the list of subject's volume. The volume is leased for as long as the list is not empty.
func (c *catalog) updateShards(subject *Shard, update func([]*Shard) []*Shard) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id := subject.GetInfo().Volume
	held := c.findVolume(id)
	if held == nil {
		if shards := update(nil); len(shards) > 0 {
			held = &heldVolume{id: id, lease: c.leases.AcquireVolume(id)}
			held.shards.Store(&shards)
			c.volumes.Store(id, held)
		}
		return
	}
	shards := update(slices.Clone(*held.shards.Load()))
	held.shards.Store(&shards)
	if len(shards) == 0 {
		c.volumes.Delete(id)
		c.leases.ReleaseVolume(held.lease)
	}
}
