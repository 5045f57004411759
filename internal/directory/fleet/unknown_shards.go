package fleet

import (
	"fmt"
	"maps"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
)

// HasUnknownShard reports whether a store has reported a shard of the volume that awaits its adoption.
func (f *Fleet) HasUnknownShard(volume cluster.VolumeID) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, shard := range f.unknownShards {
		if shard.report.Info.Volume == volume {
			return true
		}
	}
	return false
}

// CheckNoUnadoptableShard returns an error if a store may have needles of a volume that the state cannot adopt.
func (f *Fleet) CheckNoUnadoptableShard() error {
	meta := f.options.State.GetMeta()
	for _, shard := range f.listUnknownShards() {
		if isEmpty := shard.report.End == 0 && !shard.report.Damaged; isEmpty || meta.CanAdoptShard(shard.report) {
			continue
		}
		switch record, err := f.options.State.GetVolume(shard.report.Info.Volume); {
		case err != nil:
			return err
		case record == nil:
			return fmt.Errorf("volume %s on node %s: %s", shard.report.Info.Volume, f.GetDisk(shard.report.Disk).Node, unknownVolumeReason)
		}
	}
	return nil
}

// recordAdoptionAttempt dequeues shard, unless its volume has no record and its process still has the disk.
func (f *Fleet) recordAdoptionAttempt(shard unknownShard) {
	record, err := f.options.State.GetVolume(shard.report.Info.Volume)
	isCurrent := f.GetDisk(shard.report.Disk).Process == shard.process
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch key := shard.getKey(); {
	case err != nil || f.unknownShards[key] != shard:
	case record == nil && isCurrent:
		shard.isAttempted = true
		f.unknownShards[key] = shard
	default:
		delete(f.unknownShards, key)
	}
}

// dequeueAbsentShards removes the attempted shards of disk whose volumes an audit has not listed in unknownVolumes.
func (f *Fleet) dequeueAbsentShards(disk cluster.DiskID, unknownVolumes []cluster.VolumeID) {
	isPresent := map[cluster.VolumeID]bool{}
	for _, id := range unknownVolumes {
		isPresent[id] = true
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.unknownShards, func(key state.ShardKey, shard unknownShard) bool {
		return key.Disk == disk && shard.isAttempted && !isPresent[shard.report.Info.Volume]
	})
}
