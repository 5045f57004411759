package store

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

const readRateInterval = 10 * time.Second

// readRates finds the most read volumes, at a cost that depends only on the volumes that are read.
type readRates struct {
	mutex sync.Mutex
	// active lists the volumes whose readCount is not zero.
	active []*heldVolume
	since  clock.Instant
}

// countRead locks only for a volume's first read of an interval.
func (r *readRates) countRead(held *heldVolume) {
	if held.readCount.Add(1) == 1 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.active = append(r.active, held)
	}
}

// takeHotVolumes returns the most read replicas once per readRateInterval, and otherwise nil.
func (r *readRates) takeHotVolumes(now clock.Instant) (rates []protocol.VolumeReadRate) {
	r.mutex.Lock()
	active, interval := r.active, now.Sub(r.since)
	if interval < readRateInterval {
		r.mutex.Unlock()
		return nil
	}
	r.active, r.since = nil, now
	r.mutex.Unlock()

	for _, held := range active {
		rate := float32(held.readCount.Swap(0)) / float32(interval.Seconds())
		if slices.ContainsFunc(*held.shards.Load(), func(c *Shard) bool { return c.GetInfo().Form == cluster.Replica }) {
			rates = append(rates, protocol.VolumeReadRate{Volume: held.id, ReadsPerSecond: rate})
		}
	}
	slices.SortFunc(rates, func(a, b protocol.VolumeReadRate) int { return cmp.Compare(b.ReadsPerSecond, a.ReadsPerSecond) })
	return rates[:min(len(rates), protocol.MaxHotVolumes)]
}

// imageReadCounts is protocol.DiskReport.ImageReadCounts.
type imageReadCounts struct {
	counts [2]atomic.Int64
	// day is that of the latest call of getCounts.
	day atomic.Int64
}

func (c *imageReadCounts) countRead(id cluster.VolumeID) { c.counts[id.GetReadSite()].Add(1) }

func (c *imageReadCounts) getCounts(now clock.Instant) (counts [2]int64) {
	day := int64(time.Duration(now) / (secondsPerDay * time.Second))
	isNewDay := c.day.Swap(day) != day
	for site := range counts {
		if counts[site] = c.counts[site].Load(); isNewDay {
			counts[site] = c.counts[site].Add(-counts[site] / 2)
		}
	}
	return counts
}
