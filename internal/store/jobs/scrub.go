package jobs

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/panics"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/vfs"
	"github.com/mipic/haystore/internal/volume"
	"github.com/mipic/haystore/internal/wakeup"
)

// maxScrubSleep bounds how long scrubbing ignores a change in what a disk holds.
const maxScrubSleep = 10 * time.Minute

// minScrubSaveInterval spares small copies the two syncs of a save, which hold a hard disk's reads for 60 ms.
const minScrubSaveInterval = 5 * time.Minute

// scrubContinuously verifies each shard ScrubPeriod after it was built or last verified, one at a time.
func (r *Runner) scrubContinuously(ctx context.Context, disk *store.Disk) {
	if disk.AwaitMount(ctx) != nil {
		return
	}
	path, period := filepath.Join(disk.Path, store.ScrubFileName), r.config.ScrubPeriod.Get()
	times := r.loadScrubTimes(disk, path)
	saved, savedAt := maps.Clone(times), time.Time{}
	saveTimes := func() {
		if !maps.Equal(times, saved) {
			saved, savedAt = maps.Clone(times), time.Now()
			if err := vfs.WriteFileAtomically(disk.FS, path, times.encode()); err != nil {
				r.logger.Warn("cannot save the times of scrubbing", "disk", disk.Path, "error", err)
			}
		}
	}
	// The first sleep keeps scrubbing out of the way of a start, when caches are cold and repairs are due.
	longestSleep := min(maxScrubSleep, period/10)
	for sleep := longestSleep; ; {
		if wakeup.Sleep(ctx, sleep); ctx.Err() != nil {
			return
		}
		var oldest *store.Copy
		var totalBytes int64
		now := r.clock.GetWallTime()
		times, oldest, totalBytes = times.surveyShards(disk.ListCopies(), now, period)
		if sleep = longestSleep; oldest != nil {
			sleep = min(sleep, time.UnixMilli(times[oldest.GetInfo().Copy]).Add(period).Sub(now))
		}
		if sleep <= 0 && oldest != nil {
			if _, err := r.scrubCopy(ctx, oldest); ctx.Err() != nil {
				return
			} else if err != nil {
				r.logger.Warn("scrub step failed", "disk", disk.Path, "copy", oldest.GetInfo().Copy, "error", err)
			}
			times[oldest.GetInfo().Copy] = now.UnixMilli()
			r.metrics.scrubPasses.Add(float64(oldest.GetState().SizeBytes) / float64(max(totalBytes, 1)))
		}
		if time.Since(savedAt) >= min(minScrubSaveInterval, period) {
			saveTimes()
		}
	}
}

func (r *Runner) loadScrubTimes(disk *store.Disk, path string) (times scrubTimes) {
	encoded, err := vfs.ReadFile(disk.FS, path)
	if err == nil {
		times, err = parseScrubTimes(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.logger.Warn("scrubbing starts a new pass", "disk", disk.Path, "error", err)
	}
	return times
}

// surveyShards returns the times of exactly the given shards, and the one with the oldest, or nil.
func (t scrubTimes) surveyShards(shards []*store.Copy, now time.Time, period time.Duration) (current scrubTimes, oldest *store.Copy, totalBytes int64) {
	current = make(scrubTimes, len(shards))
	for _, held := range shards {
		id := held.GetInfo().Copy
		totalBytes += held.GetState().SizeBytes
		current[id] = t.getVerificationTime(id, held.BuiltAt, now, period).UnixMilli()
		if oldest == nil || current[id] < current[oldest.GetInfo().Copy] {
			oldest = held
		}
	}
	return current, oldest, totalBytes
}

// scrubDisks serves rpc.ScrubDisks. Concurrent calls take turns.
func (r *Runner) scrubDisks(ctx context.Context, _ rpc.Empty) (total rpc.ScrubResult, _ error) {
	if err := r.scrubSlot.Acquire(ctx, 1); err != nil {
		return total, err
	}
	defer r.scrubSlot.Release(1)
	var (
		disks errgroup.Group
		mutex sync.Mutex
	)
	for _, disk := range r.store.ListDisks() {
		disks.Go(func() error {
			firstErr := disk.AwaitMount(ctx)
			for _, held := range disk.ListCopies() {
				result, err := r.scrubCopy(ctx, held)
				if firstErr == nil {
					firstErr = err
				}
				mutex.Lock()
				total.VerifiedBytes += result.VerifiedBytes
				total.RepairedNeedles += result.RepairedNeedles
				total.DamagedCopies += result.DamagedCopies
				mutex.Unlock()
			}
			return firstErr
		})
	}
	err := disks.Wait()
	return total, err
}

// scrubCopy verifies a copy and repairs what it can. An error means that the copy could not be examined.
func (r *Runner) scrubCopy(ctx context.Context, held *store.Copy) (result rpc.ScrubResult, err error) {
	defer panics.Recover("scrub", &err)
	if ctx.Err() != nil {
		return result, context.Cause(ctx)
	}
	report, err := held.Verify(ctx, newPacer(held.Disk, rpc.PriorityScrub, func(byteCount int) {
		r.metrics.scrubbedBytes.Add(float64(byteCount))
		if held.Disk.IsFlash {
			r.metrics.scrubbedFlashBytes.Add(float64(byteCount))
		}
	}))
	held.Disk.RecordError(err)
	result.VerifiedBytes = report.VerifiedBytes
	switch {
	case errors.Is(err, volume.ErrClosed):
		return result, nil
	case isDamage(err):
		r.markDamaged(held, err)
	case err != nil:
		return result, err
	default:
		if report.MetadataErr != nil {
			r.metrics.repairs.WithLabelValues("metadata").Inc()
			r.logger.Warn("rewrote damaged metadata", "copy", held.GetInfo().Copy, "damage", report.MetadataErr)
		}
		result.RepairedNeedles = r.repairCopy(ctx, held, damage{needles: report.BadNeedles, parityRanges: report.BadRanges})
	}
	if held.IsDamaged() {
		result.DamagedCopies = 1
	}
	return result, nil
}
