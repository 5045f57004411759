package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGarbageIsRecheckedWhileTheLeadersClockIsAhead(t *testing.T) {
	s := newSite(t, 2, true)
	s.input.ClockCorrection = -10 * s.input.Policy.EraseDeadline
	s.input.Tombstones.Add(0)
	s.requireJobs()
	require.WithinDuration(t, s.machine.Now, s.decideNext().RecheckAt, s.input.Policy.EraseDeadline/10)
}
