package jobs

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/panics"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/vfs"
	"github.com/mipic/haystore/internal/volume"
	"github.com/mipic/haystore/internal/wakeup"
)

// maxScrubSleep bounds how long scrubbing ignores a change in what a disk holds.
const maxScrubSleep = 10 * time.Minute

// minCursorSaveInterval spares small copies the two syncs of a save, which hold a hard disk's reads for 60 ms.
const minCursorSaveInterval = 5 * time.Minute

// scrubContinuously verifies one copy at a time, and spaces them so that a pass over the disk takes ScrubPeriod.
func (r *Runner) scrubContinuously(ctx context.Context, disk *store.Disk) {
	if disk.AwaitMount(ctx) != nil {
		return
	}
	path, period := filepath.Join(disk.Path, scrubCursorFile), r.config.ScrubPeriod.Get()
	cursor := r.loadScrubCursor(disk, path)
	// The first sleep keeps scrubbing out of the way of a start, when caches are cold and repairs are due.
	longestSleep := min(maxScrubSleep, period/10)
	var savedAt time.Time
	for sleep := longestSleep; ; {
		if wakeup.Sleep(ctx, sleep); ctx.Err() != nil {
			return
		}
		next, totalBytes := findNextCopy(disk.ListCopies(), cursor.copy)
		if sleep = min(cursor.computeDelay(time.Now(), period, totalBytes), longestSleep); next == nil {
			sleep = longestSleep
		}
		if sleep > 0 {
			continue
		}
		if next.GetInfo().Copy <= cursor.copy {
			r.metrics.scrubPasses.Inc()
		}
		cursor = scrubCursor{copy: next.GetInfo().Copy, sizeBytes: next.GetState().SizeBytes, startedAt: time.Now()}
		_, err := r.scrubCopy(ctx, next)
		if ctx.Err() != nil {
			return
		}
		if time.Since(savedAt) >= minCursorSaveInterval {
			err, savedAt = errors.Join(err, vfs.WriteFileAtomically(disk.FS, path, cursor.encode())), time.Now()
		}
		if err != nil {
			r.logger.Warn("scrub step failed", "disk", disk.Path, "copy", cursor.copy, "error", err)
		}
	}
}

func (r *Runner) loadScrubCursor(disk *store.Disk, path string) (cursor scrubCursor) {
	encoded, err := vfs.ReadFile(disk.FS, path)
	if err == nil {
		cursor, err = parseScrubCursor(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.logger.Warn("scrubbing starts a new pass", "disk", disk.Path, "error", err)
	}
	return cursor
}

// findNextCopy returns the copy whose ID follows previous in cyclic order, or nil if there are no copies.
func findNextCopy(copies []*store.Copy, previous cluster.CopyID) (next *store.Copy, totalBytes int64) {
	for _, held := range copies {
		totalBytes += held.GetState().SizeBytes
		// Unsigned wraparound puts the IDs up to previous last.
		if next == nil || held.GetInfo().Copy-previous-1 < next.GetInfo().Copy-previous-1 {
			next = held
		}
	}
	return next, totalBytes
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
	report, err := held.Verify(ctx, newPacer(held.Disk, rpc.PriorityScrub, func(byteCount int) { r.metrics.scrubbedBytes.Add(float64(byteCount)) }))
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
