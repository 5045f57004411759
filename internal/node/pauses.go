package node

import (
	"time"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

const pauseThreshold = 300 * time.Millisecond

// pauseMonitor reports that the process has not run for a while. Peers cannot tell that from lasting slowness, because
// they avoid the store after its first late answer.
type pauseMonitor struct {
	clock.PauseCounter
	reportedCount uint64
}

func newPauseMonitor(source clock.Clock) *pauseMonitor {
	return &pauseMonitor{PauseCounter: clock.PauseCounter{Clock: source, Threshold: pauseThreshold}}
}

func (m *pauseMonitor) fillHeartbeat(request *protocol.HeartbeatRequest) {
	pauseCount := m.CountPauses()
	request.WasPaused, m.reportedCount = pauseCount != m.reportedCount, pauseCount
}
