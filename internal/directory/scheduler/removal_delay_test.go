package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

func TestCompactionIsNotBlockedWhileItWaitsForTheRemovalDelay(t *testing.T) {
	compaction := &operation{progress: protocol.Operation{Kind: protocol.OperationCompact}, pendingCount: 1}
	var assessed assessment
	assessed.Volume, assessed.Now, assessed.HasSurplus = &state.Volume{}, time.Now(), true
	assessed.Volume.Sealed = true
	e := &entry{operations: []*operation{compaction}, removal: removalProgress{dueAt: assessed.Now.Add(5 * blockedTimeout)}}
	var s Scheduler
	for ; assessed.Now.Before(e.removal.dueAt); assessed.Now = assessed.Now.Add(blockedTimeout) {
		s.settleOperations(e, &assessed)
		require.Empty(t, compaction.progress.Problems)
	}
}

func TestCompactionIsBlockedOnlyAfterTheAdoptionDelay(t *testing.T) {
	compaction := &operation{progress: protocol.Operation{Kind: protocol.OperationCompact}, pendingCount: 1}
	var assessed assessment
	assessed.Volume, assessed.Now, assessed.UnderReplicatedVolume = &state.Volume{}, time.Now(), &protocol.UnderReplicatedVolume{}
	assessed.Volume.Sealed, assessed.RepairsHeldUntil = true, assessed.Now.Add(5*blockedTimeout)
	e := &entry{operations: []*operation{compaction}}
	var s Scheduler
	for ; compaction.progress.FailedCount == 0; assessed.Now = assessed.Now.Add(time.Second) {
		s.settleOperations(e, &assessed)
	}
	require.WithinDuration(t, assessed.RepairsHeldUntil.Add(blockedTimeout), assessed.Now, 2*time.Second)
}
