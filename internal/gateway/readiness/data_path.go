package readiness

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	largePingTimeout = 3 * time.Second
	dataPathProblem  = "too few stores of the gateway's site receive its large packets"
)

// runDataPathChecks sends large pings after a volume has failed, until enough stores answer them. The other probes
// pass with a wrong MTU, and with one store, whereas an upload needs two.
func (m *Monitor) runDataPathChecks(ctx context.Context) {
	var checkedCount uint64
	for passedAt := time.Now(); ctx.Err() == nil; wakeup.Sleep(ctx, probeInterval) {
		failedCount, busyCount := m.CountFailedVolumes(), m.CountBusyPeriods()
		// Load can explain unanswered pings, but only answered ones end a withdrawal.
		if failedCount == checkedCount || m.reachEnoughStores(ctx) || m.CountBusyPeriods() != busyCount && !m.lacksDataPath.Load() {
			checkedCount, passedAt = failedCount, time.Now()
		}
		m.lacksDataPath.Store(time.Since(passedAt) >= isolationTimeout)
	}
}

// reachEnoughStores is also true in a site with too few healthy stores, which the directory reports.
func (m *Monitor) reachEnoughStores(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, largePingTimeout)
	defer cancel()
	neededCount, stores := cluster.ReplicasPerSite, m.sampleOtherStores()
	if m.UsesOwnStore() {
		neededCount--
	}
	return len(stores) < neededCount ||
		countConcurrently(stores, func(store *metadata.NodeRecord) bool { return m.SendLargePing(ctx, store.Node.Endpoint) == nil }) >= neededCount
}
