// Package limiter bounds the use of one resource, such as memory, the CPU or the link.
//
// A request that does not fit waits until its deadline, so a burst or the backlog of a pause just drains. A missed
// deadline starts an overload, in which the excess is refused on arrival. That is cheaper than a wait, and leaves no
// backlog. A budget bounds those refusals, since clients may repeat them without end. Beyond it requests wait again,
// and the newest goes first. See journal/limiter.md and journal/overload.md.
package limiter

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/latency/requesttrace"
)

const (
	// Window is the least time between two changes of an adaptive limit.
	Window = 100 * time.Millisecond
	// maxStep is the largest factor by which one window lowers or raises the limit.
	maxStep = 2
	// Each grant permits earlyRefusalsPerGrant refusals on arrival, up to maxEarlyRefusals. Three times the capacity
	// with five retries each needs about half of that.
	earlyRefusalsPerGrant = 64
	maxEarlyRefusals      = 16384
	// Unbounded is the Capacity of a resource that only its delay limits.
	Unbounded = 1 << 50
)

// ErrOverloaded is wrapped by the error of a refused request.
var ErrOverloaded = errors.New("overloaded")

// Options describe a resource.
type Options struct {
	// Name identifies the resource in errors and metrics.
	Name string
	// Capacity bounds the units in use. A request for more is granted only alone.
	Capacity int64
	// TargetDelay is the mean of RecordDelay above which the limit falls, but not below MinLimit. A limiter of
	// memory needs neither.
	TargetDelay time.Duration
	MinLimit    int64
	// MeasureDelay, if set, feeds RecordDelay once per Window while requests wait, so that the limit recovers without arrivals.
	MeasureDelay func() time.Duration
}

// Limiter is safe for concurrent use.
type Limiter struct {
	options    Options
	errRefused error

	mutex  sync.Mutex
	status Status
	// unrefusable holds the waiters without a deadline, and queue the others. Both are in order of arrival.
	unrefusable, queue list.List
	// waitingAmount is the sum over both lists.
	waitingAmount int64
	window        window
	// overloadEnd is the latest refusal's time plus its maxWait.
	overloadEnd        time.Time
	earlyRefusalBudget int
	isSampling         bool
}

// Status is a snapshot of a limiter.
type Status struct {
	// A request is granted only while Used is below Limit.
	Used, Limit  int64
	WaitingCount int
	// LongestWait is the age of the oldest waiter without a deadline.
	LongestWait time.Duration
	// RefusalCount and LateWindowCount only grow. A window is late if its mean delay exceeded the target.
	RefusalCount, LateWindowCount uint64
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

// New returns a limiter whose limit is its capacity.
func New(options Options) *Limiter {
	return &Limiter{
		options: options, errRefused: fmt.Errorf("resource %s is %w", options.Name, ErrOverloaded),
		status: Status{Limit: options.Capacity}, window: window{start: time.Now()},
	}
}

// TryAcquire takes amount units if that needs no wait.
func (l *Limiter) TryAcquire(amount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.unrefusable.Len()+l.queue.Len() == 0 && l.tryTakeLocked(int64(amount))
}

// HasSpare reports whether half of the capacity stays free after amount more units. Holders that may be slow keep
// within half of the capacity, so that the other half stays available to other requests.
func (l *Limiter) HasSpare(amount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.hasSpareLocked(amount)
}

func (l *Limiter) hasSpareLocked(amount int) bool {
	return l.status.Used+int64(amount) <= l.options.Capacity/2
}

// TryAcquireSpare takes amount units if HasSpare is true.
func (l *Limiter) TryAcquireSpare(amount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.hasSpareLocked(amount) && l.tryTakeLocked(int64(amount))
}

// Acquire waits for amount units for at most maxWait. Zero is for work that has already been admitted: it is
// never refused, and goes before all other requests.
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
	if l.waitingAmount < l.status.Limit || l.earlyRefusalBudget == 0 || now.After(l.overloadEnd) {
		return false
	}
	l.earlyRefusalBudget--
	l.recordRefusalLocked(now, maxWait)
	return true
}

