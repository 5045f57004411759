package memory

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/latency/requesttrace"
)

const (
	// lastSourceWait is the maxWait of a caller that has no other source for its read.
	lastSourceWait = 2 * time.Second
	// BurstTimeout is how long a read without an alternative waits, so that a burst can drain.
	BurstTimeout = 10 * time.Second
)

type waiter struct {
	Grant
	arrivedAt time.Time
	maxWait   time.Duration
	queue     *list.List
	// element is nil once the waiter has left queue.
	element *list.Element
	granted chan struct{}
}

// Acquire waits for byteCount bytes for at most maxWait, and then returns an error that wraps limiter.ErrOverloaded.
// A maxWait of zero is for work that has already been admitted: it is never refused, and goes first.
func (p *Pool) Acquire(ctx context.Context, byteCount int, maxWait time.Duration) (Grant, error) {
	return p.acquireGrant(ctx, byteCount, maxWait, func() bool { return true })
}

// AcquireForClient is Acquire for a client's request, which waits longer in a short queue, as in limiter.WaitInQueue.
func (p *Pool) AcquireForClient(ctx context.Context, byteCount int, maxWait time.Duration) (Grant, error) {
	return p.acquireGrant(ctx, byteCount, maxWait, func() bool {
		p.budget.mutex.Lock()
		defer p.budget.mutex.Unlock()
		return p.waitingCount > limiter.MaxShortQueueLength || time.Now().Before(p.overloadEnd)
	})
}

func (p *Pool) acquireGrant(ctx context.Context, byteCount int, maxWait time.Duration, isOverloaded func() bool) (Grant, error) {
	request := p.newGrant(ctx, byteCount)
	w := p.takeOrEnqueue(request, maxWait)
	if w == nil {
		return request, nil
	}
	defer requesttrace.RecordStage(ctx, w.arrivedAt, func() string { return "wait for " + p.options.Name })
	if err := limiter.WaitInQueue(ctx, w.granted, maxWait, isOverloaded, p.errRefused); err != nil {
		return p.cancelWait(w, err)
	}
	return request, nil
}

// AcquireForRead is Acquire for a read whose request states maxWait. A caller that has another source gets errcode.Busy
// after maxWait, so that it can ask again. Any other gets errcode.Overloaded after BurstTimeout.
func (p *Pool) AcquireForRead(ctx context.Context, byteCount int, maxWait time.Duration) (Grant, error) {
	hasOtherSource := maxWait > 0 && maxWait < lastSourceWait
	if !hasOtherSource {
		maxWait = BurstTimeout
	}
	grant, err := p.Acquire(ctx, byteCount, maxWait)
	switch {
	case err == nil:
		return grant, nil
	case hasOtherSource:
		return grant, errcode.BusyError(min(2*maxWait, lastSourceWait))
	}
	return grant, errcode.Errorf(errcode.Overloaded, "%s is exhausted", p.options.Name)
}

// takeOrEnqueue returns nil if the request needs no wait.
func (p *Pool) takeOrEnqueue(request Grant, maxWait time.Duration) *waiter {
	b := p.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if p.isAvailableLocked(request) {
		p.takeLocked(request)
		return nil
	}
	w := &waiter{Grant: request, arrivedAt: time.Now(), maxWait: maxWait, queue: &p.ordinary, granted: make(chan struct{})}
	if request.isBatch {
		w.queue = &p.batch
	} else if maxWait == 0 {
		w.queue = &p.admitted
	}
	w.element = w.queue.PushBack(w)
	if p.waitingCount++; p.waitingCount == 1 {
		b.waitingPools = append(b.waitingPools, p)
	}
	b.grantWaitersLocked()
	return w
}

// cancelWait returns cause, unless the request has been granted meanwhile.
func (p *Pool) cancelWait(w *waiter, cause error) (Grant, error) {
	p.budget.mutex.Lock()
	defer p.budget.mutex.Unlock()
	if w.element == nil {
		return w.Grant, nil
	}
	p.dequeueLocked(w)
	if errors.Is(cause, p.errRefused) {
		p.refusalCount++
		p.overloadEnd = time.Now().Add(w.maxWait)
	}
	p.budget.grantWaitersLocked() // a smaller request may have waited behind this one
	return Grant{}, cause
}

func (p *Pool) dequeueLocked(w *waiter) {
	w.queue.Remove(w.element)
	w.element = nil
	p.waitingCount--
}

// isBatchDueLocked reports whether the oldest batch waiter is within the share that does not yield.
func (p *Pool) isBatchDueLocked() bool {
	oldest := p.batch.Front()
	return oldest != nil && p.fitsBatchLocked(oldest.Value.(*waiter).byteCount, minBatchDivisor)
}

// findNextLocked takes a pool that has a waiter.
func (p *Pool) findNextLocked() *waiter {
	queue := &p.ordinary
	if p.batch.Len() == p.waitingCount || p.isBatchDueLocked() && !p.wasBatchLast {
		queue = &p.batch
	} else if p.admitted.Len() > 0 {
		queue = &p.admitted
	}
	// A burst drains in order. A queue that is refusing would then delay every request until its timeout.
	oldest := queue.Front().Value.(*waiter)
	if now := time.Now(); oldest.maxWait > 0 && now.Sub(oldest.arrivedAt) > oldest.maxWait/2 && now.Before(p.overloadEnd) {
		return queue.Back().Value.(*waiter)
	}
	return oldest
}

func (b *Budget) grantWaitersLocked() {
	// A grant can end what getLendableLocked withheld from a pool that came earlier in the list.
	for hasGranted := len(b.waitingPools) > 0; hasGranted; {
		hasGranted = false
		for _, p := range b.waitingPools {
			hasGranted = p.waitingCount > 0 && p.grantNextLocked() || hasGranted
		}
		b.waitingPools = slices.DeleteFunc(b.waitingPools, func(p *Pool) bool { return p.waitingCount == 0 })
	}
}

func (p *Pool) grantNextLocked() bool {
	w := p.findNextLocked()
	if !p.canGrantLocked(w.Grant) {
		return false
	}
	p.takeLocked(w.Grant)
	p.dequeueLocked(w)
	close(w.granted)
	return true
}
