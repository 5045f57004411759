package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/directory/planner"
)

// newSiteWithDuePurge returns a stripe whose only garbage is in fragment 0.
func newSiteWithDuePurge(t *testing.T) *site {
	s := newStripedSite(t, 7)
	s.input.Tombstones.Add(0)
	s.requireJobs()
	s.advanceTime(s.input.Policy.GetPurgeTime(s.getVolume()).Sub(s.machine.Now))
	return s
}

func TestPurgeIsDueAlthoughOnlyALostFragmentHasGarbage(t *testing.T) {
	s := newSiteWithDuePurge(t)
	s.setAvailability(0, planner.Lost)
	job := s.decideNext().Job
	require.Equal(t, planner.UrgencyBeforePurge, job.Urgency)
	require.True(t, job.Fallback.Compacts, "a full site rewrites the stripe")
}

func TestPurgeThatHasWaitedForADayOutranksOtherRewrites(t *testing.T) {
	s := newSiteWithDuePurge(t)
	require.Equal(t, planner.UrgencyScheduled, s.decideNext().Job.Urgency)
	s.advanceTime(day)
	require.Equal(t, planner.UrgencyLatePurge, s.decideNext().Job.Urgency)
}
