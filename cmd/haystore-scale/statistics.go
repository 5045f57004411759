package main

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/rpc"
)

// deleteCall is the name under which a client's delete of one object is recorded.
const deleteCall = "delete"

// Statistics is what simulated nodes observed during an interval.
type Statistics struct {
	Calls map[string]*CallStatistics
	// RecordCount counts the routes, nodes and tombstone updates that the nodes received.
	RecordCount int
	// MaxLeaseAge is the greatest age of a lease, and LateLeaseCount counts those that expired.
	MaxLeaseAge    time.Duration
	LateLeaseCount int
	// LeasedCount and InventoriedCount count the nodes at the end of the interval that serve all their volumes, and
	// that take new copies on all their disks.
	LeasedCount, InventoriedCount int
}

// CallStatistics covers one kind of call.
type CallStatistics struct {
	// Latencies counts the successful calls by their duration in whole milliseconds.
	Latencies                                 map[time.Duration]int
	SuccessCount, ThrottledCount, FailedCount int
}

func (s *Statistics) getCall(name string) *CallStatistics {
	if s.Calls == nil {
		s.Calls = map[string]*CallStatistics{}
	}
	if s.Calls[name] == nil {
		s.Calls[name] = &CallStatistics{Latencies: map[time.Duration]int{}}
	}
	return s.Calls[name]
}

func (s *Statistics) mergeStatistics(other Statistics) {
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
	s.LeasedCount += other.LeasedCount
	s.InventoriedCount += other.InventoriedCount
}

func (c *CallStatistics) getQuantile(quantile float64) time.Duration {
	remaining := quantile * float64(c.SuccessCount)
	for _, latency := range slices.Sorted(maps.Keys(c.Latencies)) {
		if remaining -= float64(c.Latencies[latency]); remaining <= 0 {
			return latency
		}
	}
	return 0
}

// recorder collects one worker's Statistics.
type recorder struct {
	mutex   sync.Mutex
	current Statistics
}

func (r *recorder) recordCall(name string, startedAt time.Time, err error) {
	latency := time.Since(startedAt).Round(time.Millisecond)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch call := r.current.getCall(name); {
	case err == nil:
		call.SuccessCount++
		call.Latencies[latency]++
	case rpc.GetCode(err) == rpc.CodeOverloaded:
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

// recordLeaseAge ignores a nil startedAt.
func (r *recorder) recordLeaseAge(startedAt *time.Time) {
	if startedAt == nil {
		return
	}
	age := time.Since(*startedAt)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current.MaxLeaseAge = max(r.current.MaxLeaseAge, age)
	if age >= rpc.LeaseDuration {
		r.current.LateLeaseCount++
	}
}

func (r *recorder) takeStatistics() (taken Statistics) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	taken, r.current = r.current, Statistics{}
	return taken
}
