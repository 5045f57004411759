// Package admission decides when a node starts its clients' and peers' requests, and when it may refuse them.
//
// The Go scheduler has no priorities, so this one keeps its run queue short. It works in rounds: it starts a quantum of
// work, and the next only once the process has run everything else that was ready. Work that does not pass it, such as a
// heartbeat or the reply for a started request, therefore waits for one quantum at most. There are no permits, so a
// request that waits for a disk, a peer or its client delays no other. See journal/decisions/gateway/admission-scheduler.md.
package admission

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// quantumPerCore is about 2 ms of work.
	quantumPerCore Cost = 16
	// While rounds take over targetRoundTime, the quantum shrinks by up to maxQuantumDivisor.
	targetRoundTime   = 4 * time.Millisecond
	maxQuantumDivisor = 4
	// maxRoundTime keeps a pause of the process from counting as a low rate of grants.
	maxRoundTime = 50 * time.Millisecond
	// batchWaitFactor multiplies Options.MaxWait for batch traffic. Its clients would repeat each refused upload, body included.
	batchWaitFactor = 10
)

// ErrRefused is the error of a request that cannot start within Options.MaxWait.
var ErrRefused = fmt.Errorf("resource cpu is %w", limiter.ErrOverloaded)

// Options are the scheduler's settings and dependencies.
type Options struct {
	// MaxWait is how long a request may wait for its start in a long queue. Zero refuses none.
	MaxWait time.Duration
	// WaitUntilIdle returns once the goroutines that were runnable, or whose sockets were ready, have been scheduled.
	WaitUntilIdle func()
	// HasLease, if set, reports whether the node's store serves reads.
	HasLease func() bool
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Scheduler is safe for concurrent use. A node has one.
type Scheduler struct {
	options                          Options
	startGate                        *startGate
	waiterQueued                     wakeup.Signal
	coreCount                        int
	immediateRefusals                *rate.Limiter
	heldRefusalCount, heldWriteCount atomic.Int64

	mutex        sync.Mutex
	queues       [classCount]queue
	waitingCount int
	// isDispatching is set while runRounds runs, which it does whenever there are waiters.
	isDispatching bool
	// isPacingOnly is set while runRounds sleeps, because all waiters are batch traffic that batchPacer delays.
	isPacingOnly bool
	batchPacer   batchPacer
	// credit is the rest of the current round's quantum.
	credit, quantum Cost
	// virtualTime is that of the latest grant.
	virtualTime float64
	// backlogTime advances only while there are waiters, and by at most maxRoundTime in a round.
	backlogTime time.Duration
	// grantCount and startDelayEnd implement the gradual start.
	grantCount    int
	startDelayEnd time.Time
	// resumeAt is that of DelayRounds.
	resumeAt time.Time
	// sheddingEnd is that of IsShedding.
	sheddingEnd time.Time
	load        loadMeter
}

// New returns the scheduler of a node that has just started.
func New(options Options) *Scheduler {
	s := &Scheduler{options: options, coreCount: runtime.GOMAXPROCS(0), immediateRefusals: rate.NewLimiter(immediateRefusalRate, immediateRefusalBurst)}
	s.credit, s.startGate, s.waiterQueued = s.getMaxQuantum(), newStartGate(options.HasLease), wakeup.NewSignal()
	s.quantum = s.credit
	s.batchPacer.minRate = float64(minBatchRatePerCore * s.coreCount)
	for class := range s.queues {
		s.queues[class].maxWait = options.MaxWait
	}
	s.queues[Batch].maxWait *= batchWaitFactor
	s.queues[Batch].maxOrderedWait = s.queues[Batch].maxWait / 2
	s.registerMetrics()
	return s
}

func (s *Scheduler) getMaxQuantum() Cost { return quantumPerCore * Cost(s.coreCount) }

// waitForGrant reports whether the request may run, and how long it was queued.
func (s *Scheduler) waitForGrant(class Class, cost Cost, inputAge time.Duration, isAdmitted bool, abort <-chan struct{}) (isGranted bool, waitTime time.Duration) {
	now, q := time.Now(), &s.queues[class]
	s.mutex.Lock()
	if q.countWaiters() == 0 {
		q.virtualTime = max(q.virtualTime, s.virtualTime)
	}
	// With credit left, only batch traffic can be waiting.
	if s.credit > 0 && (class != Batch || q.countWaiters() == 0 && s.getBatchDelayLocked(now) <= 0) {
		if !isAdmitted {
			q.grantCount++
		}
		s.recordGrantLocked(class, cost, now, inputAge)
		s.mutex.Unlock()
		return true, 0
	}
	if !isAdmitted && s.tryRefuseLocked(q, now) {
		s.mutex.Unlock()
		return false, 0
	}
	w := waiter{cost: cost, inputAge: inputAge, enqueuedAt: now, backlogTime: s.backlogTime, grantCount: q.grantCount, isGranted: make(chan bool, 1)}
	if isAdmitted {
		q.admitted = append(q.admitted, w)
	} else {
		q.arrivals = append(q.arrivals, w)
	}
	if s.waitingCount++; !s.isDispatching {
		s.isDispatching = true
		go s.runRounds()
	} else if s.isPacingOnly && class != Batch {
		s.isPacingOnly = false
		s.waiterQueued.Notify()
	}
	s.mutex.Unlock()
	select {
	case isGranted = <-w.isGranted:
	case <-abort: // w stays queued until its grant or expiry
	}
	return isGranted, time.Since(now)
}

// tryRefuseLocked refuses a request on its predicted wait, if the refusal need not be held. A request is better held
// in the queue, where it may yet be served. Batch traffic always is.
func (s *Scheduler) tryRefuseLocked(q *queue, now time.Time) bool {
	maxWait := s.options.MaxWait
	if maxWait == 0 || len(q.arrivals) < limiter.MaxShortQueueLength || q.predictWait(s.backlogTime, q.maxWait/8) <= q.maxWait {
		return false
	}
	s.recordOverloadLocked(q, now)
	if q == &s.queues[Batch] || s.immediateRefusals.TokensAt(now) < 1 {
		return false
	}
	q.refusalCount++
	return true
}

// DelayRounds leaves the CPU to the caller until resumeAt, which replaces that of an earlier call.
func (s *Scheduler) DelayRounds(resumeAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.resumeAt = resumeAt
}

func (s *Scheduler) getRoundDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return max(time.Until(s.startDelayEnd), min(time.Until(s.resumeAt), time.Millisecond))
}

