package iosched

import (
	"math"
	"time"
)

const (
	// MaxRequestBytes is the size of a background request on an idle disk, where a seek before each costs 14%.
	MaxRequestBytes = 6 << 20
	// minRequestBytes takes a hard disk a quarter of a seek, so a smaller request would be hardly any shorter.
	minRequestBytes = 256 << 10
	// minShare is the least that the controller offers of the time that foreground work leaves idle.
	minShare = 0.05
	// usedSlack leaves part of the acceptable delay to the requests that a floor share forces into the queue.
	usedSlack = 0.8
	// appendDelay is acceptable to an append, which also waits for a round trip between the sites.
	appendDelay = 4 * time.Millisecond

	// Background work also needs the CPU, for which requests queue long before it is saturated. Between these loads
	// of the cores, the limit on the share falls from Config.MaxShare to minShare.
	lowCPULoad, highCPULoad = 0.3, 0.5

	// A disk stalls while more than maxStalledShare of the operations are reads that take stallLatency. Afterwards
	// the interval between requests decays with the time constant intervalMemory.
	stallLatency    = 10 * time.Millisecond
	maxStalledShare = 0.002
	intervalMemory  = 30 * time.Second
	// Any disk has a few slow reads within latencyMemory, which would exceed that share under a light load.
	toleratedStallCount = 10
	// A disk that stalls although a tenth of its reads take less than seekFreeLatency has reached a rate limit, as cloud
	// volumes do. The duration of a request says nothing about its cost there, so the interval starts at throttledInterval.
	seekFreeLatency   = 2 * time.Millisecond
	throttledInterval = 250 * time.Millisecond
	// throttledRequestBytes is the least size there. It still counts as one request.
	throttledRequestBytes = 3 * minRequestBytes

	stepInterval = 200 * time.Millisecond
	// latencyMemory is the time constant with which read latencies are forgotten. A hard disk needs seconds
	// to serve enough reads for a 99th percentile.
	latencyMemory = 5 * time.Second
	// idleRate is the number of foreground operations per second below which a disk counts as idle.
	idleRate   = 2.0
	rateMemory = time.Second
)

// observation is what happened on a disk between two steps of the controller.
type observation struct {
	elapsed         time.Duration
	foregroundCount uint64
	readLatencies   [bucketCount]uint32
	// Background transfers, without syncs and other requests that have no size.
	transferCount int
	transferBytes int64
	transferTime  time.Duration
	// cpuLoad is measured only if there were transfers.
	cpuLoad float64
}

// Pace is the controller's limit on background work.
type Pace struct {
	// IsIdle means that background work runs without pauses.
	IsIdle bool
	// Share is the fraction of time that background requests may take.
	Share        float64
	RequestBytes int
	// Interval is the least time from the start of one request to the next, but for the floors of repairs.
	Interval time.Duration
}

var (
	idlePace = Pace{IsIdle: true, Share: 1, RequestBytes: MaxRequestBytes}
	// cautiousPace applies until the controller has measured a transfer beside foreground work.
	cautiousPace = Pace{Share: minShare, RequestBytes: minRequestBytes}
)

// controller derives the pace from foreground latency.
//
// A background request starts only when no foreground operation is pending, so it delays a read by at most its
// own duration, however long the foreground queue then grows. The controller therefore sizes requests to last as
// long as the acceptable delay. If even the smallest request lasts longer, it makes requests rarer instead.
type controller struct {
	pace           Pace
	foregroundRate float64
	// operationWeight counts all foreground operations, and readLatencies the reads that reached the disk.
	// Both decay with latencyMemory.
	operationWeight float64
	readLatencies   [bucketCount]float64
	// interval outlasts idle periods, unlike pace.Interval.
	interval time.Duration
}

// advance returns the controller's state after an observation. It is a pure function.
func (c controller) advance(config Config, observed observation) controller {
	seconds := observed.elapsed.Seconds()
	retained := math.Exp(-seconds / rateMemory.Seconds())
	c.foregroundRate = retained*c.foregroundRate + (1-retained)*float64(observed.foregroundCount)/seconds
	retained = math.Exp(-seconds / latencyMemory.Seconds())
	c.operationWeight = retained*c.operationWeight + float64(observed.foregroundCount)
	for bucket, count := range observed.readLatencies {
		c.readLatencies[bucket] = retained*c.readLatencies[bucket] + float64(count)
	}
	c.interval = time.Duration(float64(c.interval) * math.Exp(-seconds/intervalMemory.Seconds()))
	minBytes := minRequestBytes
	if sumWeights(c.readLatencies[findBucket(stallLatency):]) > max(maxStalledShare*c.operationWeight, toleratedStallCount) &&
		sumWeights(c.readLatencies[:findBucket(seekFreeLatency)]) > sumWeights(c.readLatencies[:])/10 {
		c.interval, minBytes = throttledInterval, throttledRequestBytes
	}
	switch {
	case c.foregroundRate < idleRate:
		c.pace = idlePace
		return c
	case c.pace.IsIdle:
		c.pace = cautiousPace
	case observed.transferCount > 0:
		headroom := c.computeAcceptableDelay(config).Seconds() * float64(observed.transferCount) / max(observed.transferTime.Seconds(), 1e-9)
		meanBytes := float64(observed.transferBytes) / float64(observed.transferCount)
		size := min(meanBytes*headroom, 2*float64(c.pace.RequestBytes), MaxRequestBytes)
		c.pace.RequestBytes = max(int(size)/minRequestBytes*minRequestBytes, minBytes)
		cpuHeadroom := (highCPULoad - observed.cpuLoad) / (highCPULoad - lowCPULoad)
		c.pace.Share = min(max(config.MaxShare*min(headroom, cpuHeadroom), minShare), config.MaxShare)
	}
	c.pace.Interval = c.interval
	return c
}

func sumWeights(weights []float64) (sum float64) {
	for _, weight := range weights {
		sum += weight
	}
	return sum
}

func (c *controller) computeAcceptableDelay(config Config) time.Duration {
	readWeight := sumWeights(c.readLatencies[:])
	if readWeight <= c.operationWeight/100 {
		// Too few reads reach the disk for any delay there to show in their p99.
		return max(config.MinDelay.Get(), appendDelay)
	}
	bucket := bucketCount - 1
	for above := c.readLatencies[bucket]; bucket > 0 && above <= readWeight/100; above += c.readLatencies[bucket] {
		bucket--
	}
	// The measured p99 includes the delay, so the quiet p99 is taken to be p99 / LatencyRatio.
	slack := float64(getBucketFloor(bucket)) * (1 - 1/config.LatencyRatio)
	return max(config.MinDelay.Get(), time.Duration(usedSlack*slack))
}
