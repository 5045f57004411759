package iosched

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// Latencies are counted in buckets that grow by a factor of at most 1.25, from 1 µs to about a minute.
const (
	bucketsPerDoubling = 4
	bucketCount        = 25 * bucketsPerDoubling
)

func findBucket(latency time.Duration) int {
	micros := uint64(max(latency.Microseconds(), 0))
	shift := max(bits.Len64(micros)-bits.Len(bucketsPerDoubling), 0)
	return min(shift*bucketsPerDoubling+int(micros>>shift), bucketCount-1)
}

// getBucketFloor returns the lowest latency of a bucket.
func getBucketFloor(bucket int) time.Duration {
	shift := max(bucket/bucketsPerDoubling-1, 0)
	return time.Duration(bucket-shift*bucketsPerDoubling) << shift * time.Microsecond
}

// foreground holds the counters that foreground operations update without a lock.
type foreground struct {
	pendingCount atomic.Int32
	// startedCount and readLatencies cover the time since the controller's last step.
	startedCount  atomic.Uint64
	readLatencies [bucketCount]atomic.Uint32
	// isAwaited is set while a background request waits only for pendingCount to reach zero.
	isAwaited atomic.Bool
}

// Operation is a foreground disk operation in progress.
type Operation struct {
	scheduler *Scheduler
	isRead    bool
	start     time.Duration
}

// BeginRead reports a foreground read that may reach the disk. It never blocks.
func (s *Scheduler) BeginRead() Operation {
	operation := s.BeginWrite()
	operation.isRead, operation.start = true, s.getTime()
	return operation
}

// BeginWrite reports a foreground write or sync. It never blocks.
func (s *Scheduler) BeginWrite() Operation {
	s.foreground.startedCount.Add(1)
	s.foreground.pendingCount.Add(1)
	return Operation{scheduler: s}
}

// CountCachedRead reports a foreground read that the page cache served. The disk does not count as idle then,
// because background work also competes for the processor and the network.
func (s *Scheduler) CountCachedRead() { s.foreground.startedCount.Add(1) }

// End must be called once, when the operation has succeeded or failed.
func (o Operation) End() {
	s := o.scheduler
	if o.isRead {
		s.foreground.readLatencies[findBucket(s.getTime()-o.start)].Add(1)
	}
	if s.foreground.pendingCount.Add(-1) == 0 && s.foreground.isAwaited.Load() {
		s.dispatch()
	}
}
