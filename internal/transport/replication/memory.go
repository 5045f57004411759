package replication

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/cluster"
)

// The size classes have separate budgets, so that an image never waits for a clip's memory.
const (
	smallRecords = iota
	largeRecords
	sizeClassCount

	// maxSmallRecordBytes covers the record of the largest image.
	maxSmallRecordBytes = 1<<20 + 8<<10

	// memoryTimeout exceeds the time after which a writer closes a volume without commits. A stream that waits for
	// memory does not read its socket, and would not notice that.
	memoryTimeout = 35 * time.Second
)

// memoryBudget bounds the bytes of records that have been received and are not yet durable.
type memoryBudget struct {
	capacities [sizeClassCount]int64
	available  [sizeClassCount]*semaphore.Weighted
	// shares maps a cluster.DiskID to a *memoryBudget, whose bytes are also charged to this one through its parentCharges.
	shares        sync.Map
	parentCharges [sizeClassCount]*parentCharge
}

func newMemoryBudget(byteCount int) *memoryBudget {
	b := &memoryBudget{capacities: [sizeClassCount]int64{smallRecords: int64(byteCount) / 4, largeRecords: int64(byteCount) / 4 * 3}}
	for class, capacity := range b.capacities {
		b.available[class] = semaphore.NewWeighted(capacity)
	}
	return b
}

// getShare returns the half of the budget that the streams of one disk may hold, so that a hung disk blocks no other.
func (b *memoryBudget) getShare(disk cluster.DiskID) *memoryBudget {
	share := newMemoryBudget(int(b.capacities[smallRecords]+b.capacities[largeRecords]) / 2)
	for class, capacity := range b.capacities {
		share.parentCharges[class] = newParentCharge(b.available[class], capacity/excessDivisor)
	}
	stored, _ := b.shares.LoadOrStore(disk, share)
	return stored.(*memoryBudget)
}

func (b *memoryBudget) acquireBytes(ctx context.Context, class int, cost int64) error {
	err := b.available[class].Acquire(ctx, cost)
	if charge := b.parentCharges[class]; err == nil && charge != nil {
		if err = charge.acquireBytes(ctx, cost); err != nil {
			b.available[class].Release(cost)
		}
	}
	return err
}

func (b *memoryBudget) releaseBytes(class int, cost int64) {
	if charge := b.parentCharges[class]; charge != nil {
		charge.releaseBytes(cost)
	}
	b.available[class].Release(cost)
}

// getCost lets a record that exceeds the capacity pass alone.
func (b *memoryBudget) getCost(length int) (class int, cost int64) {
	if length > maxSmallRecordBytes {
		class = largeRecords
	}
	return class, min(int64(length), b.capacities[class])
}

// reservation is one stream's share of a budget.
type reservation struct {
	budget *memoryBudget

	mutex sync.Mutex
	// used exceeds acquired by the records that were admitted although the budget was exhausted.
	used, acquired [sizeClassCount]int64
	// records is ordered by sequence number.
	records      []reservedRecord
	durableCount cluster.Sequence
}

type reservedRecord struct {
	sequence cluster.Sequence
	length   int
}

func (r *reservation) waitForMemory(ctx context.Context, length int) error {
	class, cost := r.budget.getCost(length)
	ctx, cancel := context.WithTimeout(ctx, memoryTimeout)
	defer cancel()
	if err := r.budget.acquireBytes(ctx, class, cost); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.used[class] += cost
	r.acquired[class] += cost
	return nil
}

// ReserveMemory implements sitelink.Handler, for a budget without a parent. Beyond its first record a stream leaves as
// many bytes free as it holds, so that the streams to a paused store block no other.
func (r *reservation) ReserveMemory(length int, isRequired bool) bool {
	class, cost := r.budget.getCost(length)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var headroom int64
	if r.used[class] > 0 {
		headroom = r.used[class] + cost
	}
	if r.budget.available[class].TryAcquire(cost + headroom) {
		r.budget.available[class].Release(headroom)
		r.acquired[class] += cost
	} else if !isRequired {
		return false
	}
	r.used[class] += cost
	return true
}

// assignRecord ties reserved memory to a sequence number.
func (r *reservation) assignRecord(sequence cluster.Sequence, length int) {
	r.mutex.Lock()
	r.records = append(r.records, reservedRecord{sequence, length})
	r.mutex.Unlock()
	r.releaseBefore(0) // the record may be durable already, through another relay
}

func (r *reservation) releaseBefore(durableCount cluster.Sequence) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.durableCount = max(r.durableCount, durableCount)
	for ; len(r.records) > 0 && r.records[0].sequence < r.durableCount; r.records = r.records[1:] {
		class, cost := r.budget.getCost(r.records[0].length)
		r.used[class] -= cost
	}
	r.releaseUnusedLocked()
}

func (r *reservation) releaseAll() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.records, r.used = nil, [sizeClassCount]int64{}
	r.releaseUnusedLocked()
}

func (r *reservation) releaseUnusedLocked() {
	for class, used := range r.used {
		if unused := r.acquired[class] - used; unused > 0 {
			r.budget.releaseBytes(class, unused)
			r.acquired[class] = used
		}
	}
}
