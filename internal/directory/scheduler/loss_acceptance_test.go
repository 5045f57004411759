package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

func TestLossAcceptanceEndsAfterItsJobFailsWhileOtherJobsRun(t *testing.T) {
	s := &Scheduler{}
	s.jobs.running = map[cluster.JobID]*runningJob{1: {}}
	assessed := &assessment{Input: planner.Input{Volume: &state.Volume{}, Now: time.Unix(1, 0)}, Decision: planner.Decision{Job: &planner.Job{Urgency: planner.UrgencyUnreadable}}}
	assessed.Volume.Sealed, assessed.Volume.IsExact = true, true
	acceptance := &operation{progress: protocol.Operation{Kind: protocol.OperationAcceptLoss}, pendingCount: 1}
	e := &entry{operations: []*operation{acceptance}}
	settleAfterTimeout := func() {
		s.settleOperations(e, assessed)
		assessed.Now = assessed.Now.Add(2 * blockedTimeout)
		s.settleOperations(e, assessed)
	}
	settleAfterTimeout()
	require.Equal(t, 1, acceptance.pendingCount, "the job has not run yet")
	e.lastFailure = "no store answers"
	settleAfterTimeout()
	require.Equal(t, 1, acceptance.progress.FailedCount)
}
