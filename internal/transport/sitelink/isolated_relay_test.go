package sitelink

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSenderReplacesIsolatedRelays(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLink(t, 4)
		var isolatedNames sync.Map
		for _, relay := range l.relays {
			relay.IsIsolated = func() bool {
				_, isIsolated := isolatedNames.Load(relay.node.Name)
				return isIsolated
			}
		}
		s := l.startSender(l.listPeers)
		stream := openTestStream(s, Interactive)
		for _, session := range s.getSessions() {
			isolatedNames.Store(session.relay.Name, true)
		}
		for range 2 * balanceInterval / time.Second {
			stream.sendMessages(1, 1000, time.Second)
		}
		for _, session := range s.getSessions() {
			require.False(t, l.findRelay(session.relay.Endpoint).IsIsolated())
		}
	})
}
