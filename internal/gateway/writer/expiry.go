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
	maxExpiringLanes             = 32
	// laneEvictionIdleTime is how long a lane must be unused before a lane for another expiry may evict it.
	laneEvictionIdleTime = time.Minute
)

var errStopped = errcode.Errorf(errcode.Unavailable, "the writer has stopped")

// expiringLanes has the lanes of the objects that expire, so that those which expire together share volumes.
type expiringLanes struct {
	mutex     sync.Mutex
	lanes     []*expiringLane
	isStopped bool
	loops     sync.WaitGroup
}

type expiringLane struct {
	*lane
	chosenAt time.Time
	stop     context.CancelFunc
}

// getExpiryStep returns a power of two, so that the volume expiries of different TTLs coincide.
func getExpiryStep(ttlSeconds int64) uint32 {
	return 1 << (bits.Len64(uint64(min(max(ttlSeconds/2, minExpiryStep), maxExpiryStep))) - 1)
}

// chooseLane returns a lane of the same size class as permanent, whose volumes expire no earlier than expiresUnix. It
// returns nil after stopLanes.
func (e *expiringLanes) chooseLane(permanent *lane, expiresUnix uint32, now time.Time) *lane {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isStopped {
		return nil
	}
	var nearest, leastRecent *expiringLane
	for _, candidate := range e.lanes {
		if candidate.class == permanent.class && candidate.expiresUnix >= expiresUnix && (nearest == nil || candidate.expiresUnix < nearest.expiresUnix) {
			nearest = candidate
		}
		if leastRecent == nil || candidate.chosenAt.Before(leastRecent.chosenAt) {
			leastRecent = candidate
		}
	}
	step, isFull := getExpiryStep(int64(expiresUnix)-now.Unix()), len(e.lanes) == maxExpiringLanes
	if nearest != nil && (nearest.expiresUnix-expiresUnix < step || isFull && now.Sub(leastRecent.chosenAt) < laneEvictionIdleTime) {
		nearest.chosenAt = now
		return nearest.lane
	}
	if isFull {
		leastRecent.stop()
		e.lanes = slices.DeleteFunc(e.lanes, func(other *expiringLane) bool { return other == leastRecent })
	}
	added := newLane(permanent.Writer, permanent.class)
	added.expiresUnix = (expiresUnix + step - 1) / step * step
	ctx, stop := context.WithCancel(context.Background())
	e.lanes = append(e.lanes, &expiringLane{lane: added, chosenAt: now, stop: stop})
	e.loops.Go(func() { (&maintainer{lane: added}).runMaintenance(ctx) })
	return added
}

// stopLanes returns once their volumes are closed.
func (e *expiringLanes) stopLanes() {
	e.mutex.Lock()
	e.isStopped = true
	for _, running := range e.lanes {
		running.stop()
	}
	e.mutex.Unlock()
	e.loops.Wait()
}
