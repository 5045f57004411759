package reader

import (
	"maps"
	"math"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/hedge"
)

const (
	// latencyHalfLife sets how soon a source that was slow is tried again.
	latencyHalfLife = time.Second
	// failureHoldDown is how long a source stays behind the others after a failed call.
	failureHoldDown = time.Second
	// transferTimePerByte, a hard disk's, makes calls of different sizes comparable.
	transferTimePerByte = 10 * time.Nanosecond
	// maxHedgeDelay leaves time for two hedges within an image read's 250 ms.
	maxHedgeDelay = 80 * time.Millisecond
	hedgeBurst    = 256
	// minImpairedLatency keeps scheduling noise from sending reads down the costlier degraded paths.
	minImpairedLatency = 100 * time.Millisecond

	// A source with minQueueLength calls outstanding gets no more while its latency exceeds maxQueueDelay.
	// A longer queue would add no throughput, and under overload its calls would all time out.
	minQueueLength = 16
	maxQueueDelay  = time.Second
	maxQueueLength = 512

	// Holders that are late together share a cause, which is nearly always load. A holder is trusted to be merely
	// busy until it has made no progress for maxBusyStall.
	maxBusyStall = 500 * time.Millisecond
	// The site is congested while minBusyHolders, and a quarter of those in use, are busy. That verdict is renewed
	// every congestionInterval.
	minBusyHolders     = 3
	congestionInterval = 10 * time.Millisecond
)

// sourceLoad is what this gateway has observed of one source.
type sourceLoad struct {
	// isHolder is set once the source has had a direct read.
	isHolder    bool
	outstanding int
	// progressAt is when a call last ended, or when the only outstanding one should have.
	progressAt time.Time
	// peakLatency jumps to any higher sample, and decays from sampledAt.
	peakLatency time.Duration
	sampledAt   time.Time
	failedAt    time.Time
}

func (l *sourceLoad) getLatency(now time.Time) time.Duration {
	return time.Duration(float64(l.peakLatency) * math.Exp2(-float64(now.Sub(l.sampledAt))/float64(latencyHalfLife)))
}

// getStall returns how long the outstanding calls have made no progress. It reveals a paused process before any call ends.
func (l *sourceLoad) getStall(now time.Time) time.Duration {
	if l.outstanding == 0 {
		return 0
	}
	return max(now.Sub(l.progressAt), 0)
}

// rating is a source's standing at one moment.
type rating struct {
	// latency is what a call is expected to take, and cost adds the wait behind the outstanding ones.
	latency, cost time.Duration
	// peakLatency is the part of latency that finished calls have shown.
	peakLatency time.Duration
	// isSlow means that a call would probably be hedged. isImpaired means that even a degraded read is better.
	isSlow, isImpaired bool
	// hasFailed tells a dead source from one that is impaired only by its latency.
	hasFailed bool
	// isResponsive means that the source has neither failed nor stalled for maxBusyStall.
	isResponsive bool
}

// steering rates sources, and times and budgets hedges. Sources are named by address, and "" is the local store.
type steering struct {
	config Config

	mutex sync.Mutex
	loads map[string]*sourceLoad
	// typicalLatency tracks the 95th percentile of the direct reads that won. A source is slow only relative to
	// it, so that general overload does not move reads to the degraded paths.
	typicalLatency time.Duration
	hedges         hedge.Budget
	// wasCongested is the verdict of congestionCheckedAt.
	wasCongested        bool
	congestionCheckedAt time.Time
}

func newSteering(config Config) *steering {
	return &steering{
		config: config, loads: map[string]*sourceLoad{},
		typicalLatency: config.MinHedgeDelay.Get() / 2, hedges: hedge.Budget{Percent: config.HedgePercent, Burst: hedgeBurst},
	}
}

func getTransferTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * transferTimePerByte
}

func (s *steering) rateSource(address string, now time.Time) rating {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	load := s.loads[address]
	if load == nil {
		return rating{isResponsive: true}
	}
	return s.rateLoadLocked(load, now)
}

