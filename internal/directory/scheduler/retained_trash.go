package scheduler

import (
	"math"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// MaxRetiredVolumes bounds the records that a status call reads for one drained disk.
const MaxRetiredVolumes = 10_000

// MeasureRetainedTrash sums the shards that a drained disk keeps for the trash of volumes that an import marked as empty.
// They are retired, so state.Disk.ShardCount omits them, and no job moves them.
func (s *Scheduler) MeasureRetainedTrash(view state.View, disk cluster.DiskID) (usage protocol.Usage, _ error) {
	ids, err := view.ListDiskVolumeIDs(disk, 0, MaxRetiredVolumes)
	if err != nil {
		return usage, err
	}
	assessed := assessment{Input: planner.Input{Policy: s.options.Policy, Now: s.options.State.Clock.GetWallTime()}}
	earlier, later := s.options.State.GetClockCorrection(assessed.Now)
	assessed.ClockCorrection, assessed.ClockSpread = earlier, later-earlier
	for _, id := range ids {
		if assessed.Volume, err = view.GetVolume(id); err != nil {
			return usage, err
		} else if assessed.Volume == nil || !assessed.Volume.Empty {
			continue
		}
		if assessed.Tombstones, assessed.Trash, err = view.GetTrash(id, assessed.GetTrashSinceUnix(), math.MaxInt64); err != nil {
			return usage, err
		} else if s.hasCompactionMark(&assessed) || assessed.Trash.CardinalityInRange(0, uint64(assessed.Volume.FinalLength)) == 0 {
			continue
		}
		for _, shard := range assessed.Volume.Shards {
			if shard.Disk == disk {
				usage.ShardCount++
				usage.StoredBytes += shard.SizeBytes
			}
		}
	}
	return usage, nil
}
