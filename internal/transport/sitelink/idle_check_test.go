package sitelink

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func (l *fakeLink) SendLargePing(ctx context.Context, endpoint cluster.Endpoint) error {
	relay, isDropped := l.findRelay(endpoint), false
	if l.runLocked(func() { isDropped = relay.dropsLargeWrites }); isDropped {
		<-ctx.Done()
		return ctx.Err()
	}
	_, err := l.CountSessions(ctx, endpoint)
	return err
}

// pollDataPath checks s every second for a minute, as a load balancer would, and returns the first error.
func pollDataPath(s *Sender) error {
	for range 60 {
		s.RequestDataPathCheck()
		if err := s.CheckDataPath(); err != nil {
			return err
		}
		time.Sleep(time.Second)
	}
	return nil
}

func TestSenderWithoutMessagesDetectsAWrongMTU(t *testing.T) {
	for name, startSender := range map[string]func(*fakeLink, func() []cluster.Node) *Sender{
		"with a stream": (*fakeLink).startSender, "without a session": (*fakeLink).startIdleSender,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := newFakeLink(t, 4)
				s := startSender(l, l.listPeers)
				require.NoError(t, pollDataPath(s))
				l.setDropsLargeWrites(true, l.relays...)
				require.ErrorIs(t, pollDataPath(s), ErrDataStalled)
				l.setDropsLargeWrites(false, l.relays...)
				time.Sleep(2 * sessionTimeout)
				require.NoError(t, pollDataPath(s))
			})
		})
	}
}

func TestIdleCheckIgnoresFaultyPeersAndACut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLink(t, 4)
		s := l.startIdleSender(l.listPeers)
		l.setDropsLargeWrites(true, l.relays[1:]...)
		require.NoError(t, pollDataPath(s))
		l.runLocked(func() { l.roundTrip, l.outage = time.Hour, errors.New("link is down") })
		require.NoError(t, pollDataPath(s))
		l.runLocked(func() { l.roundTrip, l.outage = testRoundTrip, nil })
		require.NoError(t, pollDataPath(s))
		require.Zero(t, s.getSessions())
	})
}
