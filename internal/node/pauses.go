package node

import (
	"context"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// pauseCheckInterval spaces the checks. One that is late by half of it follows a pause.
const pauseCheckInterval = 200 * time.Millisecond

// pauseMonitor notices that the process has not run for a while. Peers cannot tell that from lasting slowness, because
// they avoid the store after its first late answer.
type pauseMonitor struct {
	mutex     sync.Mutex
	checkedAt time.Time
	wasPaused bool
}

func (m *pauseMonitor) runChecks(ctx context.Context) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, pauseCheckInterval) {
		m.mutex.Lock()
		m.checkClockLocked(time.Now())
		m.mutex.Unlock()
	}
}

func (m *pauseMonitor) checkClockLocked(now time.Time) {
	m.wasPaused = m.wasPaused || !m.checkedAt.IsZero() && now.Sub(m.checkedAt) > pauseCheckInterval*3/2
	m.checkedAt = now
}

// fillHeartbeat checks the clock too, because after a pause the heartbeat may run first.
func (m *pauseMonitor) fillHeartbeat(request *protocol.HeartbeatRequest) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.checkClockLocked(time.Now())
	request.WasPaused, m.wasPaused = m.wasPaused, false
}
