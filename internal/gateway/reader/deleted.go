package reader

import (
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	deletedShardCount = 64
	// deletedGenerationSize makes the set remember at least the last 30,000 or so needles.
	deletedGenerationSize = 512
	// deletedRetention is the least age of a generation, within which every holder applies a tombstone or loses its lease.
	deletedRetention = time.Minute
)

// deletedSet holds needles that are known to have a tombstone. It covers the time until the holders have applied
// it, and keeps reads of a deleted viral object away from them. The zero value is empty.
type deletedSet [deletedShardCount]struct {
	mutex             sync.Mutex
	current, previous map[cluster.NeedleKey]struct{}
	rotatedAt         time.Time
	_                 [16]byte // fills the cache line
}

func hashNeedle(needle cluster.NeedleKey) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := (uint64(needle.Volume)*multiplier + uint64(needle.Sequence)) * multiplier
	return hash ^ hash>>32
}

func (d *deletedSet) addNeedle(needle cluster.NeedleKey) {
	shard := &d[hashNeedle(needle)%deletedShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.current == nil || len(shard.current) >= deletedGenerationSize && time.Since(shard.rotatedAt) >= deletedRetention {
		shard.rotatedAt = time.Now()
		shard.current, shard.previous = map[cluster.NeedleKey]struct{}{}, shard.current
	}
	shard.current[needle] = struct{}{}
}

func (d *deletedSet) hasNeedle(needle cluster.NeedleKey) bool {
	shard := &d[hashNeedle(needle)%deletedShardCount]
	shard.mutex.Lock()
	_, isCurrent := shard.current[needle]
	_, isPrevious := shard.previous[needle]
	shard.mutex.Unlock()
	return isCurrent || isPrevious
}

// IsKnownDeleted reports whether the gateway has seen a tombstone of needle recently.
func (r *Reader) IsKnownDeleted(needle cluster.NeedleKey) bool { return r.deleted.hasNeedle(needle) }

// IsCheckValid reports whether the bytes of a ReadNeedle that began age ago may answer a new request. The validity adds
// to that of the cache, which may have answered the read.
func (r *Reader) IsCheckValid(needle cluster.NeedleKey, age time.Duration) bool {
	return age < cacheValidity && !r.deleted.hasNeedle(needle)
}
