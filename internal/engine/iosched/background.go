package iosched

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
)

const (
	// MaxRequestBytes is the length after which a transfer may yield to another. A seek before each then costs 28%.
	MaxRequestBytes = 6 << 20
	// burstSeekCount is the length of a burst of background work, in seek times. Evenly spaced pieces would need a
	// seek after every foreground read; in bursts, most reads meet no background work at all.
	burstSeekCount = 16
	// busyCPULoad is the share of the cores above which requests begin to queue for them.
	busyCPULoad = 0.4
)

// Access is what a background operation does to the disk.
type Access int

// The kinds of access.
const (
	// ReadAccess ends when the bytes have left the platter.
	ReadAccess Access = iota
	// WriteAccess may end when the bytes are in the disk's write cache.
	WriteAccess
	// ScatteredWriteAccess is a WriteAccess that needs a seek of its own. It starts on an empty write cache, where it
	// delays a read by that seek at most. Left to a sync, such writes would hold all reads for one seek each.
	ScatteredWriteAccess
	// SyncAccess is a few small writes and their syncs. Each sync holds all reads until the write cache is empty.
	SyncAccess
)

// Transfer reads or writes length bytes in the background. It calls transfer, which must wait for nothing but this
// disk, for consecutive ranges that start at multiples of 4 KiB.
func (s *Scheduler) Transfer(ctx context.Context, priority metadata.JobPriority, access Access, length int, transfer func(start, end int) error) error {
	if !s.config.Pacing && ctx.Err() == nil {
		return transfer(0, length)
	}
	return s.transferPieces(ctx, &s.transfers, &request{class: criticalClass + class(min(priority, metadata.PriorityScrub)), access: access, length: length}, transfer)
}

// Run is Transfer for one small operation.
func (s *Scheduler) Run(ctx context.Context, priority metadata.JobPriority, access Access, operation func() error) error {
	return s.Transfer(ctx, priority, access, PieceBytes, func(int, int) error { return operation() })
}

// MarkFlashTier gives rewrites the share of repairs, at the disk's own speed whatever the load of the cores. Every upload
// leaves the tier through them, so the rate of one hard disk would let it fill. See journal/decisions/store/seal-requests.md.
func (s *Scheduler) MarkFlashTier() { s.isFlashTier.Store(true) }

// backgroundBudget limits background work beyond what its low priority does.
type backgroundBudget struct {
	// writeBackTime is the disk time that the pieces in the disk's write cache still need. Any flush waits for all
	// of it, and every later read waits for the flush.
	writeBackTime time.Duration
	// burstTime is what has been charged since burstStart. A pause until pausedUntil follows each burst.
	burstStart, burstTime, pausedUntil time.Duration
	lastPieceAt                        time.Duration
}

// chargePieceLocked accounts for a background piece that has just ended.
func (s *Scheduler) chargePieceLocked(piece *request, byteCount int, cpuLoad float64, now time.Duration) {
	budget, duration, transferTime := &s.budget, now-piece.startedAt, s.costs.getTransferTime(byteCount)
	budget.lastPieceAt = now
	if piece.access == WriteAccess || piece.access == ScatteredWriteAccess {
		if budget.writeBackTime == 0 {
			budget.writeBackTime = s.costs.getSeekTime()
		}
		budget.writeBackTime = max(0, budget.writeBackTime+transferTime-duration)
	}

	// The share limits CPU and network use, so seeks are not charged. While the cores are busy, a fast disk
	// gets no more bytes than a hard disk.
	charge := hardDiskPieceTime * time.Duration(byteCount) / PieceBytes
	isDemotion := piece.class == rewriteClass && s.isFlashTier.Load()
	if cpuLoad <= busyCPULoad || isDemotion {
		charge = min(charge, max(duration, transferTime))
	}
	if piece.class == scrubClass {
		// A scrub can wait for the end of a peak, so it slows down with the idle share of the cores, to a sixth.
		charge = time.Duration(float64(charge) * max(1, busyCPULoad/max(1-cpuLoad, busyCPULoad/6)))
	}
	if s.config.MaxIOPS > 0 {
		charge = max(charge, time.Second/time.Duration(s.config.MaxIOPS))
	}
	if budget.burstTime == 0 {
		budget.burstStart = piece.startedAt
	}
	if budget.burstTime += charge; budget.burstTime >= burstSeekCount*s.costs.getSeekTime() {
		share := s.config.MaxShare
		if piece.class <= repairClass || isDemotion {
			share *= 2
		}
		budget.pausedUntil, budget.burstTime = budget.burstStart+time.Duration(float64(budget.burstTime)/share), 0
	}
}

// getTransferStartLocked returns when the next background piece may start, unless an operation ends first.
func (s *Scheduler) getTransferStartLocked(now time.Duration) time.Duration {
	startAt := never
	for _, queued := range s.transfers { // the first transfer inherits the urgency of those behind it
		startAt = min(startAt, max(queued.deadline, s.budget.lastPieceAt+s.getMaxWaitLocked(queued.class)))
	}
	if len(s.transfers) == 0 || s.pendingReads+s.pendingWrites+len(s.clips) > 0 {
		return startAt
	}
	pauseEnd := min(s.budget.pausedUntil, time.Duration(s.idleAt.Load()))
	return max(pauseEnd, now+s.budget.writeBackTime-s.getWriteBackLimitLocked(s.transfers[0], now))
}

// getWriteBackLimitLocked returns the writeBackTime above which next has to wait.
func (s *Scheduler) getWriteBackLimitLocked(next *request, now time.Duration) time.Duration {
	switch {
	case next.access != WriteAccess:
		return 0 // the disk would alternate between the cached pieces and the new ones, with a seek for each
	case now < s.syncsExpectedUntil:
		return s.costs.getSeekTime()
	}
	// Whenever the cache runs empty, the next piece waits for a whole rotation.
	return s.costs.getSeekTime() + s.costs.getTransferTime(MaxRequestBytes)
}
