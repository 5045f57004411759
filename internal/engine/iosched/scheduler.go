package iosched

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// PieceBytes is the size of a piece. It takes a hard disk hardDiskPieceTime, or a fifth of a seek.
	PieceBytes        = 512 << 10
	hardDiskPieceTime = 2600 * time.Microsecond
	// seekPieceBytes is the size of a long read's piece that begins with a seek, during which an image is likely to arrive.
	seekPieceBytes = 32 << 10

	never = time.Duration(math.MaxInt64)
)

// class orders pieces, most urgent first. The background classes parallel metadata.JobPriority.
type class int

const (
	clipClass class = iota
	criticalClass
	repairClass
	rewriteClass
	scrubClass
	classCount
)

// maxWaitSeekCounts keeps each class from starving, in seek times. A clip of that age is finished in one request.
// Background transfers start in an order that ages likewise, and get one piece per wait even on a saturated disk.
var maxWaitSeekCounts = [classCount]time.Duration{clipClass: 10, criticalClass: 4, repairClass: 7, rewriteClass: 64, scrubClass: 256}

// Scheduler is safe for concurrent use. Its times count from epoch.
type Scheduler struct {
	config      Config
	getCPULoad  func() float64
	epoch       time.Time
	idleAt      atomic.Int64
	isFlashTier atomic.Bool

	mutex sync.Mutex
	costs costModel
	// pendingReads and pendingWrites are in the kernel.
	pendingReads, pendingWrites int
	// progressAt is when an operation last ended, or the disk was last seen without one. sampledAt is when costs changed.
	progressAt, sampledAt time.Duration
	// syncsExpectedUntil is idleTimeout after the last foreground write.
	syncsExpectedUntil time.Duration

	// Only the first request of each queue gets pieces, because alternating would cost a seek for each.
	clips, transfers []*request
	// running has a piece in the kernel. headOwner had the disk's last operation.
	running, headOwner *request
	budget             backgroundBudget
	timer              *time.Timer
}

// request is a clip or a background transfer.
type request struct {
	class  class
	access Access
	length int
	// deadline is when the request may run despite foreground work. rank orders the queue: it is the same wait,
	// counted in whole transfers instead of seeks.
	deadline, rank time.Duration
	// startedAt and needsSeek describe the latest piece.
	startedAt time.Duration
	needsSeek bool
	// admitted gets the size of each piece that may start.
	admitted chan int
}

// New returns the scheduler of one disk. config must be valid. getCPULoad returns the busy share of the cores.
func New(config Config, getCPULoad func() float64) *Scheduler {
	return &Scheduler{config: config, getCPULoad: getCPULoad, epoch: time.Now()}
}

func (s *Scheduler) getTime() time.Duration { return time.Since(s.epoch) }

func (s *Scheduler) isBusyLocked() bool {
	return s.running != nil || s.pendingReads+s.pendingWrites > 0
}

// advanceLocked accounts for time without operations, in which the disk empties its write cache, and returns that time.
func (s *Scheduler) advanceLocked(now time.Duration) (idleTime time.Duration) {
	if !s.isBusyLocked() {
		idleTime, s.progressAt = now-s.progressAt, now
		s.budget.writeBackTime = max(0, s.budget.writeBackTime-idleTime)
	}
	return idleTime
}

func (s *Scheduler) getMaxWaitLocked(class class) time.Duration {
	return maxWaitSeekCounts[class] * max(s.costs.getSeekTime(), time.Millisecond)
}

func (s *Scheduler) transferPieces(ctx context.Context, queue *[]*request, own *request, transfer func(start, end int) error) error {
	length := own.length
	if length == 0 || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	own.admitted = make(chan int, 1)
	s.addRequest(queue, own)
	defer s.removeRequest(queue, own)
	for start, end := 0, 0; start < length; start = end {
		select {
		case size := <-own.admitted:
			end = min(start+size, length)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := transfer(start, end); err != nil {
			return err
		}
		s.endPiece(own, start, end)
	}
	return nil
}

func (s *Scheduler) addRequest(queue *[]*request, own *request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.getTime()
	s.insertRequestLocked(queue, own, 1, now)
	s.dispatchLocked(now)
}

// insertRequestLocked ranks own, and lets it overtake requests down to minIndex.
func (s *Scheduler) insertRequestLocked(queue *[]*request, own *request, minIndex int, now time.Duration) {
	own.deadline = now + s.getMaxWaitLocked(own.class)
	rankOffset := s.getMaxWaitLocked(own.class)
	if own.class == criticalClass { // negative, so that this class gets more than half of the background bytes
		rankOffset = -s.getMaxWaitLocked(rewriteClass)
	}
	own.rank = now + rankOffset*(1+MaxRequestBytes/SeekEquivalentBytes)
	index := len(*queue)
	for index > minIndex && (*queue)[index-1].rank > own.rank {
		index--
	}
	*queue = slices.Insert(*queue, index, own)
}

func (s *Scheduler) endPiece(own *request, start, end int) {
	cpuLoad := s.getCPULoad() // may read /proc, so not under the mutex
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.getTime()
	if own.class != clipClass {
		s.chargePieceLocked(own, end-start, cpuLoad, now)
	}
	if end == own.length {
		return
	}
	if own.class != clipClass && start/MaxRequestBytes < end/MaxRequestBytes && own.length-end >= SeekEquivalentBytes {
		s.transfers = slices.Delete(s.transfers, 0, 1)
		s.insertRequestLocked(&s.transfers, own, 0, now)
	}
	s.running, s.progressAt = nil, now
	s.dispatchLocked(now)
}

func (s *Scheduler) removeRequest(queue *[]*request, own *request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.getTime()
	*queue = slices.DeleteFunc(*queue, func(queued *request) bool { return queued == own })
	if s.running == own {
		s.running, s.progressAt = nil, now
	}
	s.dispatchLocked(now)
}

// dispatchLocked starts the next piece, or arranges to be called again.
func (s *Scheduler) dispatchLocked(now time.Duration) {
	if s.running != nil || len(s.clips)+len(s.transfers) == 0 {
		return
	}
	s.advanceLocked(now)
	clipAt, transferAt := s.getClipStartLocked(now), s.getTransferStartLocked(now)
	switch {
	case transferAt <= now:
		s.startPieceLocked(s.transfers[0], PieceBytes, now)
	case clipAt <= now && s.clips[0].deadline <= now:
		s.startPieceLocked(s.clips[0], s.clips[0].length, now)
	case clipAt <= now:
		s.startPieceLocked(s.clips[0], PieceBytes, now)
	case s.timer == nil:
		s.timer = time.AfterFunc(min(clipAt, transferAt)-now, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.dispatchLocked(s.getTime())
		})
	default:
		s.timer.Reset(min(clipAt, transferAt) - now)
	}
}

func (s *Scheduler) startPieceLocked(next *request, size int, now time.Duration) {
	next.startedAt, next.needsSeek = now, s.headOwner != next
	isOverdue := s.pendingReads+s.pendingWrites > 0 || size > PieceBytes || len(s.clips) > 0 && next.class != clipClass
	if next.needsSeek && next.access == ReadAccess && next.length > PieceBytes && !isOverdue && s.costs.getSeekTime() > hardDiskPieceTime {
		size = seekPieceBytes
	}
	s.running, s.headOwner = next, next
	next.admitted <- size
}
