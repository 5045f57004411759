package scrub

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/sys/panics"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// maxScrubSleep bounds how long scrubbing ignores a change in what a disk holds.
const maxScrubSleep = 10 * time.Minute

// peakDelayDivisor limits a scrub's wait for the end of a peak to that fraction of the period.
const peakDelayDivisor = 10

// minScrubSaveInterval avoids a save after each small shard. Its two syncs delay a hard disk's reads by 60 ms.
const minScrubSaveInterval = 5 * time.Minute

// scrubContinuously verifies each shard Period after it was built or last verified, one at a time.
func (s *Scrubber) scrubContinuously(ctx context.Context, disk *store.Disk) {
	if disk.AwaitMount(ctx) != nil {
		return
	}
	path, period := filepath.Join(disk.Path, store.ScrubFileName), s.Period
	times := s.loadScrubTimes(disk, path)
	saved, savedAt := maps.Clone(times), time.Time{}
	saveTimes := func() {
		if !maps.Equal(times, saved) {
			saved, savedAt = maps.Clone(times), time.Now()
			if err := vfs.WriteFileAtomically(disk.FS, path, times.encode()); err != nil {
				s.Logger.Warn("cannot save the times of scrubbing", "disk", disk.Path, "error", err)
			}
		}
	}
	// The first sleep keeps scrubbing out of the way of a start, when caches are cold and repairs are due.
	longestSleep := min(maxScrubSleep, period/10)
	limit := rateLimit{bytesPerSecond: s.MaxBytesPerSecond}
	var dueCount float64 // this disk's part of the gauge
	setDueCount := func(count float64) {
		s.metrics.dueDisks.Add(count - dueCount)
		dueCount = count
	}
	defer setDueCount(0)
	for sleep := longestSleep; ; {
		if wakeup.Sleep(ctx, sleep); ctx.Err() != nil {
			return
		}
		var oldest *store.Shard
		var totalBytes int64
		now := s.Clock.GetWallTime()
		times, oldest, totalBytes = times.selectShards(disk.ListShards(), now, period)
		if oldest != nil && !now.Before(time.UnixMilli(times[oldest.GetInfo().Shard]).Add(period)) {
			setDueCount(1)
		} else {
			setDueCount(0)
		}
		if sleep = longestSleep; oldest != nil {
			sleep = min(sleep, max(time.UnixMilli(times[oldest.GetInfo().Shard]).Add(period).Sub(now), time.Until(limit.nextStart)))
		}
		if sleep <= 0 && oldest != nil {
			if s.awaitEndOfPeak(ctx, time.UnixMilli(times[oldest.GetInfo().Shard]).Add(period+period/peakDelayDivisor)) {
				continue // the shard may have been replaced
			}
			limit.chargeShard(oldest.GetState().SizeBytes, time.Now())
			verifiedAt := now
			if _, err := s.scrubShard(ctx, oldest, metadata.PriorityScrub); ctx.Err() != nil {
				return
			} else if err != nil {
				s.Logger.Warn("scrub step failed", "disk", disk.Path, "copy", oldest.GetInfo().Shard, "error", err)
				verifiedAt = now.Add(longestSleep - period) // due again after longestSleep
			}
			times[oldest.GetInfo().Shard] = verifiedAt.UnixMilli()
			s.metrics.scrubPasses.Add(float64(oldest.GetState().SizeBytes) / float64(max(totalBytes, 1)))
		}
		if time.Since(savedAt) >= minScrubSaveInterval {
			saveTimes()
		}
	}
}

// awaitEndOfPeak returns at deadline at the latest, and reports whether it has waited.
func (s *Scrubber) awaitEndOfPeak(ctx context.Context, deadline time.Time) (hasWaited bool) {
	for ctx.Err() == nil && s.Store.IsSiteAtPeak() && s.Clock.GetWallTime().Before(deadline) {
		hasWaited = true
		wakeup.Sleep(ctx, protocol.HeartbeatInterval)
	}
	return hasWaited
}

