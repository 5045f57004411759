package peak

import "time"

const (
	// baselineWindow is the time over which the load is averaged.
	baselineWindow = 24 * time.Hour
	// A peak lasts from startRatio until endRatio times that mean. A constant load is therefore no peak, however high:
	// it leaves no better time for the work.
	startRatio = 1.3
	endRatio   = 1.1
	// minLoad is about four reads a second. Below it background work delays few reads.
	minLoad = 0.05
	// maxDiskLoad keeps a stalled disk from dominating the site's mean.
	maxDiskLoad = 2
)

// GetDiskLoad returns the mean number of pending reads of a disk whose reads took latencySum within interval.
func GetDiskLoad(latencySum, interval time.Duration) float64 {
	if interval <= 0 {
		return 0
	}
	return min(max(latencySum.Seconds()/interval.Seconds(), 0), maxDiskLoad)
}

// Detector compares the load with its mean. The zero value has seen no load.
type Detector struct {
	baseline     float64
	observedTime time.Duration
	observedAt   time.Time
	isAtPeak     bool
}

// ObserveLoad takes the mean of GetDiskLoad over the site's hard disks, since the previous call. Time without
// any read does not count, or the ordinary load of a new or standby site would be a peak for days.
func (d *Detector) ObserveLoad(load float64, now time.Time) {
	if load == 0 {
		d.isAtPeak = false
	} else if elapsed := min(now.Sub(d.observedAt), baselineWindow); !d.observedAt.IsZero() && elapsed > 0 {
		d.observedTime = min(d.observedTime+elapsed, baselineWindow)
		d.baseline += (load - d.baseline) * elapsed.Seconds() / d.observedTime.Seconds()
		ratio := startRatio
		if d.isAtPeak {
			ratio = endRatio
		}
		d.isAtPeak = load > max(ratio*d.baseline, minLoad*ratio/startRatio)
	}
	d.observedAt = now
}

// IsAtPeak reports the state after the latest ObserveLoad.
func (d *Detector) IsAtPeak() bool { return d.isAtPeak }