func (s *Scheduler) runRounds() {
	for start, hasWaiters := time.Now(), true; hasWaiters; {
		for delay := s.getRoundDelay(); delay > 0; delay = s.getRoundDelay() {
			time.Sleep(delay)
		}
		s.options.WaitUntilIdle()
		now := time.Now()
		var batchDelay time.Duration
		if hasWaiters, batchDelay = s.startRound(now, now.Sub(start)); batchDelay > 0 {
			s.waiterQueued.Wait(context.Background(), min(batchDelay, batchBurstTime))
		}
		start = now
	}
}

// startRound refuses the expired waiters, grants one quantum, and reports whether waiters remain. If those are
// all paced, it also returns their delay.
func (s *Scheduler) startRound(now time.Time, previousRoundTime time.Duration) (hasWaiters bool, batchDelay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isPacingOnly = false
	s.backlogTime += min(previousRoundTime, maxRoundTime)
	for class := range s.queues {
		s.refuseExpiredLocked(&s.queues[class], now)
	}
	s.adjustQuantumLocked(previousRoundTime)
	for s.credit = s.quantum; s.credit > 0 && s.waitingCount > 0; s.waitingCount-- {
		class := s.selectClassLocked(now)
		if class == classCount {
			s.isPacingOnly = true
			return true, s.getBatchDelayLocked(now)
		}
		q := &s.queues[class]
		w := q.popNext(now, s.backlogTime, s.isSheddingLocked(now) || now.Before(q.overloadEnd))
		s.virtualTime = q.virtualTime
		q.virtualTime += float64(w.cost) / classes[class].weight
		s.recordGrantLocked(class, w.cost, now, w.inputAge+now.Sub(w.enqueuedAt))
		w.isGranted <- true
	}
	s.isDispatching = s.waitingCount > 0
	return s.isDispatching, 0
}

// adjustQuantumLocked keeps the rounds short where requests cost more than estimated, or other processes take the cores.
// Each step of an admitted request waits for a round.
func (s *Scheduler) adjustQuantumLocked(previousRoundTime time.Duration) {
	if previousRoundTime > targetRoundTime {
		s.quantum = max(s.quantum*3/4, s.getMaxQuantum()/maxQuantumDivisor)
	} else {
		s.quantum = min(s.quantum+Cost(s.coreCount), s.getMaxQuantum())
	}
}

func (s *Scheduler) refuseExpiredLocked(q *queue, now time.Time) {
	for q.hasExpiredWaiter(now, s.backlogTime, s.isSheddingLocked(now)) {
		// While the newest goes first, the oldest expires even if the queue is short.
		if q.predictWait(s.backlogTime, 0) > q.maxWait/2 {
			s.recordOverloadLocked(q, now)
		}
		q.arrivals.popOldest().isGranted <- false
		q.refusalCount++
		s.waitingCount--
	}
}

// selectClassLocked returns classCount if no waiter may run.
func (s *Scheduler) selectClassLocked(now time.Time) Class {
	selected := classCount
	for class := range classCount {
		switch q := &s.queues[class]; {
		case q.countWaiters() == 0:
		case class == Batch && s.getBatchDelayLocked(now) > 0:
			q.virtualTime = max(q.virtualTime, s.virtualTime)
		case selected == classCount || q.virtualTime < s.queues[selected].virtualTime:
			selected = class
		}
	}
	return selected
}

func (s *Scheduler) recordGrantLocked(class Class, cost Cost, now time.Time, delay time.Duration) {
	s.credit -= cost
	if q := &s.queues[class]; len(q.arrivals) > 0 { // the newest may have gone first
		delay = max(delay, now.Sub(q.arrivals[0].enqueuedAt))
	}
	if class != Batch {
		s.load.recordDelay(now, delay)
	}
	if class != Batch && class.isClientRequest() {
		s.batchPacer.recordOrdinaryDelay(now, delay)
	}
	s.batchPacer.recordCost(class, cost)
	if class.isClientRequest() {
		s.delayNextRoundLocked(now)
	}
}
