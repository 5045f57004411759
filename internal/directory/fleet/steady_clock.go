package fleet

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// maxReadingLag is how far a reading may be behind without being a step. It allows for delayed heartbeats and polls.
	maxReadingLag = 2 * protocol.ClockTolerance
	// slewDivisor limits a backward adjustment to that fraction of the elapsed time, which is twice the limit of NTP.
	slewDivisor = 1000
	// maxConfirmedCorrection bounds the step of a confirmed time. The other site may have started with the same wrong clocks.
	maxConfirmedCorrection = time.Minute
)

// SteadyClock is a member's copy of the site's time. It follows the median of the wall clocks only while that advances
// like the monotonic clock. Members inherit it from each other, so it lasts until all of them stop. It is safe for
// concurrent use.
type SteadyClock struct {
	Local clock.Clock
	// Peer follows the SteadyClock of the other site.
	Peer *PolledClock

	mutex sync.Mutex
	// sample is nil until the first reading. adjustedAt is when it was last replaced.
	sample     *clock.Sample
	adjustedAt time.Time
	// machineCount is the most machines that have agreed with sample. It is math.MaxInt for an inherited one.
	machineCount int
	// isConfirmed is set once the other site's time has agreed with sample.
	isConfirmed bool
	// isConfirmationAssumed is set while isConfirmed of the first inherited sample awaits another member's answer.
	isConfirmationAssumed bool
	hasAskedMembers       bool
}

// Run follows the site's leader until ctx ends.
func (c *SteadyClock) Run(ctx context.Context, directory *rpc.DirectoryClient) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, protocol.HeartbeatInterval) {
		if c.GetUnixMilli() == 0 {
			c.inheritTime(pollUnixMilli(ctx, directory, protocol.GetSteadyTime, protocol.HeartbeatInterval))
			c.inheritConfirmation(ctx, directory)
		}
		c.inheritTime(pollUnixMilli(ctx, directory, protocol.GetSiteTime, clockPollTimeout))
		c.inheritConfirmation(ctx, directory)
	}
}

// inheritTime takes a member's time, or zero if none has answered.
func (c *SteadyClock) inheritTime(unixMilli int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasAskedMembers = true
	if reading := time.UnixMilli(unixMilli); unixMilli != 0 && !c.followReading(reading) {
		isFirstSample := c.sample == nil
		c.replaceSample(reading, math.MaxInt)
		if isFirstSample && !c.isConfirmed {
			c.isConfirmed, c.isConfirmationAssumed = true, true
		}
	}
}

// inheritConfirmation ends isConfirmationAssumed. The sample stays confirmed unless a member answers that it is not.
func (c *SteadyClock) inheritConfirmation(ctx context.Context, directory *rpc.DirectoryClient) {
	if _, isKnown := c.GetConfirmation(); isKnown || c.GetUnixMilli() == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, clockPollTimeout)
	defer cancel()
	isConfirmed, err := rpc.CallDirectory(ctx, directory, protocol.GetTimeConfirmation, protocol.Empty{})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isConfirmationAssumed && err == nil && !isConfirmed {
		c.isConfirmed = false
	}
	c.isConfirmationAssumed = false
}

// GetConfirmation reports whether the other site has agreed with the site's time, also before this member's start.
func (c *SteadyClock) GetConfirmation() (isConfirmed, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isConfirmed, c.sample != nil && !c.isConfirmationAssumed
}

// FilterMedian returns the site's time for the leader's answers: medianUnixMilli unless that has stepped, and zero if
// it is zero. machineCount machines agree with the median.
func (c *SteadyClock) FilterMedian(medianUnixMilli int64, machineCount int) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch median := time.UnixMilli(medianUnixMilli); {
	case medianUnixMilli == 0 || !c.hasAskedMembers:
		return 0
	case c.followReading(median):
		c.machineCount = max(c.machineCount, machineCount)
	case c.sample == nil, !c.isConfirmed && machineCount > c.machineCount,
		c.agreesWithPeer(median) && (!c.isConfirmed || c.sample.GetStep(median).Abs() <= maxConfirmedCorrection):
		c.replaceSample(median, machineCount) // the step corrects a wrong start or a drift
	default:
		return c.sample.GetTime().UnixMilli()
	}
	return medianUnixMilli
}

// followReading adjusts the sample and returns true, unless reading has stepped. A delay only makes a reading lag, so
// the sample moves back slowly.
func (c *SteadyClock) followReading(reading time.Time) bool {
	if c.sample == nil {
		return false
	}
	now := c.sample.GetTime()
	if c.agreesWithPeer(now) {
		c.isConfirmed = true
	} else if c.isConfirmed && c.getPeerDistance(now) <= 2*protocol.ClockTolerance {
		// The sites are drifting apart. Only the other one can confirm the step that corrects that.
		c.isConfirmed, c.machineCount = false, math.MaxInt
	}
	if step := c.sample.GetStep(reading); step < -maxReadingLag || step > protocol.ClockTolerance {
		return false
	}
	adjustment := max(reading.Sub(now), -time.Since(c.adjustedAt)/slewDivisor)
	c.sample, c.adjustedAt = c.Local.NewSample(now.Add(adjustment)), time.Now()
	return true
}

func (c *SteadyClock) replaceSample(reading time.Time, machineCount int) {
	c.sample, c.adjustedAt = c.Local.NewSample(reading), time.Now()
	c.machineCount, c.isConfirmed, c.isConfirmationAssumed = machineCount, c.agreesWithPeer(reading), false
}

func (c *SteadyClock) agreesWithPeer(reading time.Time) bool {
	return c.getPeerDistance(reading) <= protocol.ClockTolerance
}

func (c *SteadyClock) getPeerDistance(reading time.Time) time.Duration {
	return time.UnixMilli(c.Peer.GetUnixMilli(time.Now())).Sub(reading).Abs()
}

// GetUnixMilli returns zero until the first reading, however old the last one is.
func (c *SteadyClock) GetUnixMilli() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sample == nil {
		return 0
	}
	return c.sample.GetTime().UnixMilli()
}

// GetTime returns the local wall time, corrected if the site's time is known and differs by over protocol.ClockTolerance.
func (c *SteadyClock) GetTime() time.Time {
	wallTime := c.Local.GetWallTime()
	return wallTime.Add(getClockOffset(c.GetUnixMilli(), wallTime))
}

// GetCorrection returns what to add to wallTime to get the earlier and the later of the sites' known times. Each is
// zero if neither is known, and within protocol.ClockTolerance.
func (c *SteadyClock) GetCorrection(wallTime time.Time) (earlier, later time.Duration) {
	site, peer := c.GetUnixMilli(), c.Peer.GetUnixMilli(time.Now())
	return getClockOffset(cmp.Or(min(site, peer), site, peer), wallTime), getClockOffset(max(site, peer), wallTime)
}

func getClockOffset(unixMilli int64, wallTime time.Time) time.Duration {
	if offset := time.UnixMilli(unixMilli).Sub(wallTime); unixMilli != 0 && offset.Abs() > protocol.ClockTolerance {
		return offset
	}
	return 0
}
