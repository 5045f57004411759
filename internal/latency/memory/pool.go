package memory

import (
	"container/list"
	"context"
	"time"

	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/latency/requesttrace"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// Batch requests hold at most 1/maxBatchDivisor of a pool, or one request. Below 1/minBatchDivisor
// they do not yield to other requests.
const maxBatchDivisor, minBatchDivisor = 4, 10

// Pool is one use of a Budget. It is safe for concurrent use.
type Pool struct {
	budget     *Budget
	options    Options
	errRefused error

	// usedBytes includes batchBytes.
	usedBytes, batchBytes int64
	// The queues hold *waiter in order of arrival. admitted has those without a timeout.
	admitted, ordinary, batch list.List
	waitingCount              int
	refusalCount              uint64
	// wasBatchLast makes the priorities alternate in a pool that holds only one request.
	wasBatchLast bool
	// overloadEnd is the latest refusal's time plus its maxWait.
	overloadEnd time.Time
}

// Grant is memory that a request holds. The zero value holds nothing.
type Grant struct {
	pool      *Pool
	byteCount int64
	isBatch   bool
}

func (p *Pool) newGrant(ctx context.Context, byteCount int) Grant {
	return Grant{pool: p, byteCount: int64(byteCount), isBatch: requesttrace.IsBatch(ctx)}
}

// GetSize returns the number of bytes.
func (g *Grant) GetSize() int { return int(g.byteCount) }

// Release may be repeated.
func (g *Grant) Release() {
	if g.pool == nil {
		return
	}
	b := g.pool.budget
	b.mutex.Lock()
	g.pool.addUsedLocked(-g.byteCount, g.isBatch)
	b.grantWaitersLocked()
	b.mutex.Unlock()
	*g = Grant{}
}

// IsContended reports whether a holder that waits for a slow client should release the grant.
func (g *Grant) IsContended() bool {
	p := g.pool
	if p == nil {
		return false
	}
	p.budget.mutex.Lock()
	defer p.budget.mutex.Unlock()
	return p.waitingCount > 0 || !p.hasSpareLocked(0)
}

// ChargeBuffer takes over the grant, and releases it with the last reference to the result of read, or if that fails.
func (g *Grant) ChargeBuffer(read func() (buffer.Ref, error)) (buffer.Ref, error) {
	defer g.Release()
	data, err := read()
	if err != nil {
		return buffer.Ref{}, err
	}
	charge := *g
	*g = Grant{}
	return data.AddReleaseHook(charge.Release), nil
}

// TryAcquire takes byteCount bytes if that needs no wait, and leaves headroom bytes available.
func (p *Pool) TryAcquire(byteCount, headroom int) (Grant, bool) {
	p.budget.mutex.Lock()
	defer p.budget.mutex.Unlock()
	if !p.isAvailableLocked(Grant{byteCount: int64(byteCount + headroom)}) {
		return Grant{}, false
	}
	return p.takeLocked(Grant{pool: p, byteCount: int64(byteCount)}), true
}

// ForceAcquire takes byteCount bytes even beyond the limit, for bytes that cannot be refused.
func (p *Pool) ForceAcquire(byteCount int) Grant {
	p.budget.mutex.Lock()
	defer p.budget.mutex.Unlock()
	return p.takeLocked(Grant{pool: p, byteCount: int64(byteCount)})
}

// HasSpare reports whether half of the capacity stays free after byteCount more bytes. Holders that may be slow keep
// within that half, so that the other stays available to other requests.
func (p *Pool) HasSpare(byteCount int) bool {
	p.budget.mutex.Lock()
	defer p.budget.mutex.Unlock()
	return p.hasSpareLocked(int64(byteCount))
}

// TryAcquireSpare takes byteCount bytes if HasSpare is true and that needs no wait.
func (p *Pool) TryAcquireSpare(ctx context.Context, byteCount int) (Grant, bool) {
	request := p.newGrant(ctx, byteCount)
	p.budget.mutex.Lock()
	defer p.budget.mutex.Unlock()
	if !p.hasSpareLocked(request.byteCount) || !p.isAvailableLocked(request) {
		return Grant{}, false
	}
	return p.takeLocked(request), true
}

// GetStatus returns the current state. Its Limit falls below that of the options while the budget is short.
func (p *Pool) GetStatus() limiter.Status {
	p.budget.mutex.Lock()
	defer p.budget.mutex.Unlock()
	status := limiter.Status{Used: p.usedBytes, Limit: p.getCapacityLocked(), WaitingCount: p.waitingCount, RefusalCount: p.refusalCount}
	if oldest := p.admitted.Front(); oldest != nil {
		status.LongestWait = time.Since(oldest.Value.(*waiter).arrivedAt)
	}
	return status
}

// GetMaxCapacity returns the Limit of GetStatus while no other pool borrows.
func (p *Pool) GetMaxCapacity() int64 {
	p.budget.mutex.Lock()
	defer p.budget.mutex.Unlock()
	return min(p.options.Limit, p.options.Reserve+max(p.budget.totalBytes-p.budget.reservedBytes, 0)/2)
}

func (p *Pool) getBorrowed(usedBytes int64) int64 { return max(usedBytes-p.options.Reserve, 0) }

// getCapacityLocked lets a pool borrow as much as it leaves free, so that pools whose holders hang never take all.
func (p *Pool) getCapacityLocked() int64 {
	return min(p.options.Limit, p.options.Reserve+max(p.budget.getLendableLocked()+p.getBorrowed(p.usedBytes), 0)/2)
}

func (p *Pool) hasSpareLocked(byteCount int64) bool {
	return p.usedBytes+byteCount <= p.getCapacityLocked()/2
}

// isAvailableLocked is canGrantLocked for a request that must not pass the waiters of its priority or a higher one.
func (p *Pool) isAvailableLocked(request Grant) bool {
	isFirst := p.waitingCount == 0 || !request.isBatch && p.waitingCount == p.batch.Len() && !p.isBatchDueLocked()
	return isFirst && p.canGrantLocked(request)
}

func (p *Pool) canGrantLocked(request Grant) bool {
	if b := p.budget; p.usedBytes == 0 {
		// A request that exceeds all that can be borrowed would otherwise wait forever.
		borrowed := p.getBorrowed(request.byteCount)
		return borrowed == 0 || min(borrowed, b.totalBytes-b.reservedBytes) <= b.freeBytes
	}
	return p.usedBytes+request.byteCount <= p.getCapacityLocked() &&
		(!request.isBatch || p.fitsBatchLocked(request.byteCount, maxBatchDivisor))
}

func (p *Pool) fitsBatchLocked(byteCount, divisor int64) bool {
	return p.batchBytes == 0 || p.batchBytes+byteCount <= p.getCapacityLocked()/divisor
}

func (p *Pool) takeLocked(request Grant) Grant {
	p.addUsedLocked(request.byteCount, request.isBatch)
	p.wasBatchLast = request.isBatch
	return request
}

func (p *Pool) addUsedLocked(byteCount int64, isBatch bool) {
	p.budget.freeBytes -= p.getBorrowed(p.usedBytes+byteCount) - p.getBorrowed(p.usedBytes)
	if p.usedBytes += byteCount; isBatch {
		p.batchBytes += byteCount
	}
}
