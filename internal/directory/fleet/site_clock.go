package fleet

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

const (
	clockSampleLifetime = 10 * time.Second
	// medianLifetimePerSample bounds the share of time spent sorting: 1,500 samples are sorted every 1.5 s.
	medianLifetimePerSample = time.Millisecond
)

// SiteClock is the median of the wall clocks of a site's machines. Its zero value is ready for concurrent use.
type SiteClock struct {
	mutex   sync.Mutex
	samples map[string]clockSample
	// median has no unixMilli if too few samples agree with it.
	median clockSample
	// agreeingCount samples agree with median.
	agreeingCount int
}

// clockSample advances by the monotonic clock, so a step of the leader's wall clock does not move it.
type clockSample struct {
	unixMilli int64
	takenAt   time.Time
}

func (s clockSample) getUnixMilli(now time.Time) int64 {
	return s.unixMilli + now.Sub(s.takenAt).Milliseconds()
}

// RecordHeartbeat takes the clock of a node's machine.
func (c *SiteClock) RecordHeartbeat(request protocol.HeartbeatRequest, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.samples == nil {
		c.samples = map[string]clockSample{}
	}
	if request.UnixMilli != 0 {
		c.samples[request.Node.Machine] = clockSample{unixMilli: request.UnixMilli, takenAt: now}
	}
}

// GetUnixMilli returns zero unless more than half of the clocks, and at least two, agree with the median. The leader's
// own clock does not count, since a node may share it.
func (c *SiteClock) GetUnixMilli(now time.Time) int64 {
	unixMilli, _ := c.GetMedian(now)
	return unixMilli
}

// GetMedian is GetUnixMilli, and the number of machines that agree with it.
func (c *SiteClock) GetMedian(now time.Time) (unixMilli int64, machineCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.Sub(c.median.takenAt) >= time.Duration(len(c.samples))*medianLifetimePerSample {
		c.median = clockSample{unixMilli: c.computeMedian(now), takenAt: now}
	}
	if c.median.unixMilli == 0 {
		return 0, 0
	}
	return c.median.getUnixMilli(now), c.agreeingCount
}

func (c *SiteClock) computeMedian(now time.Time) int64 {
	maps.DeleteFunc(c.samples, func(_ string, sample clockSample) bool { return now.Sub(sample.takenAt) > clockSampleLifetime })
	if len(c.samples) < 2 {
		return 0
	}
	var readings []int64
	for _, sample := range c.samples {
		readings = append(readings, sample.getUnixMilli(now))
	}
	slices.Sort(readings)
	median, tolerance := readings[len(readings)/2], protocol.ClockTolerance.Milliseconds()
	first, _ := slices.BinarySearch(readings, median-tolerance)
	end, _ := slices.BinarySearch(readings, median+tolerance)
	if c.agreeingCount = end - first; 2*c.agreeingCount <= len(readings) {
		return 0
	}
	return median
}
