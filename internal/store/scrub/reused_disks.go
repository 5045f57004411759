package scrub

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// verificationInterval spaces the passes, of which later ones find a shard that could not be examined or opened.
const verificationInterval = 30 * time.Second

// verifyReusedDisk reads the unverified shards as fast as the disk queue permits, whatever Period and MaxBytesPerSecond are.
func (s *Scrubber) verifyReusedDisk(ctx context.Context, disk *store.Disk) {
	if !disk.IsReused() || disk.AwaitMount(ctx) != nil {
		return
	}
	// The directory recognizes a reused shard only if it is unverified in its first report.
	for ctx.Err() == nil && !disk.HasSentInventory() {
		wakeup.Sleep(ctx, protocol.HeartbeatInterval)
	}
	isSaved, savedAt := false, time.Now()
	saveMark := func() {
		err := disk.SaveVerificationMark()
		if isSaved, savedAt = err == nil, time.Now(); !isSaved {
			s.Logger.Warn("cannot save the progress of the verification", "disk", disk.Path, "error", err)
		}
	}
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, verificationInterval) {
		for _, shard := range disk.ListUnverifiedShards() {
			if _, err := s.scrubShard(ctx, shard, metadata.PriorityScrub); ctx.Err() != nil {
				break
			} else if err != nil {
				s.Logger.Warn("cannot verify a reused shard", "disk", disk.Path, "copy", shard.GetInfo().Shard, "error", err)
			}
			if isSaved = false; time.Since(savedAt) >= minScrubSaveInterval {
				saveMark()
			}
		}
		if !isSaved {
			saveMark()
		}
	}
}
