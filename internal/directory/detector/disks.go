package detector

import (
	"fmt"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

type diskState struct {
	healthTracker
	id   cluster.DiskID
	node *nodeState
	// isMounted is set if the node's latest heartbeat included this disk.
	isMounted bool
	report    protocol.DiskReport
	// slowSince is the time of the first of an unbroken series of slow reports.
	slowSince time.Time
	fault     fault
}

// measureBaseline finds the latency that all but a few nodes achieve on all their healthy disks. Overload reaches
// the disks' medians one by one, so the baseline lies near the top of the site and includes pending operations.
func (d *Detector) measureBaseline(now time.Time, elapsed time.Duration) {
	latencies := make([]time.Duration, 0, len(d.nodes))
	for _, node := range d.nodes {
		worst := time.Duration(-1)
		for _, disk := range node.disks {
			if disk.isMounted && disk.Health == cluster.Healthy {
				worst = max(worst, disk.report.SyncLatency, disk.report.OldestPending)
			}
		}
		if worst >= 0 && node.isHeard && !node.isSilent(now) {
			latencies = append(latencies, worst)
		}
	}
	decayed := time.Duration(float64(d.baseline) * getDecayFactor(elapsed, overloadWindow))
	d.baseline = max(decayed, getWorstWithoutOutliers(latencies))
}

// getWorstWithoutOutliers omits the top tenth of values, but at least two of five or more, and one of two or more.
func getWorstWithoutOutliers(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	outlierCount := max(len(values)/10, min(2, (len(values)+1)/3))
	return values[len(values)-1-outlierCount]
}

// observeReport stores report and derives the disk's fault from it.
func (s *diskState) observeReport(report protocol.DiskReport, baseline, slowSync time.Duration, now time.Time) {
	s.isMounted, s.report = true, report
	if report.SyncLatency < max(slowSync, slowFactor*baseline) {
		s.slowSince = time.Time{}
	} else if s.slowSince.IsZero() {
		s.slowSince = now
	}
	newStallFault := func(kind faultKind) fault {
		return fault{kind, fmt.Sprintf("disk %s has had an operation pending for %s", report.Path, roundDuration(report.OldestPending))}
	}
	switch {
	case report.Failed:
		s.fault = fault{faultLost, fmt.Sprintf("disk %s fails with I/O errors", report.Path)}
	case report.OldestPending >= gracePeriod: // however many other disks hang too
		s.fault = newStallFault(faultLost)
	case report.Problem != "":
		s.fault = fault{faultReported, report.Problem}
	case report.OldestPending >= max(protocol.StallTimeout, slowFactor*baseline):
		s.fault = newStallFault(faultSlow)
	case !s.slowSince.IsZero() && now.Sub(s.slowSince) >= protocol.HeartbeatInterval/2: // in two heartbeats
		s.fault = fault{faultSlow, fmt.Sprintf("disk %s syncs in %s, most disks of the site within %s",
			report.Path, roundDuration(report.SyncLatency), roundDuration(baseline))}
	default:
		s.fault = fault{}
	}
}

func (s *diskState) getFault() fault {
	if !s.isMounted {
		return fault{faultLost, "the node no longer reports this disk"}
	}
	return s.fault
}

func roundDuration(duration time.Duration) time.Duration {
	return duration.Round(100 * time.Microsecond)
}
