// Package iosched shares one disk between foreground operations and background work.
//
// Foreground operations never wait here: they only report themselves, with a few atomic instructions. Background
// requests wait for their turn by priority, start in the gaps between foreground operations, and are sized and
// spaced by foreground latency. Each priority keeps a small share of the disk whatever else is running. A
// scheduler has no goroutine, and no timer unless a request is waiting.
package iosched

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/rpc"
)

// floorShares is the fraction of time that each priority gets even on a saturated disk.
var floorShares = [...]float64{
	rpc.PriorityCritical: 0.25,
	rpc.PriorityRepair:   0.10,
	rpc.PriorityRewrite:  0.02,
	rpc.PriorityScrub:    0.005,
}

const (
	// idleDepth is the number of concurrent background requests on an idle disk. Otherwise it is one.
	idleDepth = 2
	// onsetCount foreground operations on an idle disk trigger a step at once.
	onsetCount = 4
	// floorIntervals times Pace.Interval is the least pause of a rewrite or a scrub at its floor.
	floorIntervals = 4
	// maxPause bounds the pause after one request, so that a disk that stalled once does not stall its jobs.
	maxPause = 2 * time.Second
	never    = time.Duration(math.MaxInt64)
)

// Scheduler paces the background work of one disk. Its times count from epoch.
type Scheduler struct {
	config     Config
	getCPULoad func() float64
	epoch      time.Time
	foreground foreground

	mutex        sync.Mutex
	controller   controller
	observed     observation // the background part, since steppedAt
	steppedAt    time.Duration
	queues       [len(floorShares)]queue
	runningCount int
	// pausedUntil enforces the controller's share.
	pausedUntil time.Duration
	timer       *time.Timer
}

// queue holds the requests of one priority, oldest first.
type queue struct {
	waiters []*waiter
	// floorPause is the wait, after its last request, at which the priority falls to its floor share.
	floorPause time.Duration
	servedAt   time.Duration
}

type waiter struct {
	since time.Duration
	// admitted receives the size that the request may have.
	admitted chan int
}

// getDeadline returns when the oldest request starts regardless of all other work.
func (q *queue) getDeadline() time.Duration {
	if len(q.waiters) == 0 {
		return never
	}
	return max(q.servedAt, q.waiters[0].since) + q.floorPause
}

// New returns the scheduler of one disk. config must be valid. getCPULoad returns the busy share of the cores.
func New(config Config, getCPULoad func() float64) *Scheduler {
	return &Scheduler{config: config, getCPULoad: getCPULoad, epoch: time.Now(), controller: controller{pace: cautiousPace}}
}

func (s *Scheduler) getTime() time.Duration { return time.Since(s.epoch) }

// GetPace returns the current limit on background work.
func (s *Scheduler) GetPace() Pace {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stepLocked(s.getTime())
	if !s.config.Pacing {
		return Pace{IsIdle: s.controller.pace.IsIdle, Share: 1, RequestBytes: MaxRequestBytes}
	}
	return s.controller.pace
}

// IsIdle reports whether the disk has no foreground work.
func (s *Scheduler) IsIdle() bool { return s.GetPace().IsIdle }

