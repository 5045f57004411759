package table

import (
	"context"
	"math"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/protocol"
)

const (
	maxPendingReads  = 4096
	maxPendingScans  = 256
	maxPendingWrites = 3072 // below the proposals that consensus queues, so that imports find room
)

// limits bound the memory and the CPU that the table takes from the directory in its process.
type limits struct {
	// A request that finds no permit of these is refused.
	pendingReads, pendingScans, pendingWrites, pendingAwaits *semaphore.Weighted
	// A request waits for a permit of these before it reads the database.
	activeLookups, activeScans *semaphore.Weighted
}

func newLimits() limits {
	processorCount := int64(runtime.GOMAXPROCS(0))
	return limits{
		pendingReads: semaphore.NewWeighted(maxPendingReads), pendingScans: semaphore.NewWeighted(maxPendingScans),
		pendingWrites: semaphore.NewWeighted(maxPendingWrites), pendingAwaits: semaphore.NewWeighted(maxPendingWrites),
		activeLookups: semaphore.NewWeighted(max(processorCount, 4)), activeScans: semaphore.NewWeighted(max(processorCount/4, 1)),
	}
}

// lockTable serializes a leader's work on one key, from the read of its row to the commit.
type lockTable struct {
	// group is held with weight 1, or wholly by an exclusive write.
	group *semaphore.Weighted
	mutex sync.Mutex
	// released has a channel for each locked key, which its holder closes.
	released map[uint64]chan struct{}
}

func newLockTable() *lockTable {
	return &lockTable{group: semaphore.NewWeighted(math.MaxInt32), released: map[uint64]chan struct{}{}}
}

// lockGroup excludes all holders of lockKeys.
func (t *lockTable) lockGroup(ctx context.Context) (unlock func(), _ error) {
	return func() { t.group.Release(math.MaxInt32) }, t.group.Acquire(ctx, math.MaxInt32)
}

// lockKeys locks all hashes at once, so it cannot deadlock.
func (t *lockTable) lockKeys(ctx context.Context, hashes ...uint64) (unlock func(), _ error) {
	released := make(chan struct{})
	for holder := t.tryLockKeys(hashes, released); holder != nil; holder = t.tryLockKeys(hashes, released) {
		select {
		case <-holder:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	if err := t.group.Acquire(ctx, 1); err != nil {
		t.unlockKeys(hashes, released)
		return nil, err
	}
	return t.newUnlock(hashes, released), nil
}

// lockWrite locks the keys of batch, or the group.
func (t *lockTable) lockWrite(ctx context.Context, batch protocol.TableBatch) (unlock func(), _ error) {
	if batch.Write.IsExclusive {
		return t.lockGroup(ctx)
	}
	return t.lockKeys(ctx, listLockedHashes(batch)...)
}

// tryLockKey does not wait. unlock has no effect after a failure.
func (t *lockTable) tryLockKey(hash uint64) (unlock func(), isLocked bool) {
	hashes, released := []uint64{hash}, make(chan struct{})
	if t.tryLockKeys(hashes, released) != nil {
		return func() {}, false
	} else if !t.group.TryAcquire(1) {
		t.unlockKeys(hashes, released)
		return func() {}, false
	}
	return t.newUnlock(hashes, released), true
}

func (t *lockTable) newUnlock(hashes []uint64, released chan struct{}) func() {
	return func() {
		t.group.Release(1)
		t.unlockKeys(hashes, released)
	}
}

// tryLockKeys returns nil on success, and otherwise the channel of a holder.
func (t *lockTable) tryLockKeys(hashes []uint64, released chan struct{}) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, hash := range hashes {
		if holder := t.released[hash]; holder != nil {
			return holder
		}
	}
	for _, hash := range hashes {
		t.released[hash] = released
	}
	return nil
}

func (t *lockTable) unlockKeys(hashes []uint64, released chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, hash := range hashes {
		delete(t.released, hash)
	}
	close(released)
}
