package writer

import (
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/replication"
)

// LogHistory has the logs whose counts can reveal a rollback of the writer's memory: the open ones, and those that have
// ended since the directory last verified them. It implements deletion.WriterHistory. The zero value is empty.
type LogHistory struct {
	mutex sync.Mutex
	logs  []*replication.Log
}

func hasLogEnded(log *replication.Log) bool { return log.GetStatus().Failure != nil }

func (h *LogHistory) addLog(log *replication.Log) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.logs) == protocol.MaxWriterCounts {
		index := max(slices.IndexFunc(h.logs, hasLogEnded), 0)
		h.logs = slices.Delete(h.logs, index, index+1)
	}
	h.logs = append(h.logs, log)
}

// ListCounts returns the current counts. markVerified drops the logs that had ended before the call.
func (h *LogHistory) ListCounts() (counts []protocol.WriterCount, markVerified func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var ended []*replication.Log
	for _, log := range h.logs {
		status := log.GetStatus()
		counts = append(counts, protocol.WriterCount{Volume: log.Volume.ID, Salt: log.Volume.Salt, CommittedCount: status.CommittedCount, AppendedCount: status.EntryCount})
		if status.Failure != nil {
			ended = append(ended, log)
		}
	}
	return counts, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.logs = slices.DeleteFunc(h.logs, func(log *replication.Log) bool { return slices.Contains(ended, log) })
	}
}