// RecordClientTimeout counts a granted request as refused, because its client stopped waiting before maxWait.
func (l *Limiter) RecordClientTimeout(maxWait time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recordRefusalLocked(time.Now(), maxWait)
}

func (l *Limiter) recordRefusalLocked(now time.Time, maxWait time.Duration) {
	l.status.RefusalCount++
	l.overloadEnd = now.Add(maxWait)
}

func (l *Limiter) waitForGrant(ctx context.Context, amount int, maxWait time.Duration) (err error) {
	w := &waiter{amount: int64(amount), arrivedAt: time.Now(), maxWait: maxWait, granted: make(chan struct{})}
	defer requesttrace.RecordStage(ctx, w.arrivedAt, func() string { return "wait for " + l.options.Name })
	queue := &l.unrefusable
	var expired <-chan time.Time
	if maxWait != 0 {
		queue, expired = &l.queue, time.After(maxWait)
	}
	l.mutex.Lock()
	element := queue.PushBack(w)
	l.waitingAmount += w.amount
	l.grantWaitersLocked()
	if l.options.MeasureDelay != nil && !l.isSampling {
		l.isSampling = true
		time.AfterFunc(Window, l.sampleDelay)
	}
	l.mutex.Unlock()
	select {
	case <-w.granted:
		return nil
	case <-expired:
		err = l.errRefused
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if w.isGranted {
		return nil
	}
	queue.Remove(element)
	l.waitingAmount -= w.amount
	if errors.Is(err, ErrOverloaded) {
		l.recordRefusalLocked(time.Now(), maxWait)
	}
	l.grantWaitersLocked() // a smaller request may have waited behind this one
	return err
}

// Release returns units that were acquired.
func (l *Limiter) Release(amount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.status.Used -= int64(amount)
	l.grantWaitersLocked()
}

func (l *Limiter) tryTakeLocked(amount int64) bool {
	used := l.status.Used
	if used > 0 && (used >= l.status.Limit || used+amount > l.options.Capacity) {
		return false
	}
	l.status.Used += amount
	return true
}

func (l *Limiter) grantWaitersLocked() {
	for l.unrefusable.Len()+l.queue.Len() > 0 {
		queue, next := &l.unrefusable, l.unrefusable.Front()
		if next == nil {
			queue, next = &l.queue, l.queue.Front()
			// A burst or the backlog of a pause drains in order. A queue that is refusing would otherwise delay every
			// request until its deadline.
			if oldest := next.Value.(*waiter); time.Since(oldest.arrivedAt) > oldest.maxWait/2 && time.Now().Before(l.overloadEnd) {
				next = queue.Back()
			}
		}
		w := next.Value.(*waiter)
		if !l.tryTakeLocked(w.amount) {
			return
		}
		queue.Remove(next)
		l.waitingAmount -= w.amount
		l.earlyRefusalBudget = min(l.earlyRefusalBudget+earlyRefusalsPerGrant, maxEarlyRefusals)
		w.isGranted = true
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
		l.status.LateWindowCount++
		limit = float64(l.status.Used) * max(ratio, 1.0/maxStep)
	} else {
		// Holders that cause no delay, such as slow clients, may have kept the use above the limit.
		limit = float64(max(l.status.Limit, l.status.Used)) * min(ratio, math.Pow(maxStep, float64(elapsed/Window)))
	}
	l.status.Limit = max(int64(min(limit, float64(l.options.Capacity))), l.options.MinLimit)
	l.window = window{start: time.Now()}
	l.grantWaitersLocked()
}

func (l *Limiter) sampleDelay() {
	l.RecordDelay(l.options.MeasureDelay())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isSampling = l.unrefusable.Len()+l.queue.Len() > 0; l.isSampling {
		time.AfterFunc(Window, l.sampleDelay)
	}
}

// GetStatus returns the current state.
func (l *Limiter) GetStatus() Status {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := l.status
	status.WaitingCount = l.unrefusable.Len() + l.queue.Len()
	if oldest := l.unrefusable.Front(); oldest != nil {
		status.LongestWait = time.Since(oldest.Value.(*waiter).arrivedAt)
	}
	return status
}
