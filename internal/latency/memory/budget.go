// Package memory bounds the object bytes that a node holds in buffers.
//
// A node has one Budget, and each use of memory is a Pool in it. A pool has a reserve that no other can take, and
// borrows up to its limit from the rest of the budget. The reserve lets one request proceed whatever the other pools
// hold, so a gateway, a relay and a store may wait for each other without a deadlock, and a hung disk blocks no other.
// See journal/decisions/system/memory-budget.md.
package memory

import (
	"fmt"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/latency/limiter"
)

// Unlimited is a limit that is never reached.
const Unlimited = 1 << 50

// Budget is safe for concurrent use. A nil Budget has no limit.
type Budget struct {
	totalBytes int64

	// mutex also guards the state of every pool.
	mutex sync.Mutex
	// freeBytes is neither reserved nor borrowed.
	freeBytes, reservedBytes int64
	waitingPools             []*Pool
}

// NewBudget returns a budget without pools. registerer may be nil.
func NewBudget(totalBytes int64, registerer prometheus.Registerer) *Budget {
	b := &Budget{totalBytes: totalBytes, freeBytes: totalBytes}
	limiter.RegisterMetrics("node_memory", b.GetStatus, registerer)
	return b
}

// Options describe a pool.
type Options struct {
	// Name identifies the pool in errors and metrics.
	Name string
	// Limit bounds the bytes in use. A request for more is granted only alone.
	Limit int64
	// Reserve is the size of the largest request that must not depend on other pools.
	Reserve int64
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// NewPool returns a pool that is bounded only by its own limit.
func NewPool(options Options) *Pool { return NewBudget(Unlimited, nil).AddPool(options) }

// AddPool returns a new pool of the budget.
func (b *Budget) AddPool(options Options) *Pool {
	if b == nil {
		return NewPool(options)
	}
	b.mutex.Lock()
	b.freeBytes -= options.Reserve
	b.reservedBytes += options.Reserve
	b.mutex.Unlock()
	p := &Pool{budget: b, options: options, errRefused: fmt.Errorf("resource %s is %w", options.Name, limiter.ErrOverloaded)}
	limiter.RegisterMetrics(options.Name, p.GetStatus, options.Registerer)
	return p
}

// GetStatus counts the reserves as used.
func (b *Budget) GetStatus() limiter.Status {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	status := limiter.Status{Used: b.totalBytes - b.freeBytes, Limit: b.totalBytes}
	for _, p := range b.waitingPools {
		status.WaitingCount += p.waitingCount
	}
	return status
}

// getLendableLocked withholds what an empty pool is waiting for, so that small requests cannot starve a large one.
func (b *Budget) getLendableLocked() int64 {
	lendable := b.freeBytes
	for _, p := range b.waitingPools {
		if p.usedBytes == 0 && p.waitingCount > 0 {
			lendable -= p.getBorrowed(p.findNextLocked().byteCount)
		}
	}
	return lendable
}
