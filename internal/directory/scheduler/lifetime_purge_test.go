package scheduler

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
)

// The bytes that each fragment transfers for a deleted byte of its stripe. Their sum is from BenchmarkPurgeTransfer.
const dataTransferFactor, parityTransferFactor = 5, 3

// purgeRecord stands for Scheduler.runPurge. The simulated deletes are a prefix of the volume, so a count identifies them.
func (s *lifetimeSite) purgeRecord(v *lifetimeVolume, assessed *assessment) {
	command, deletedCount := assessed.NewPurgeRecord(assessed.Purge), v.countDeletes(s.now.Add(-trashRetention))
	var byteCount int64
	for _, stored := range slices.Concat(assessed.Purge.Parity, assessed.Purge.Data) {
		start, _ := stored.GetRange()
		purged := metadata.PurgeSummary{Count: uint32(min(stored.End, deletedCount)-min(start, deletedCount)) - stored.DroppedCount}
		command.Shards = append(command.Shards, state.PurgedShard{Shard: stored.GetKey(), Process: lifetimeProcess, Purged: purged})
		if stored.Stripe == nil || stored.IsParity() {
			byteCount = max(byteCount, int64(purged.Count-stored.Purged.Count)*v.volumePool.needleBytes)
		}
		switch {
		case s.disks[stored.Disk].IsFlash:
		case stored.Stripe == nil:
			s.totals.transferBytes[purgePurpose] += byteCount
		case !stored.IsParity():
			s.totals.transferBytes[purgePurpose] += dataTransferFactor * byteCount
		default:
			s.totals.transferBytes[purgePurpose] += parityTransferFactor * byteCount
		}
	}
	s.observeDelays(v)
	s.applyCommand(v, command)
	v.oldestDeleteAt = v.getDeleteTime(s.countErased(v))
}
