package outcomes

import (
	"maps"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// unsettledUsageTTL exceeds the interval of a writer's reports. The objects of a dead writer are counted from their headers.
const unsettledUsageTTL = 20 * time.Second

// unsettledUsage has the last protocol.OutcomeReport.UnsettledUsage of each writer.
type unsettledUsage struct {
	mutex   sync.Mutex
	writers map[cluster.ProcessID]writerUsage
}

type writerUsage struct {
	sums       []protocol.UnsettledUsage
	receivedAt time.Time
}

func (u *unsettledUsage) replaceCounters(writer cluster.ProcessID, sums []protocol.UnsettledUsage) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.writers == nil {
		u.writers = map[cluster.ProcessID]writerUsage{}
	}
	u.writers[writer] = writerUsage{sums, time.Now()}
}

// ListUnsettledUsage returns the sums of the writers' last reports. The committed counters may have some of them by now.
func (r *Recorder) ListUnsettledUsage() (sums []protocol.UnsettledUsage) {
	u := &r.unsettled
	u.mutex.Lock()
	defer u.mutex.Unlock()
	maps.DeleteFunc(u.writers, func(_ cluster.ProcessID, usage writerUsage) bool {
		return time.Since(usage.receivedAt) > unsettledUsageTTL
	})
	for _, usage := range u.writers {
		sums = append(sums, usage.sums...)
	}
	return sums
}
