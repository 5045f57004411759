package store

import (
	"sync"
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
	Disk         *Disk
	isDamaged    atomic.Bool
	repairCount  atomic.Int32
	isUnverified atomic.Bool
	isRescanning atomic.Bool
	// PatchMutex serializes repairs in place and purges, from the reads of their sources to their writes.
	PatchMutex sync.Mutex
	// BuiltAt is zero unless a job in this process has built the shard and read it back.
	BuiltAt time.Time
}

func (s *Shard) getName() volume.Name {
	info := s.GetInfo()
	return volume.Name{Volume: info.Volume, Shard: info.Shard}
}

// GetReport returns the shard's current state.
func (s *Shard) GetReport() metadata.ShardReport {
	isUnverified, state := s.isUnverified.Load(), s.GetState() // a verification marks damage before it ends
	report := metadata.ShardReport{
		Info: s.GetInfo(), Disk: s.Disk.ID, End: state.End, SizeBytes: state.SizeBytes,
		DroppedCount: state.DroppedCount, Open: state.IsOpen, Damaged: s.IsDamaged(),
		HasUnreadTail: state.UnreadBytes > 0 && s.MayHold(state.End), Purged: state.Purged, IsUnverified: isUnverified,
	}
	if report.Info.MissingCount > 0 {
		omitted := roaring.New()
		for sequence, extent := range s.GetIndex().IterateFrom(0) {
			if extent.Length == 0 {
				omitted.Add(uint32(sequence))
			}
		}
		report.Omitted = metadata.NewNeedleSet(omitted)
	}
	return report
}

// IsDamaged reports whether MarkDamaged was called.
func (s *Shard) IsDamaged() bool { return s.isDamaged.Load() }

// MarkDamaged asks the directory to replace a shard that cannot be repaired in place. Until then the shard takes no
// appends, but is still read, after the store's other shards of the volume.
func (s *Shard) MarkDamaged(cause error) {
	if s.isDamaged.Swap(true) {
		return
	}
	name := s.getName()
	s.Disk.logger.Error("copy is damaged", "volume", name.Volume, "copy", name.Shard, "error", cause)
	if s.GetState().IsOpen {
		s.Disk.store.claims.revokeClaim(name, addErrorCode(cause))
	}
	s.Disk.store.catalog.demoteShard(s)
	s.Disk.reporter.queueChange(s)
}

// BeginRepair makes audits count the shard as damaged until endRepair is called.
func (s *Shard) BeginRepair() (endRepair func()) {
	s.repairCount.Add(1)
	return func() { s.repairCount.Add(-1) }
}

// NeedsNeedle is false for a deleted needle of a replica. In a data fragment it, or its blank record, is still an input of every decoding.
func (s *Shard) NeedsNeedle(sequence cluster.Sequence) bool {
	info := s.GetInfo()
	return info.Form != cluster.Replica || !s.Disk.store.IsDeleted(cluster.NeedleKey{Volume: info.Volume, Sequence: sequence})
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
