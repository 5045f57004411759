package attempts

import (
	"maps"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	// deliveryTimeout is the time after which every store with a lease has a committed tombstone.
	deliveryTimeout = protocol.LeaseDuration
	// deliveryRetention outlasts a store's reports of one settled attempt.
	deliveryRetention = 10 * time.Minute
)

// deliveryTimes bounds the wait for a store that confirms a tombstone, since all disks of its volume may be lost.
type deliveryTimes struct {
	mutex       sync.Mutex
	discardedAt map[cluster.NeedleKey]time.Time
	prunedAt    time.Time
}

// hasTimedOut reports whether the first call for key, a discarded needle, precedes now by deliveryTimeout.
func (d *deliveryTimes) hasTimedOut(key cluster.NeedleKey, now time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.discardedAt == nil {
		d.discardedAt = map[cluster.NeedleKey]time.Time{}
	}
	if d.discardedAt[key].IsZero() {
		d.discardedAt[key] = now
	}
	age := now.Sub(d.discardedAt[key])
	if now.Sub(d.prunedAt) > deliveryRetention {
		maps.DeleteFunc(d.discardedAt, func(_ cluster.NeedleKey, at time.Time) bool { return now.Sub(at) > deliveryRetention })
		d.prunedAt = now
	}
	return age >= deliveryTimeout
}
