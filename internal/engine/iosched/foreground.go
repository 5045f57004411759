package iosched

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/format/needle"
)

const (
	// MaxImageBytes is the size up to which a read is never split or queued.
	MaxImageBytes = needle.MaxImageLength
	// idleTimeout without a foreground operation makes a disk idle.
	idleTimeout = time.Second
	// slowSeekTime exceeds the mean seek of any healthy disk.
	slowSeekTime = 20 * time.Millisecond
)

// PredictLatency returns how long a read of length bytes would take, without its own transfer. A read cannot be
// withdrawn from the kernel, so one that would come too late has to be refused beforehand.
func (s *Scheduler) PredictLatency(length int) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sinceProgress := s.getTime() - s.progressAt
	if !s.isBusyLocked() && s.getTime()-s.sampledAt > idleTimeout && s.costs.getSeekTime() > slowSeekTime {
		return 0 // only a read can show that the disk has recovered
	}
	seekCount := s.pendingReads + 1
	if s.isClipLocked(length) {
		for _, clip := range s.clips {
			seekCount += 1 + clip.length/SeekEquivalentBytes
		}
	}
	latency := time.Duration(seekCount)*s.costs.getSeekTime() + time.Duration(s.pendingWrites)*s.costs.write.mean
	if s.running != nil && s.running.needsSeek {
		latency += s.costs.getSeekTime()
	}
	if !s.isBusyLocked() {
		return latency
	}
	// The operation in service is partly done, unless it has stalled.
	return max(latency-min(sinceProgress, s.costs.getSeekTime()), sinceProgress)
}

// IsStalled reports whether the disk has operations, and has finished none for longer than any load explains.
func (s *Scheduler) IsStalled() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isBusyLocked() && s.getTime()-s.progressAt > 2*maxSample
}

// isClipLocked reports whether one request of length bytes would delay an image by more than a piece does.
func (s *Scheduler) isClipLocked(length int) bool {
	return length > MaxImageBytes && s.costs.getTransferTime(length) > hardDiskPieceTime
}

// ReadForeground reads length bytes for a client. It calls read for consecutive ranges, as Transfer does.
func (s *Scheduler) ReadForeground(ctx context.Context, length int, read func(start, end int) error) error {
	s.CountForeground()
	s.mutex.Lock()
	if !s.isClipLocked(length) {
		s.beginLocked(&s.pendingReads)
		s.mutex.Unlock()
		defer s.endForeground(&s.pendingReads, func(serviceTime time.Duration) { s.costs.recordRead(length, serviceTime) })
		return read(0, length)
	}
	s.mutex.Unlock()
	return s.transferPieces(ctx, &s.clips, &request{class: clipClass, length: length}, read)
}

// getClipStartLocked returns when the next piece of a clip may start, unless an operation ends first.
func (s *Scheduler) getClipStartLocked(now time.Duration) time.Duration {
	switch {
	case len(s.clips) == 0:
		return never
	case s.pendingReads+s.pendingWrites > 0:
		return s.clips[0].deadline
	}
	return now
}

// Write is a foreground write in progress.
type Write struct{ scheduler *Scheduler }

// BeginWrite reports a foreground write that ends with a sync. It never waits for the disk.
func (s *Scheduler) BeginWrite() Write {
	s.CountForeground()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.beginLocked(&s.pendingWrites)
	s.syncsExpectedUntil = s.getTime() + idleTimeout
	return Write{s}
}

// End must be called once, when the write has succeeded or failed.
func (w Write) End() {
	s := w.scheduler
	s.endForeground(&s.pendingWrites, func(serviceTime time.Duration) {
		s.costs.write.addSample(serviceTime)
		s.budget.writeBackTime = 0 // the sync has emptied the write cache
	})
}

// CountForeground keeps the disk from counting as idle. Reads from the page cache call it too, because background
// work also competes with them for the processor and the network.
func (s *Scheduler) CountForeground() { s.idleAt.Store(int64(s.getTime() + idleTimeout)) }

// IsIdle reports whether the disk has no foreground work.
func (s *Scheduler) IsIdle() bool { return s.getTime() >= time.Duration(s.idleAt.Load()) }

func (s *Scheduler) beginLocked(pendingCount *int) {
	idleTime := s.advanceLocked(s.getTime())
	if s.budget.writeBackTime > 0 { // the disk will have to repeat its seek to the cached pieces
		s.budget.writeBackTime += min(idleTime, s.costs.getSeekTime())
	}
	*pendingCount++
	s.headOwner = nil
}

// endForeground takes the interval between completions as the service time, which holds at any queue depth.
func (s *Scheduler) endForeground(pendingCount *int, recordServiceTime func(time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.getTime()
	recordServiceTime(min(now-s.progressAt, maxSample))
	*pendingCount--
	s.progressAt, s.sampledAt = now, now
	s.dispatchLocked(now)
}