func (s *Scrubber) loadScrubTimes(disk *store.Disk, path string) (times scrubTimes) {
	encoded, err := vfs.ReadFile(disk.FS, path)
	if err == nil {
		times, err = parseScrubTimes(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.Logger.Warn("scrubbing starts a new pass", "disk", disk.Path, "error", err)
	}
	return times
}

// selectShards returns the times of exactly the given shards, and the one with the oldest, or nil.
func (t scrubTimes) selectShards(shards []*store.Shard, now time.Time, period time.Duration) (current scrubTimes, oldest *store.Shard, totalBytes int64) {
	current = make(scrubTimes, len(shards))
	for _, shard := range shards {
		id := shard.GetInfo().Shard
		totalBytes += shard.GetState().SizeBytes
		current[id] = t.getVerificationTime(id, shard.BuiltAt, now, period).UnixMilli()
		if oldest == nil || current[id] < current[oldest.GetInfo().Shard] {
			oldest = shard
		}
	}
	return current, oldest, totalBytes
}

// scrubDisks serves protocol.ScrubDisks. Concurrent calls run one at a time on each disk. A hung disk fails the call
// once the others are done.
func (s *Scrubber) scrubDisks(ctx context.Context, _ protocol.Empty) (protocol.ScrubResult, error) {
	var (
		disks errgroup.Group
		mutex sync.Mutex
		total protocol.ScrubResult
	)
	scrubDisk := func(ctx context.Context, disk *store.Disk) error {
		stored, _ := s.scrubSlots.LoadOrStore(disk, semaphore.NewWeighted(1))
		slot := stored.(*semaphore.Weighted)
		if err := slot.Acquire(ctx, 1); err != nil {
			return err
		}
		defer slot.Release(1)
		firstErr := disk.AwaitMount(ctx)
		for _, shard := range disk.ListShards() {
			result, err := s.scrubShard(ctx, shard, metadata.PriorityScrub)
			if firstErr == nil {
				firstErr = err
			}
			mutex.Lock()
			total.VerifiedBytes += result.VerifiedBytes
			total.RepairedNeedles += result.RepairedNeedles
			total.DamagedShards += result.DamagedShards
			mutex.Unlock()
		}
		return firstErr
	}
	for _, disk := range s.Store.ListDisks() {
		disks.Go(func() error { return disk.RunUnlessHung(ctx, scrubDisk) })
	}
	err := disks.Wait()
	mutex.Lock() // the task of a hung disk may resume
	defer mutex.Unlock()
	return total, err
}

// scrubShard verifies a shard and repairs what it can. An error means that the shard could not be examined.
func (s *Scrubber) scrubShard(ctx context.Context, shard *store.Shard, priority metadata.JobPriority) (result protocol.ScrubResult, err error) {
	defer panics.Recover("scrub", &err)
	if ctx.Err() != nil {
		return result, context.Cause(ctx)
	}
	report, err := shard.Verify(ctx, shard.Disk.NewPacer(priority, func(byteCount int) {
		s.metrics.scrubbedBytes.Add(float64(byteCount))
		if shard.Disk.IsFlash {
			s.metrics.scrubbedFlashBytes.Add(float64(byteCount))
		}
	}))
	shard.Disk.RecordError(err)
	result.VerifiedBytes = report.VerifiedBytes
	switch {
	case errors.Is(err, volume.ErrClosed):
		return result, nil
	case store.IsDamage(err):
		s.markDamaged(shard, err)
	case err != nil:
		return result, err
	default:
		if report.MetadataErr != nil {
			s.metrics.repairs.WithLabelValues("metadata").Inc()
			s.Logger.Warn("rewrote damaged metadata", "copy", shard.GetInfo().Shard, "damage", report.MetadataErr)
		}
		result.RepairedNeedles = s.RepairShard(ctx, shard, Damage{Needles: report.BadNeedles, ParityRanges: report.BadRanges})
	}
	if shard.IsDamaged() {
		result.DamagedShards = 1
	}
	if ctx.Err() == nil { // a cancelled repair leaves bad needles unmarked
		shard.MarkVerified()
	}
	return result, nil
}

// verifyShard serves protocol.VerifyShard.
func (s *Scrubber) verifyShard(ctx context.Context, shard metadata.ShardAddress) (protocol.Empty, error) {
	for _, held := range s.Store.ListShards(shard.Volume) {
		if held.GetInfo().Shard == shard.Shard && held.Disk.ID == shard.Disk {
			// The removal of another shard waits for it.
			if _, err := s.scrubShard(ctx, held, metadata.PriorityRewrite); err != nil {
				return protocol.Empty{}, err
			}
			return protocol.Empty{}, context.Cause(ctx) // a cancelled repair leaves bad needles unmarked
		}
	}
	return protocol.Empty{}, errcode.ErrNotHeld
}
