package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

// The other site has the whole volume.
func TestStripeWithOneFragmentKeepsTheEraseDeadline(t *testing.T) {
	s := newPurgeSite(t, 8)
	reachable := s.getVolume().Shards[0].Disk
	for id := range s.input.Disks {
		if id != reachable {
			s.editDisk(id, func(disk *planner.Disk) { disk.Availability = planner.Lost })
		}
	}
	s.advanceTime(2 * s.input.Policy.EraseDeadline)
	s.runPurges()
	oldestUnix := s.getVolume().GetOldestGarbageUnix()
	knownbug.ExpectFailure(t, "degraded-stripe-outlasts-deadline", func(t require.TestingT) { require.Zero(t, oldestUnix) })
}

func TestReusedFragmentsKeepTheEraseDeadlineDuringAResync(t *testing.T) {
	s := newPurgeSite(t, 8)
	s.input.Resync.IsEnabled = true
	s.attachShards(s.detachShards()[cluster.DataFragments-1:])
	s.advanceToPurge(0)
	require.Nil(t, s.decideNext().Purge)
	s.machine.Now = s.decideNext().RecheckAt
	require.Less(t, s.machine.Now.Sub(time.Unix(s.getVolume().GetOldestGarbageUnix(), 0)), s.input.Policy.EraseDeadline)
	decision := s.decideNext()
	require.Equal(t, planner.Resync, decision.Job.Purpose)
	require.NotNil(t, decision.Purge)
	require.Len(t, decision.Purge.Parity, cluster.ParityFragments)
	s.recordPurge(decision.Purge)
	require.Nil(t, s.decideNext().Purge)
}
