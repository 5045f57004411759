package registerlayout

import (
	"sync"

	"github.com/mipic/haystore/internal/protocol"
)

// maxLogCount far exceeds the nodes of both sites.
const maxLogCount = 100_000

// LogPositions has the latest reported position of each log of registers in either site. The zero value is empty.
type LogPositions struct {
	mutex             sync.Mutex
	syncedUnixByLogID map[uint64]int64
}

// ExchangePosition serves protocol.ExchangeRegisterLogPosition.
func (p *LogPositions) ExchangePosition(reported protocol.RegisterLogPosition) (latestUnix int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.syncedUnixByLogID == nil || len(p.syncedUnixByLogID) >= maxLogCount { // the running nodes report again
		p.syncedUnixByLogID = map[uint64]int64{}
	}
	latestUnix = max(p.syncedUnixByLogID[reported.LogID], reported.SyncedUnix)
	p.syncedUnixByLogID[reported.LogID] = latestUnix
	return latestUnix
}
