package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErasureIsDueByTheTimeThatEndsTheTrash(t *testing.T) {
	s := newSite(t, 2, true)
	s.input.Tombstones.Add(0)
	s.requireJobs()
	s.advanceTime(s.input.Policy.GetPurgeTime(s.getVolume()).Sub(s.machine.Now))
	s.input.ClockCorrection = -day
	require.Nil(t, s.decideNext().Job, "the rest of the trash would make the same phase due again")
	s.advanceTime(day)
	require.NotNil(t, s.decideNext().Job)
}
