// Package limiter bounds the use of a resource whose capacity is unknown, such as the link, by its queueing delay.
//
// A request that does not fit waits until its deadline, so a burst or the backlog of a pause just drains. A missed
// deadline in a long queue starts an overload, in which the excess is refused on arrival and the newest waiter goes first.
// See journal/decisions/gateway/limiter.md.
package limiter

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/latency/backlog"
	"github.com/mipic/haystore/internal/latency/requesttrace"
)

const (
	// Window is the least time between two changes of an adaptive limit.
	Window = 100 * time.Millisecond
	// maxStep is the largest factor by which one window lowers or raises the limit.
	maxStep = 2
	// maxLimit is the limit of a resource without a delay.
	maxLimit = 1 << 50
	// A queue of few requests is long too once over minLongQueueLength of them exceed Options.MaxShortQueueAmount, if it
	// has grown for minGrowthTime while it was served. It then holds neither a burst nor the backlog of a stall.
	minLongQueueLength = 8
	minGrowthTime      = 2 * time.Second
)

// ErrOverloaded is wrapped by the error of a refused request.
var ErrOverloaded = errors.New("overloaded")

// Options describe a resource.
type Options struct {
	// Name identifies the resource in errors and metrics.
	Name string
	// TargetDelay is the mean of RecordDelay above which the limit falls, but not below GetMinLimit, which is positive.
	TargetDelay time.Duration
	GetMinLimit func() int64
	// MaxShortQueueAmount, unless zero, is the work beyond which a growing queue is long.
	MaxShortQueueAmount int64
	// MeasureDelay, if set, feeds RecordDelay once per Window while requests wait, so that the limit recovers without arrivals.
	MeasureDelay func() time.Duration
}

// Limiter is safe for concurrent use.
type Limiter struct {
	options    Options
	errRefused error

	mutex  sync.Mutex
	status Status
	// queue holds the waiters in order of arrival, and waitingAmount is their sum.
	queue         list.List
	waitingAmount int64
	growth        backlog.Growth
	// grantedAt is when a waiter was last granted.
	grantedAt time.Time
	window    window
	// overloadEnd is the latest refusal's time plus its maxWait.
	overloadEnd time.Time
	// newestFirstEnd is at least overloadEnd.
	newestFirstEnd time.Time
	isSampling     bool
}

// Status is a snapshot of a limiter.
type Status struct {
	// A request is granted only while Used is below Limit.
	Used, Limit  int64
	WaitingCount int
	// LongestWait is the age of the oldest waiter that cannot be refused. Only memory has those.
	LongestWait  time.Duration
	RefusalCount uint64
}

type waiter struct {
	amount    int64
	arrivedAt time.Time
	maxWait   time.Duration
	isGranted bool
	granted   chan struct{}
}

// window collects the observations since the limit last changed.
type window struct {
	start       time.Time
	delaySum    time.Duration
	sampleCount int
}

// New returns a limiter that grants everything until it sees a delay.
func New(options Options) *Limiter {
	return &Limiter{
		options: options, errRefused: fmt.Errorf("resource %s is %w", options.Name, ErrOverloaded),
		status: Status{Limit: maxLimit}, window: window{start: time.Now()}, growth: backlog.Growth{MaxPeakInterval: minGrowthTime / 2},
	}
}

// TryAcquire takes amount units if that needs no wait.
func (l *Limiter) TryAcquire(amount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isTaken := l.queue.Len() == 0 && l.tryTakeLocked(int64(amount))
	if isTaken {
		l.growth.RecordArrival(time.Now())
	}
	return isTaken
}

// Acquire waits for amount units as WaitInQueue does.
func (l *Limiter) Acquire(ctx context.Context, amount int, maxWait time.Duration) error {
	if l.TryAcquire(amount) {
		return nil
	}
	if maxWait != 0 && l.tryRefuseEarly(maxWait) {
		return l.errRefused
	}
	return l.waitForGrant(ctx, amount, maxWait)
}

// tryRefuseEarly refuses a request during an overload, if the waiters already fill the limit a second time.
func (l *Limiter) tryRefuseEarly(maxWait time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if l.waitingAmount < l.status.Limit || now.After(l.overloadEnd) {
		return false
	}
	l.recordRefusalLocked(now, maxWait)
	return true
}

func (l *Limiter) recordRefusalLocked(now time.Time, maxWait time.Duration) {
	l.status.RefusalCount++
	l.overloadEnd, l.newestFirstEnd = now.Add(maxWait), now.Add(maxWait)
}

