package store

import (
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/volume"
)

// Shard is a mounted replica or fragment. It needs no release and stays safe to use after a removal order, from
// when its I/O fails with volume.ErrClosed. Only the store appends to it, closes it and removes it.
type Shard struct {
	*volume.Shard
	Disk        *Disk
	isDamaged   atomic.Bool
	repairCount atomic.Int32
	// BuiltAt is zero unless a job in this process has built the shard and read it back.
	BuiltAt time.Time
}

func (c *Shard) getName() volume.Name {
	info := c.GetInfo()
	return volume.Name{Volume: info.Volume, Shard: info.Shard}
}

// GetReport returns the shard's current state.
func (c *Shard) GetReport() metadata.ShardReport {
	state := c.GetState()
	report := metadata.ShardReport{
		Info: c.GetInfo(), Disk: c.Disk.ID, End: state.End, SizeBytes: state.SizeBytes,
		DroppedCount: state.DroppedCount, Open: state.IsOpen, Damaged: c.IsDamaged(),
		HasUnreadTail: state.UnreadBytes > 0 && c.MayHold(state.End),
	}
	if report.Info.MissingCount > 0 {
		omitted := roaring.New()
		for sequence, extent := range c.GetIndex().IterateFrom(0) {
			if extent.Length == 0 {
				omitted.Add(uint32(sequence))
			}
		}
		report.Omitted = metadata.NewNeedleSet(omitted)
	}
	return report
}

// IsDamaged reports whether MarkDamaged was called.
func (c *Shard) IsDamaged() bool { return c.isDamaged.Load() }

// MarkDamaged asks the directory to replace a shard that cannot be repaired in place. Until then the shard takes no
// appends, but is still read, after the store's other shards of the volume.
func (c *Shard) MarkDamaged(cause error) {
	if c.isDamaged.Swap(true) {
		return
	}
	name := c.getName()
	c.Disk.logger.Error("copy is damaged", "volume", name.Volume, "copy", name.Shard, "error", cause)
	if c.GetState().IsOpen {
		c.Disk.store.claims.revokeClaim(name, addErrorCode(cause))
	}
	c.Disk.store.catalog.demoteShard(c)
	c.Disk.reporter.queueChange(c)
}

// BeginRepair makes audits count the shard as damaged until endRepair is called.
func (c *Shard) BeginRepair() (endRepair func()) {
	c.repairCount.Add(1)
	return func() { c.repairCount.Add(-1) }
}

// NeedsNeedle is false for a deleted needle of a replica. In a data fragment it is still an input of every decoding.
func (c *Shard) NeedsNeedle(sequence cluster.Sequence) bool {
	info := c.GetInfo()
	return info.Form != cluster.Replica || !c.Disk.store.IsDeleted(cluster.NeedleKey{Volume: info.Volume, Sequence: sequence})
}

// ListShards returns the store's shards of a volume in the order in which reads try them. The list is read-only.
func (s *Store) ListShards(id cluster.VolumeID) []*Shard {
	if held := s.catalog.findVolume(id); held != nil {
		return *held.shards.Load()
	}
	return nil
}

// FindShardByID returns nil if the shard is not mounted.
func (s *Store) FindShardByID(volumeID cluster.VolumeID, shardID cluster.ShardID) *Shard {
	for _, shard := range s.ListShards(volumeID) {
		if shard.GetInfo().Shard == shardID {
			return shard
		}
	}
	return nil
}
