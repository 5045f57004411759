package iosched

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
)

const (
	// MaxRequestBytes is the length that callers should give to one Transfer. A seek before each then costs 28%.
	MaxRequestBytes = 6 << 20
	// burstSeekCount is the length of a burst of background work, in seek times. Evenly spaced pieces would need a
	// seek after every foreground read; in bursts, most reads meet no background work at all.
	burstSeekCount = 16
	// busyCPULoad is the share of the cores above which requests begin to queue for them.
	busyCPULoad = 0.4
)

// Transfer reads or writes length bytes in the background. It calls transfer, which must wait for nothing but this
// disk, for consecutive ranges. All but the last have PieceBytes.
func (s *Scheduler) Transfer(ctx context.Context, priority metadata.JobPriority, length int, transfer func(start, end int) error) error {
	if !s.config.Pacing && ctx.Err() == nil {
		return transfer(0, length)
	}
	return s.transferPieces(ctx, &s.transfers, criticalClass+class(min(priority, metadata.PriorityScrub)), length, transfer)
}

// Run is Transfer for one small operation.
func (s *Scheduler) Run(ctx context.Context, priority metadata.JobPriority, operation func() error) error {
	return s.Transfer(ctx, priority, PieceBytes, func(int, int) error { return operation() })
}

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
func (s *Scheduler) chargePieceLocked(piece *request, byteCount int, isCPUBusy bool, now time.Duration) {
	budget, duration, transferTime := &s.budget, now-piece.startedAt, s.costs.getTransferTime(byteCount)
	budget.lastPieceAt = now
	if duration < transferTime/2 { // only a cache is that fast
		if budget.writeBackTime += transferTime - duration; piece.needsSeek {
			budget.writeBackTime += s.costs.getSeekTime()
		}
	}

	// The share limits CPU and network use, so seeks are not charged. While the cores are busy, a fast disk
	// gets no more bytes than a hard disk.
	charge := hardDiskPieceTime * time.Duration(byteCount) / PieceBytes
	if !isCPUBusy {
		charge = min(charge, max(duration, transferTime))
	}
	if s.config.MaxIOPS > 0 {
		charge = max(charge, time.Second/time.Duration(s.config.MaxIOPS))
	}
	if budget.burstTime == 0 {
		budget.burstStart = piece.startedAt
	}
	if budget.burstTime += charge; budget.burstTime >= burstSeekCount*s.costs.getSeekTime() {
		share := s.config.MaxShare
		if piece.class <= repairClass {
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
	return max(pauseEnd, now+s.budget.writeBackTime-s.costs.getSeekTime())
}
