// Package resync decides in which order, how fast and into how much space a rebuilt site copies the volumes that only the
// other site holds. It performs no I/O. See journal/decisions/directory/resync.md.
package resync

import (
	"math"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	day = 24 * time.Hour
	// A job is expected to take jobOverhead plus its size at jobBytesPerSecond. Jobs start until their expected rates fill
	// the budget. More of them would finish out of order, and lose more work to a fault.
	jobOverhead       = 3 * time.Second
	jobBytesPerSecond = 64 << 20
	// After each probeInterval in which the jobs leave budget unused, further ones start for probeShare of it. Otherwise
	// their surplus shrinks by surplusDecay.
	probeInterval            = 400 * time.Millisecond
	probeShare, surplusDecay = 0.25, 0.95
	// rateWindow is that of the reported rate.
	rateWindow = 15 * time.Second
)

// Site is the condition of the site that copies.
type Site struct {
	space.Site
	Limits   protocol.ResyncLimits
	IsLinkUp bool
	// WideBeforeUnix is the time before which a volume must have been written to get a wide stripe, if the site allows one.
	WideBeforeUnix int64
	// IsHeld is set while stores may still report shards that need no copy.
	IsHeld bool
	// IsScanning is set until every volume has been offered to the queue.
	IsScanning bool
}

// Controller lasts for one term of leadership. Only its Throttle is safe for concurrent use.
type Controller struct {
	Queue
	Throttle *Throttle

	site            Site
	state           protocol.ResyncState
	appends, grants rateMeter
	// running has the size of each volume with a job. runningBytes and runningRate are sums over it.
	running      map[cluster.VolumeID]int64
	runningBytes int64
	runningRate  int64
	// surplusRate is how far runningRate may exceed the budget.
	surplusRate               float64
	firstObservedAt, probedAt time.Time
	hasStarted                bool
	// wideSavingBytes is estimateWideSaving at estimatedAt.
	wideSavingBytes float64
	estimatedAt     time.Time
}

// NewController returns a controller with an empty queue.
func NewController() *Controller {
	return &Controller{
		Throttle: newThrottle(), state: protocol.ResyncPreparing, running: map[cluster.VolumeID]int64{},
		appends: rateMeter{window: day}, grants: rateMeter{window: rateWindow},
	}
}

// ObserveSite must precede each DispatchJobs.
func (c *Controller) ObserveSite(site Site, now time.Time) {
	if c.site = site; c.firstObservedAt.IsZero() {
		c.firstObservedAt = now
	}
	if now.Sub(c.estimatedAt) >= time.Second { // it reads an entry for each hour of the fleet's age
		c.wideSavingBytes, c.estimatedAt = c.estimateWideSaving(), now
	}
	c.Throttle.setBudget(site.getBudgetBitsPerSecond(), now)
	c.appends.recordValue(site.AppendedBytes, now)
	c.grants.recordValue(c.Throttle.grantedBytes.Load(), now)
}

// MayUseFlash is false if the flash is left to uploads.
func (c *Controller) MayUseFlash() bool { return c.site.IncludesFlash }

// Outcome is the result of an attempt to start a volume's job.
type Outcome uint8

// The outcomes.
const (
	// Started must be followed by EndJob.
	Started Outcome = iota
	// Skipped means that the volume needs something else first.
	Skipped
	// Busy and NoSpace keep the volume at the front of the queue.
	Busy
	NoSpace
)

// DispatchJobs calls startJob for the next volumes, as far as the budget and the space allow.
func (c *Controller) DispatchJobs(now time.Time, startJob func(cluster.VolumeID) Outcome) {
	for c.state = c.getInitialState(now); c.state == protocol.ResyncCopying && c.admitsJob(now); {
		id, exists := c.peekVolume()
		if !exists {
			return
		}
		sizeBytes, outcome := c.records[id].sizeBytes, NoSpace
		storedBytes := c.site.estimateStoredBytes(float64(sizeBytes))
		if float64(c.site.FreeBytes)-storedBytes >= c.getReserveBytes() {
			outcome = startJob(id)
		}
		switch outcome {
		case Busy:
			return
		case NoSpace:
			c.state = protocol.ResyncWaitingForSpace
		case Skipped:
			c.clearReady(id)
		case Started:
			c.clearReady(id)
			c.running[id], c.hasStarted = sizeBytes, true
			c.runningBytes, c.runningRate = c.runningBytes+sizeBytes, c.runningRate+getExpectedRate(sizeBytes)
			c.site.FreeBytes -= int64(storedBytes)
		}
	}
}

// A new leader waits at least minPreparation for the disks' reports, and at most maxPreparation for the complete order.
const minPreparation, maxPreparation = 2 * protocol.HeartbeatInterval, time.Minute

func (c *Controller) getInitialState(now time.Time) protocol.ResyncState {
	switch elapsed := now.Sub(c.firstObservedAt); {
	case !c.site.IsLinkUp:
		return protocol.ResyncWaitingForLink
	case c.site.IsHeld, elapsed < minPreparation, elapsed < maxPreparation && !c.hasStarted && c.isCounting():
		return protocol.ResyncPreparing
	}
	return protocol.ResyncCopying
}

func (c *Controller) isCounting() bool {
	return c.site.IsScanning || c.surveyedCount < c.CountVolumes()
}

func (c *Controller) admitsJob(now time.Time) bool {
	budget := c.Throttle.getBytesPerSecond()
	switch {
	case len(c.running) == 0:
		c.probedAt = now
	case now.Sub(c.probedAt) < probeInterval:
	case c.Throttle.isUnderused(now):
		c.probedAt, c.surplusRate = now, max(float64(c.runningRate)-budget, 0)+probeShare*budget
	default:
		c.probedAt, c.surplusRate = now, c.surplusRate*math.Pow(surplusDecay, float64(now.Sub(c.probedAt)/probeInterval))
	}
	return float64(c.runningRate) < budget+c.surplusRate
}

// getExpectedRate returns bytes per second.
func getExpectedRate(sizeBytes int64) int64 {
	return int64(float64(sizeBytes) / (jobOverhead.Seconds() + float64(sizeBytes)/jobBytesPerSecond))
}

// EndJob ignores a volume whose job DispatchJobs has not started.
func (c *Controller) EndJob(id cluster.VolumeID) {
	c.runningBytes, c.runningRate = c.runningBytes-c.running[id], c.runningRate-getExpectedRate(c.running[id])
	delete(c.running, id)
}

// GetStatus returns nil if the queue is empty.
func (c *Controller) GetStatus(now time.Time) *protocol.ResyncStatus {
	if c.CountVolumes() == 0 {
		return nil
	}
	status := &protocol.ResyncStatus{
		State: c.state, VolumeCount: c.CountVolumes(), DegradedCount: len(c.degraded),
		RemainingBytes: c.totalBytes, BytesByAge: c.sumBytesByAge(now), IsCounting: c.isCounting(),
		BitsPerSecond: int64(c.grants.getRate() * wireBitsPerByte), BudgetBitsPerSecond: c.site.getBudgetBitsPerSecond(),
		ReserveBytes: int64(c.getReserveBytes()), LackingBytes: int64(c.getLackingBytes()), DaysUntilFull: c.getDaysUntilFull(),
	}
	if rate := c.grants.getRate(); rate > 0 && len(c.running) > 0 {
		status.RemainingSeconds = new(float64(c.totalBytes) / rate)
	}
	return status
}
