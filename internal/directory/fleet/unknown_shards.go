package fleet

import "github.com/mipic/haystore/internal/cluster"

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
