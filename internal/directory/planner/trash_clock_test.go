package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
)

func TestDeleteUnderAClockThatWasAheadIsTrashOnlyForTheRetention(t *testing.T) {
	s := newSite(t, 2, true)
	s.input.Policy.TrashRetention = 3 * day
	s.advanceTime(1000 * day)
	s.machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: s.id}}))
	s.input.Tombstones.Add(0)
	s.advanceTime(-1000 * day)
	s.requireJobs()
	for _, expected := range []bool{true, false} {
		s.advanceTime(2 * day)
		s.decideNext()
		_, trash, err := s.machine.GetTrash(s.id, s.input.GetTrashSinceUnix(), s.input.GetLatestTrashUnix())
		require.NoError(t, err)
		require.Equal(t, expected, trash.Contains(0))
	}
}

func TestErasureIsDueByTheTimeThatEndsTheTrash(t *testing.T) {
	s := newSite(t, 2, true)
	s.input.Tombstones.Add(0)
	s.requireJobs()
	s.advanceTime(s.input.Policy.GetEraseTime(s.getVolume()).Sub(s.machine.Now))
	s.input.ClockCorrection = -day
	require.Nil(t, s.decideNext().Job, "the rest of the trash would make the same phase due again")
	s.advanceTime(day)
	require.NotNil(t, s.decideNext().Job)
}