func (s *steering) rateLoadLocked(load *sourceLoad, now time.Time) rating {
	peakLatency, stall := load.getLatency(now), load.getStall(now)
	latency := max(peakLatency, stall)
	limit := max(4*s.typicalLatency, 2*s.config.MinHedgeDelay.Get())
	hasFailed := now.Sub(load.failedAt) < failureHoldDown
	return rating{
		latency: latency, peakLatency: peakLatency, cost: latency * time.Duration(load.outstanding+1), isSlow: latency > limit,
		isImpaired: stall > limit || latency > max(limit, minImpairedLatency) || hasFailed, hasFailed: hasFailed,
		isResponsive: !hasFailed && stall < maxBusyStall,
	}
}

// isCongested reports whether so many holders are slow that the cause is this process, the network or the load.
func (s *steering) isCongested(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Sub(s.congestionCheckedAt) >= congestionInterval {
		usedCount, busyCount := 0, 0
		for _, load := range s.loads {
			if !load.isHolder || load.outstanding == 0 && now.Sub(load.sampledAt) > latencyHalfLife {
				continue
			}
			usedCount++
			if rated := s.rateLoadLocked(load, now); rated.isResponsive && (rated.isSlow || rated.latency > minImpairedLatency) {
				busyCount++
			}
		}
		s.wasCongested, s.congestionCheckedAt = busyCount >= max(minBusyHolders, usedCount/4), now
	}
	return s.wasCongested
}

// beginCall reports whether the source has room for a call, which endCall or endRefusedCall must then follow.
func (s *steering) beginCall(address string, isHolder bool, byteCount int, now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	load := s.loads[address]
	if load == nil {
		load = &sourceLoad{}
		s.loads[address] = load
	}
	load.isHolder = load.isHolder || isHolder
	if load.outstanding >= maxQueueLength ||
		load.outstanding >= minQueueLength && max(load.getLatency(now), load.getStall(now)) > maxQueueDelay {
		return false
	}
	if load.outstanding == 0 {
		load.progressAt = now.Add(getTransferTime(byteCount))
	}
	load.outstanding++
	return true
}

// endCall takes the call's latency without its transfer time.
func (s *steering) endCall(address string, latency time.Duration, hasFailed bool, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	load := s.loads[address]
	load.outstanding--
	// A fast answer lowers the peak a little, so that a busy source soon recovers from one outlier.
	load.peakLatency = max(latency, load.getLatency(now)*15/16)
	load.progressAt, load.sampledAt = now, now
	if hasFailed {
		load.failedAt = now
	}
}

// endRefusedCall replaces endCall if the source's queue exceeded maxWait. That is no progress of its other calls.
func (s *steering) endRefusedCall(address string, maxWait time.Duration, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	load := s.loads[address]
	load.outstanding--
	load.peakLatency, load.sampledAt = max(maxWait, load.getLatency(now)), now
}

// recordWin takes the latency of a direct read that answered its request.
func (s *steering) recordWin(latency time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Steps in the ratio 19 to 1 balance where a twentieth of the samples lies above.
	if latency > s.typicalLatency {
		s.typicalLatency += s.typicalLatency * 19 / 200
	} else {
		s.typicalLatency = max(s.typicalLatency-s.typicalLatency/200, time.Millisecond)
	}
}

// beginRead earns a read's share of a hedge, and returns the delay after which a direct call is hedged.
func (s *steering) beginRead() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hedges.RecordRequest()
	return max(min(2*s.typicalLatency, maxHedgeDelay), s.config.MinHedgeDelay.Get())
}

func (s *steering) takeHedge() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hedges.TakeHedge()
}

// removeIdle forgets the sources that have had no call since cutoff.
func (s *steering) removeIdle(cutoff time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.loads, func(_ string, load *sourceLoad) bool { return load.outstanding == 0 && load.sampledAt.Before(cutoff) })
}
