package scale

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// deleteCall is the name under which a client's delete of one object is recorded.
const deleteCall = "delete"

// statistics is what simulated nodes observed during an interval.
type statistics struct {
	Calls map[string]*callStatistics
	// RecordCount counts the routes, nodes and tombstone updates that the nodes received.
	RecordCount int
	// MaxLeaseAge is the greatest age of a lease, and LateLeaseCount counts those that expired.
	MaxLeaseAge    time.Duration
	LateLeaseCount int
	// MaxDeleteGap is the longest time in which a shard sent deletes and had none confirmed. It may have begun in an
	// earlier interval.
	MaxDeleteGap time.Duration
}

// callStatistics covers one kind of call.
type callStatistics struct {
	// Latencies counts the successful calls by their duration in whole milliseconds.
	Latencies                                 map[time.Duration]int
	SuccessCount, ThrottledCount, FailedCount int
}

func (s *statistics) getCall(name string) *callStatistics {
	if s.Calls == nil {
		s.Calls = map[string]*callStatistics{}
	}
	if s.Calls[name] == nil {
		s.Calls[name] = &callStatistics{Latencies: map[time.Duration]int{}}
	}
	return s.Calls[name]
}

func (s *statistics) mergeStatistics(other statistics) {
	for name, added := range other.Calls {
		call := s.getCall(name)
		call.SuccessCount += added.SuccessCount
		call.ThrottledCount += added.ThrottledCount
		call.FailedCount += added.FailedCount
		for latency, count := range added.Latencies {
			call.Latencies[latency] += count
		}
	}
	s.MaxLeaseAge = max(s.MaxLeaseAge, other.MaxLeaseAge)
	s.RecordCount += other.RecordCount
	s.LateLeaseCount += other.LateLeaseCount
	s.MaxDeleteGap = max(s.MaxDeleteGap, other.MaxDeleteGap)
}

func (c *callStatistics) getQuantile(quantile float64) time.Duration {
	remaining := quantile * float64(c.SuccessCount)
	for _, latency := range slices.Sorted(maps.Keys(c.Latencies)) {
		if remaining -= float64(c.Latencies[latency]); remaining <= 0 {
			return latency
		}
	}
	return 0
}

// recorder collects one shard's statistics.
type recorder struct {
	mutex   sync.Mutex
	current statistics
	// gapStart is the time of the latest confirmed delete, or of the start of the deletes. It is zero while none are sent.
	gapStart time.Time
}

// setDeleting tells whether the shard sends deletes from now on.
func (r *recorder) setDeleting(isDeleting bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isDeleting {
		r.gapStart = time.Time{}
	} else if r.gapStart.IsZero() {
		r.gapStart = time.Now()
	}
}

// recordDeleteGap expects the mutex to be held.
func (r *recorder) recordDeleteGap() {
	if !r.gapStart.IsZero() {
		r.current.MaxDeleteGap = max(r.current.MaxDeleteGap, time.Since(r.gapStart))
	}
}

func (r *recorder) recordCall(name string, startedAt time.Time, err error) {
	latency := time.Since(startedAt).Round(time.Millisecond)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch call := r.current.getCall(name); {
	case err == nil:
		call.SuccessCount++
		call.Latencies[latency]++
		if name == deleteCall && !r.gapStart.IsZero() {
			r.recordDeleteGap()
			r.gapStart = time.Now()
		}
	case errcode.GetCode(err) == errcode.Overloaded:
		call.ThrottledCount++
	default:
		call.FailedCount++
	}
}

func (r *recorder) addRecords(count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current.RecordCount += count
}

func (r *recorder) recordLeaseAge(age time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current.MaxLeaseAge = max(r.current.MaxLeaseAge, age)
	if age >= protocol.LeaseDuration {
		r.current.LateLeaseCount++
	}
}

func (r *recorder) takeStatistics() (taken statistics) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recordDeleteGap()
	taken, r.current = r.current, statistics{}
	return taken
}