// ReportClientTimeout notes that a client left during waitTime in the queue, whose order would serve each client as it leaves.
func (l *Limiter) ReportClientTimeout(waitTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.newestFirstEnd = time.Now().Add(waitTime)
}

func (l *Limiter) isOverloaded() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, maxAmount := time.Now(), l.options.MaxShortQueueAmount
	hasMuchWork := maxAmount > 0 && l.waitingAmount > maxAmount && l.queue.Len() > minLongQueueLength
	return l.queue.Len() > MaxShortQueueLength || now.Before(l.overloadEnd) ||
		hasMuchWork && l.growth.GetDuration(now) >= minGrowthTime && now.Sub(l.grantedAt) < minGrowthTime/2
}

func (l *Limiter) waitForGrant(ctx context.Context, amount int, maxWait time.Duration) error {
	w := &waiter{amount: int64(amount), arrivedAt: time.Now(), maxWait: maxWait, granted: make(chan struct{})}
	defer requesttrace.RecordStage(ctx, w.arrivedAt, func() string { return "wait for " + l.options.Name })
	l.mutex.Lock()
	element := l.queue.PushBack(w)
	l.waitingAmount += w.amount
	l.growth.RecordArrival(w.arrivedAt)
	l.grantWaitersLocked()
	if l.options.MeasureDelay != nil && !l.isSampling {
		l.isSampling = true
		time.AfterFunc(Window, l.sampleDelay)
	}
	l.mutex.Unlock()
	err := WaitInQueue(ctx, w.granted, maxWait, l.isOverloaded, l.errRefused)
	if err == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if w.isGranted {
		return nil
	}
	l.queue.Remove(element)
	l.waitingAmount -= w.amount
	l.growth.RecordDeparture()
	if errors.Is(err, ErrOverloaded) {
		l.recordRefusalLocked(time.Now(), maxWait)
	}
	l.grantWaitersLocked() // a smaller request may have waited behind this one
	return err
}

// Release returns the units of one acquisition.
func (l *Limiter) Release(amount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.status.Used -= int64(amount)
	l.growth.RecordDeparture()
	l.grantWaitersLocked()
}

func (l *Limiter) tryTakeLocked(amount int64) bool {
	if l.status.Used >= l.status.Limit {
		return false
	}
	l.status.Used += amount
	return true
}

func (l *Limiter) grantWaitersLocked() {
	for l.queue.Len() > 0 {
		next := l.queue.Front()
		// A queue that is refusing would otherwise delay every request until its deadline.
		if oldest := next.Value.(*waiter); time.Since(oldest.arrivedAt) > oldest.maxWait/2 && time.Now().Before(l.newestFirstEnd) {
			next = l.queue.Back()
		}
		w := next.Value.(*waiter)
		if !l.tryTakeLocked(w.amount) {
			return
		}
		l.queue.Remove(next)
		l.waitingAmount -= w.amount
		w.isGranted, l.grantedAt = true, time.Now()
		close(w.granted)
	}
}

// RecordDelay takes the queueing delay that an arriving request sees in the resource itself, without any wait in the
// limiter. The limit follows the ratio of the target to the mean delay.
func (l *Limiter) RecordDelay(delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.window.delaySum += delay
	l.window.sampleCount++
	elapsed := time.Since(l.window.start)
	if elapsed < Window {
		return
	}
	ratio := float64(l.options.TargetDelay) * float64(l.window.sampleCount) / float64(max(l.window.delaySum, 1))
	var limit float64
	if ratio < 1 {
		limit = float64(l.status.Used) * max(ratio, 1.0/maxStep)
	} else {
		// Holders that cause no delay, such as slow clients, may have kept the use above the limit.
		limit = float64(max(l.status.Limit, l.status.Used)) * min(ratio, math.Pow(maxStep, float64(elapsed/Window)))
	}
	l.status.Limit = max(int64(min(limit, maxLimit)), l.options.GetMinLimit())
	l.window = window{start: time.Now()}
	l.grantWaitersLocked()
}

func (l *Limiter) sampleDelay() {
	l.RecordDelay(l.options.MeasureDelay())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isSampling = l.queue.Len() > 0; l.isSampling {
		time.AfterFunc(Window, l.sampleDelay)
	}
}

// GetStatus returns the current state.
func (l *Limiter) GetStatus() Status {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := l.status
	status.WaitingCount = l.queue.Len()
	return status
}
