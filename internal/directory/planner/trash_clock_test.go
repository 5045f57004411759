package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

// deleteInTheFuture deletes needle 0 under a clock that is ahead.
func (s *site) deleteInTheFuture() (isTrash func() bool) {
	s.input.Policy.TrashRetention = 3 * day
	s.advanceTime(1000 * day)
	s.machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: s.id}}))
	s.input.Tombstones.Add(0)
	s.advanceTime(-1000 * day)
	return func() bool {
		s.decideNext()
		_, trash, err := s.machine.GetTrash(s.id, s.input.GetTrashSinceUnix(), s.input.GetLatestTrashUnix())
		require.NoError(s, err)
		return trash.Contains(0)
	}
}

func TestDeleteUnderAClockThatWasAheadIsErasedOnceByTheDeadline(t *testing.T) {
	s := newSite(t, 2, true)
	isTrash := s.deleteInTheFuture()
	s.requireJobs()
	s.advanceTime(2 * day)
	require.True(t, isTrash())
	s.advanceTime(26 * day)
	require.True(t, isTrash())
	s.advanceTime(day)
	require.False(t, isTrash())
	require.NotNil(t, s.decideNext().Job)

	// A rewrite retires the old shards, and dates the garbage of the new ones from its start.
	rewritten, latestUnix := *s.getVolume(), s.input.GetLatestTrashUnix()
	rewritten.RetiredGarbageSinceUnix, rewritten.GarbageSinceUnix = rewritten.GarbageSinceUnix, s.machine.Now.Unix()
	s.input.Volume = &rewritten
	require.Equal(t, latestUnix, s.input.GetLatestTrashUnix())
}

func TestOlderGarbageDoesNotEndTheTrashOfAFutureDelete(t *testing.T) {
	s := newSite(t, 2, true)
	s.input.Tombstones.Add(1)
	s.requireJobs()
	s.advanceTime(26 * day)
	isTrash := s.deleteInTheFuture()
	require.True(t, isTrash())

	s.advanceTime(23 * day)
	// A rewrite for other deletes dates the trash that it keeps from the start of the retention.
	s.machine.MustApply(state.ReviseVolume{Volume: s.id, Revision: s.getVolume().Revision, GarbageSinceUnix: s.machine.Now.Add(-3 * day).Unix()})
	s.advanceTime(7 * day)
	isRetained := isTrash()
	knownbug.ExpectFailure(t, "future-delete-repeats-rewrites", func(t require.TestingT) { require.False(t, isRetained) })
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
