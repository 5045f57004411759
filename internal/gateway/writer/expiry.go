package writer

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
)

const (
	// A volume outlives an object by less than half of its TTL, within these bounds in seconds (12 days).
	minExpiryStep, maxExpiryStep = 1 << 3, 1 << 20
	maxExpiringPools             = 32
	// poolEvictionIdleTime is how long a volume pool must be unused before a volume pool for another expiry may evict it.
	poolEvictionIdleTime = time.Minute
)

var errStopped = errcode.Errorf(errcode.Unavailable, "the writer has stopped")

// expiringPools has the volume pools of the objects that expire, so that those which expire together share volumes.
type expiringPools struct {
	mutex sync.Mutex
	pools []*expiringPool
	// evicted take no further appends, and stop after their last one.
	evicted   []*expiringPool
	isStopped bool
	loops     sync.WaitGroup
}

type expiringPool struct {
	*volumePool
	chosenAt    time.Time
	appendCount int
	stop        context.CancelFunc
}

// getExpiryStep returns a power of two, so that the volume expiries of different TTLs coincide.
func getExpiryStep(ttlSeconds int64) uint32 {
	return 1 << (bits.Len64(uint64(min(max(ttlSeconds/2, minExpiryStep), maxExpiryStep))) - 1)
}

// choosePool returns a volume pool of the same size class as permanent, whose volumes expire no earlier than expiresUnix. It
// returns nil after stopPools. The pool runs at least until releasePool.
func (e *expiringPools) choosePool(permanent *volumePool, expiresUnix uint32, now time.Time) *expiringPool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isStopped {
		return nil
	}
	var nearest, leastRecent *expiringPool
	for _, candidate := range e.pools {
		if candidate.class == permanent.class && candidate.expiresUnix >= expiresUnix && (nearest == nil || candidate.expiresUnix < nearest.expiresUnix) {
			nearest = candidate
		}
		if leastRecent == nil || candidate.chosenAt.Before(leastRecent.chosenAt) {
			leastRecent = candidate
		}
	}
	step, isFull := getExpiryStep(int64(expiresUnix)-now.Unix()), len(e.pools) == maxExpiringPools
	if nearest != nil && (nearest.expiresUnix-expiresUnix < step || isFull && now.Sub(leastRecent.chosenAt) < poolEvictionIdleTime) {
		nearest.chosenAt = now
		nearest.appendCount++
		return nearest
	}
	if isFull {
		e.evicted = append(e.evicted, leastRecent)
		e.stopIfEvictedLocked(leastRecent)
		e.pools = slices.DeleteFunc(e.pools, func(other *expiringPool) bool { return other == leastRecent })
	}
	added := newVolumePool(permanent.Writer, permanent.class)
	added.expiresUnix = (expiresUnix + step - 1) / step * step
	ctx, stop := context.WithCancel(context.Background())
	pool := &expiringPool{volumePool: added, chosenAt: now, appendCount: 1, stop: stop}
	e.pools = append(e.pools, pool)
	e.loops.Go(func() { (&maintainer{volumePool: added}).runMaintenance(ctx) })
	return pool
}

// releasePool ends one use of a result of choosePool.
func (e *expiringPools) releasePool(pool *expiringPool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	pool.appendCount--
	e.stopIfEvictedLocked(pool)
}

func (e *expiringPools) stopIfEvictedLocked(pool *expiringPool) {
	if index := slices.Index(e.evicted, pool); index >= 0 && pool.appendCount == 0 {
		pool.stop()
		e.evicted = slices.Delete(e.evicted, index, index+1)
	}
}

// stopPools returns once their volumes are closed.
func (e *expiringPools) stopPools() {
	e.mutex.Lock()
	e.isStopped = true
	for _, running := range slices.Concat(e.pools, e.evicted) {
		running.stop()
	}
	e.mutex.Unlock()
	e.loops.Wait()
}

// getIdleTimeout is short once the pool's volumes have expired. The directories then remove their replicas, which would
// look like a failure of four stores if the volumes were still open.
func (p *volumePool) getIdleTimeout(now time.Time) time.Duration {
	if p.expiresUnix != 0 && now.Unix() >= int64(p.expiresUnix) {
		return maintenanceInterval
	}
	return p.options.Config.VolumeIdleTimeout.Get()
}