// Transfer reads or writes length bytes in the background. It calls transfer for consecutive ranges, each in its
// own turn. All ranges but the last are multiples of 256 KiB.
func (s *Scheduler) Transfer(ctx context.Context, priority rpc.JobPriority, length int, transfer func(start, end int) error) error {
	for start := 0; start < length; {
		err := s.Run(ctx, priority, func(maxBytes int) (int, error) {
			size := min(maxBytes, length-start)
			start += size
			return size, transfer(start-size, start)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Run waits for one turn and calls request, which should transfer about maxBytes at most, must wait for nothing
// but this disk, and returns the number of bytes that it transferred (zero for a sync).
func (s *Scheduler) Run(ctx context.Context, priority rpc.JobPriority, request func(maxBytes int) (int, error)) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if !s.config.Pacing {
		_, err := request(MaxRequestBytes)
		return err
	}
	priority = min(priority, rpc.PriorityScrub)
	maxBytes, err := s.awaitTurn(ctx, priority)
	if err != nil {
		return err
	}
	start := s.getTime()
	byteCount, err := request(maxBytes)
	s.endTurn(priority, byteCount, s.getTime()-start)
	return err
}

func (s *Scheduler) awaitTurn(ctx context.Context, priority rpc.JobPriority) (maxBytes int, err error) {
	own := &waiter{since: s.getTime(), admitted: make(chan int, 1)}
	waiters := &s.queues[priority].waiters
	s.mutex.Lock()
	*waiters = append(*waiters, own)
	s.dispatchLocked()
	s.mutex.Unlock()
	select {
	case maxBytes = <-own.admitted:
		return maxBytes, nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(*waiters, own); index >= 0 {
		*waiters = slices.Delete(*waiters, index, index+1)
	} else {
		s.runningCount--
	}
	s.dispatchLocked()
	return 0, context.Cause(ctx)
}

func (s *Scheduler) endTurn(priority rpc.JobPriority, byteCount int, duration time.Duration) {
	cpuLoad := s.getCPULoad() // may read /proc, for which no foreground operation should wait
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.getTime()
	s.runningCount--
	if byteCount > 0 {
		s.observed.transferCount++
		s.observed.transferBytes += int64(byteCount)
		s.observed.transferTime += duration
		s.observed.cpuLoad = cpuLoad
	}
	pace, served := s.controller.pace, &s.queues[priority]
	s.pausedUntil = now + max(computePause(duration, pace.Share), pace.Interval-duration)
	served.servedAt, served.floorPause = now, computePause(duration, floorShares[priority])
	if priority > rpc.PriorityRepair {
		served.floorPause = max(served.floorPause, floorIntervals*pace.Interval)
	}
	s.dispatchLocked()
}

// computePause returns the wait after which a request of the given duration has taken share of the time.
func computePause(duration time.Duration, share float64) time.Duration {
	return min(time.Duration(float64(duration)*(1-share)/share), maxPause)
}

func (s *Scheduler) dispatch() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dispatchLocked()
}

// dispatchLocked admits every request whose turn has come, and arranges to be called again for the others.
func (s *Scheduler) dispatchLocked() {
	now := s.getTime()
	s.stepLocked(now)
	pace := s.controller.pace
	s.foreground.isAwaited.Store(false)
	for s.runningCount == 0 || pace.IsIdle && s.runningCount < idleDepth {
		next, retryAt := s.selectQueueLocked(now)
		if next == nil {
			s.setTimerLocked(now, retryAt)
			return
		}
		s.runningCount++
		next.servedAt = now
		next.waiters[0].admitted <- pace.RequestBytes
		next.waiters = slices.Delete(next.waiters, 0, 1)
	}
}

// selectQueueLocked returns the queue to serve now, or else the time at which to decide again.
func (s *Scheduler) selectQueueLocked(now time.Duration) (next *queue, retryAt time.Duration) {
	retryAt = never
	for index := range s.queues {
		candidate := &s.queues[index]
		if candidate.getDeadline() <= now {
			return candidate, now
		}
		retryAt = min(retryAt, candidate.getDeadline())
		if next == nil && len(candidate.waiters) > 0 {
			next = candidate
		}
	}
	if next == nil {
		return nil, never
	}
	if now < s.pausedUntil && !s.controller.pace.IsIdle {
		return nil, min(retryAt, s.pausedUntil, s.steppedAt+stepInterval)
	}
	// The flag is set before the count is read, so that an operation that ends in between sees it.
	s.foreground.isAwaited.Store(true)
	if s.foreground.pendingCount.Load() > 0 {
		return nil, retryAt
	}
	s.foreground.isAwaited.Store(false)
	return next, now
}

func (s *Scheduler) setTimerLocked(now, deadline time.Duration) {
	switch {
	case deadline == never:
	case s.timer == nil:
		s.timer = time.AfterFunc(deadline-now, s.dispatch)
	default:
		s.timer.Reset(deadline - now)
	}
}

// stepLocked advances the controller if a step is due.
func (s *Scheduler) stepLocked(now time.Duration) {
	isOnset := s.controller.pace.IsIdle && s.foreground.startedCount.Load() >= onsetCount
	if elapsed := now - s.steppedAt; elapsed == 0 || elapsed < stepInterval && !isOnset {
		return
	}
	s.observed.elapsed = now - s.steppedAt
	s.observed.foregroundCount = s.foreground.startedCount.Swap(0)
	for bucket := range s.observed.readLatencies {
		s.observed.readLatencies[bucket] = s.foreground.readLatencies[bucket].Swap(0)
	}
	s.controller = s.controller.advance(s.config, s.observed)
	s.observed, s.steppedAt = observation{}, now
}
