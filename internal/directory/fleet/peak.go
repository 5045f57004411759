package fleet

import (
	"time"

	"github.com/mipic/haystore/internal/directory/peak"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/protocol"
)

// readLoad is a sum of peak.GetDiskLoad over hard disks.
type readLoad struct {
	sum       float64
	diskCount int
}

// measureReadLoad compares a heartbeat with the node's previous one, so it must precede its recording.
func (f *Fleet) measureReadLoad(request protocol.HeartbeatRequest, now time.Time) (load readLoad) {
	interval := now.Sub(f.heartbeats[request.Node.Name].receivedAt)
	for _, report := range request.Disks {
		if previous, hasReported := f.diskReports[report.Disk]; hasReported && !report.IsFlash {
			load.sum += peak.GetDiskLoad(report.ReadLatencySum-previous.ReadLatencySum, interval)
			load.diskCount++
		}
	}
	return load
}

func (f *Fleet) observeReadLoad(now time.Time) {
	var total readLoad
	for _, latest := range f.heartbeats {
		if now.Sub(latest.receivedAt) < responseTimeout {
			total.sum, total.diskCount = total.sum+latest.readLoad.sum, total.diskCount+latest.readLoad.diskCount
		}
	}
	if total.diskCount > 0 {
		f.peak.ObserveLoad(total.sum/float64(total.diskCount), now)
	}
}

// ShouldJobsYield reports whether the hard disks are at their peak, and have so much space that compaction can wait.
func (f *Fleet) ShouldJobsYield() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.peak.IsAtPeak() && (f.usedShare == nil || *f.usedShare <= space.MaxPlannedShare)
}
