package sitelink

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func (l *fakeLink) setDropsLargeWrites(dropsLargeWrites bool, relays ...*fakeRelay) {
	for _, relay := range relays {
		l.runLocked(func() { relay.dropsLargeWrites = dropsLargeWrites })
	}
}

func TestStreamLeavesARelayThatAnswersOnlyPings(t *testing.T) {
	for name, class := range map[string]Class{"interactive": Interactive, "bulk": Bulk} {
		t.Run(name, func(t *testing.T) {
			runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
				stream, faulty := openTestStream(s, class), l.getFirstRelay(s)
				stream.sendMessages(3, imageBytes, time.Second)
				l.setDropsLargeWrites(true, faulty)
				stream.sendMessages(20, imageBytes, time.Second)
				require.Less(t, stream.getLatency(0, 1), 2*time.Second)
				require.Equal(t, testRoundTrip, stream.getLatency(6, 1))
				require.Zero(t, faulty.CountSessions())
				require.NoError(t, s.CheckDataPath())
			})
		})
	}
}

func TestRejectedRelayIsUsedAgainOnlyAfterItsRepair(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLink(t, 2)
		s := l.startSender(l.listPeers)
		images, faulty := openTestStream(s, Interactive), l.getFirstRelay(s)
		l.setDropsLargeWrites(true, faulty)
		images.sendMessages(60, imageBytes, time.Second)
		require.Equal(t, testRoundTrip, images.getLatency(5, 1))
		l.setDropsLargeWrites(false, faulty)
		time.Sleep(sessionTimeout)
		require.Same(t, faulty, l.getFirstRelay(s))
	})
}

func TestLinkThatCarriesOnlyPingsIsReportedUntilItsRepair(t *testing.T) {
	runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
		images := openTestStream(s, Interactive)
		images.sendMessages(1, imageBytes, time.Second)
		progressAt := s.GetProgressTime(Interactive)
		l.setDropsLargeWrites(true, l.relays...)
		images.sendMessages(1, imageBytes, dataStallTimeout+time.Second)
		require.ErrorIs(t, s.CheckDataPath(), ErrDataStalled)
		require.Equal(t, progressAt, s.GetProgressTime(Interactive), "a header is no progress")
		images.Close()
		time.Sleep(2 * time.Minute)
		require.ErrorIs(t, s.CheckDataPath(), ErrDataStalled)
		l.setDropsLargeWrites(false, l.relays...)
		time.Sleep(2 * sessionTimeout)
		require.NoError(t, s.CheckDataPath())
	})
}

func TestCutIsNotReportedAsStalledData(t *testing.T) {
	runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
		l.runLocked(func() { l.roundTrip, l.outage = time.Hour, errors.New("link is down") })
		openTestStream(s, Interactive).sendMessages(1, imageBytes, 0)
		for range 60 {
			time.Sleep(time.Second)
			require.NoError(t, s.CheckDataPath())
		}
	})
}
