package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
