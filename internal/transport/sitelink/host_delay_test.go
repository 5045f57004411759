package sitelink

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyADelayOnTheLinkShrinksTheWindow(t *testing.T) {
	for _, isDelayInSocket := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			link := newFakeLink(t, 2)
			sender := link.startSender(link.listPeers)
			clips := openTestStream(sender, Bulk)
			clips.sendMessages(1, clipBytes, time.Second)
			link.runLocked(func() {
				for _, relay := range link.relays {
					relay.extraDelay, relay.isDelayInSocket = 300*time.Millisecond, isDelayInSocket
				}
			})
			clips.sendMessages(2, clipBytes, time.Second)
			sender.mutex.Lock()
			defer sender.mutex.Unlock()
			require.Equal(t, isDelayInSocket, sender.window.size >= initialWindowBytes, "the window has %v bytes", sender.window.size)
		})
	}
}
