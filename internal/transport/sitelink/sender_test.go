package sitelink

import (
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// The times in these tests are virtual, so they count round trips and do not depend on the machine.

func TestMain(m *testing.M) {
	buffer.SetFreeLimit(1) // the pool's timers would outlive their synctest bubble
	os.Exit(m.Run())
}

func runWithSender(t *testing.T, test func(t *testing.T, l *fakeLink, s *Sender)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLink(t, 4)
		test(t, l, l.startSender(l.listPeers))
	})
}

func TestFirstImageTakesOneRoundTripBesideAClip(t *testing.T) {
	runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
		clips, images := openTestStream(s, Bulk), openTestStream(s, Interactive)
		clips.sendMessages(1, clipBytes, 20*time.Millisecond)
		images.sendMessages(1, imageBytes, time.Second)
		require.Equal(t, testRoundTrip, images.getLatency(0, 1))
		require.Less(t, clips.getLatency(0, 1), 4*testRoundTrip)
		l.runLocked(func() {
			require.InEpsilon(t, clipBytes+imageBytes, l.sentBytes, 0.002, "a link without loss needs no parity")
		})
	})
}

func TestParityHidesLosses(t *testing.T) {
	runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
		const count = 600
		l.runLocked(func() { l.lossShare = 0.001 })
		images := openTestStream(s, Interactive)
		images.sendMessages(count, imageBytes, 100*time.Millisecond)
		require.Equal(t, testRoundTrip, images.getLatency(0, 0.99))
		l.runLocked(func() { require.Less(t, float64(l.sentBytes), 1.2*count*imageBytes) })
	})
}

func TestOverduePiecesAreRepeated(t *testing.T) {
	runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
		l.runLocked(func() { l.lossShare = 0.01 })
		images := openTestStream(s, Interactive)
		images.sendMessages(600, imageBytes, time.Second)
		require.Less(t, images.getLatency(0, 0.97), 4*testRoundTrip-time.Millisecond)
	})
}

func TestStatusSurvivesALostPacket(t *testing.T) {
	runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
		l.runLocked(func() { l.lossShare = 0.03 })
		images := openTestStream(s, Interactive)
		images.sendMessages(2000, 100, 100*time.Millisecond)
		require.Equal(t, testRoundTrip, images.getLatency(0, 0.99))
	})
}

func TestStreamOutlivesItsRelay(t *testing.T) {
	for name, test := range map[string]struct {
		extraDelay, maxLatency time.Duration
	}{"dead": {0, 2 * testRoundTrip}, "paused": {time.Hour, 5 * testRoundTrip}, "slow": {200 * time.Millisecond, 5 * testRoundTrip}} {
		t.Run(name, func(t *testing.T) {
			runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
				images, victim := openTestStream(s, Interactive), l.getFirstRelay(s)
				images.sendMessages(20, 30_000, 25*time.Millisecond)
				if l.runLocked(func() { victim.extraDelay = test.extraDelay }); test.extraDelay == 0 {
					l.killRelay(victim)
				}
				images.sendMessages(400, 30_000, 25*time.Millisecond)
				time.Sleep(time.Second)
				require.LessOrEqual(t, images.getLatency(0, 1), test.maxLatency)
				require.Equal(t, testRoundTrip, images.getLatency(0, 0.95))
				require.NotSame(t, victim, l.getFirstRelay(s))
				s.mutex.Lock()
				defer s.mutex.Unlock()
				require.Same(t, s.sessions[0], images.session, "the stream returns to its own relay index")
			})
		})
	}
}

// journal/decisions/gateway/gray-store.md: the replies of a briefly slow relay raised the timeout by which its pause was judged.
func TestSlowRepliesDoNotDelayTheFailoverFromAPausedRelay(t *testing.T) {
	runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
		images, victim := openTestStream(s, Interactive), l.getFirstRelay(s)
		for _, delay := range []time.Duration{0, 2 * testRoundTrip, 0} {
			for _, relay := range l.relays {
				l.runLocked(func() { relay.extraDelay = delay })
			}
			images.sendMessages(1, imageBytes, 500*time.Millisecond)
		}
		l.runLocked(func() { victim.extraDelay = time.Hour })
		images.sendMessages(1, imageBytes, time.Second)
		require.LessOrEqual(t, images.getLatency(3, 1), 5*testRoundTrip)
	})
}

func TestOtherPeersReplaceRelaysThatArePausedTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLink(t, 4)
		s := l.startSender(l.listPeers)
		images := openTestStream(s, Interactive)
		images.sendMessages(1, imageBytes, 5*time.Second)
		for _, session := range s.getSessions() {
			l.runLocked(func() { l.findRelay(session.relay.Endpoint).extraDelay = time.Hour })
		}
		images.sendMessages(1, imageBytes, 10*time.Second)
		require.Less(t, images.getLatency(1, 1), 1200*time.Millisecond)
	})
}

func TestFailoverFollowsALateReplyOfTheOtherRelay(t *testing.T) {
	runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
		images, victim := openTestStream(s, Interactive), l.getFirstRelay(s)
		images.sendMessages(1, imageBytes, time.Second)
		for _, relay := range l.relays {
			l.runLocked(func() { relay.extraDelay = testRoundTrip / 2 })
		}
		l.runLocked(func() { victim.extraDelay = time.Hour })
		images.sendMessages(1, imageBytes, time.Second)
		require.Less(t, images.getLatency(1, 1), 6*testRoundTrip)
	})
}

func TestStreamStaysWithABusyRelayIfTheOtherIsBusyToo(t *testing.T) {
	runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
		images, first := openTestStream(s, Interactive), l.getFirstRelay(s)
		images.sendMessages(1, imageBytes, time.Second)
		for _, relay := range l.relays {
			l.runLocked(func() { relay.extraDelay = testRoundTrip })
		}
		l.runLocked(func() { first.extraDelay, l.sentBytes = 6*testRoundTrip, 0 })
		images.sendMessages(1, imageBytes, time.Second)
		l.runLocked(func() { require.Less(t, l.sentBytes, 2*imageBytes) })
	})
}

func TestStreamOutlivesACut(t *testing.T) {
	runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
		images := openTestStream(s, Interactive)
		images.sendMessages(5, imageBytes, 25*time.Millisecond)
		l.runLocked(func() { l.roundTrip = time.Hour })
		images.sendMessages(5, imageBytes, 10*time.Second)
		l.runLocked(func() { l.roundTrip = testRoundTrip })
		time.Sleep(4 * time.Second)
		require.Equal(t, 10, images.countConfirmed())
	})
}

func TestStuckConnectionsStopNoStream(t *testing.T) {
	for _, direction := range []string{"frames", "replies"} {
		t.Run(direction, func(t *testing.T) {
			runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
				images := openTestStream(s, Interactive)
				time.Sleep(time.Second)
				for _, session := range s.getSessions() {
					for _, c := range session.connections[:3] {
						stuck := c.conn.(*fakeConn)
						l.runLocked(func() { stuck.isStuck, stuck.peer.isStuck = direction == "frames", direction == "replies" })
					}
				}
				images.sendMessages(1, 1000, 2*time.Second)
				require.Equal(t, 1, images.countConfirmed())
			})
		})
	}
}

func TestFirstClipDoesNotOverflowTheQueue(t *testing.T) {
	runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
		clips := openTestStream(s, Bulk)
		time.Sleep(time.Second)
		l.runLocked(func() { l.bytesPerSecond, l.maxQueueDelay = 25e6, 100*time.Millisecond })
		clips.sendMessages(1, 4*clipBytes, 2*testRoundTrip)
		l.runLocked(func() { l.packetSize *= 4 }) // the connections' windows have grown
		time.Sleep(time.Second)
		require.Equal(t, 1, clips.countConfirmed())
		l.runLocked(func() { require.Zero(t, l.dropCount) })
	})
}

func TestClipsBuildNoLongQueueInFrontOfImages(t *testing.T) {
	runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
		clips, images := openTestStream(s, Bulk), openTestStream(s, Interactive)
		l.runLocked(func() { l.bytesPerSecond, l.maxQueueDelay, l.packetSize = 25e6, time.Hour, 4*packetBytes })
		for range 8 {
			clips.sendMessages(1, 2*clipBytes, 0)
			images.sendMessages(20, 1000, 20*time.Millisecond)
			time.Sleep(3 * time.Second)
		}
		require.Less(t, images.getLatency(20, 1), testRoundTrip+70*time.Millisecond)
		require.Less(t, clips.getLatency(1, 1), 450*time.Millisecond, "the transfer and a round trip take 380 ms")
	})
}

func TestClipsArePacedOnlyOnALinkThatShowsAQueue(t *testing.T) {
	for name, test := range map[string]struct {
		bytesPerSecond            float64
		maxClipTime, maxImageTime time.Duration
	}{
		"fast": {0, testRoundTrip + time.Millisecond, testRoundTrip},
		// A paced clip fits this link, and one that left at once would build a queue of 44 ms.
		"just fast enough": {135e6, 2*testRoundTrip + 15*time.Millisecond, testRoundTrip + 25*time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				l := newFakeLink(t, 2)
				l.bytesPerSecond, l.maxQueueDelay, l.packetSize = test.bytesPerSecond, time.Hour, 8*packetBytes
				s := l.startSender(l.listPeers)
				clips, images := openTestStream(s, Bulk), openTestStream(s, Interactive)
				for range 20 {
					clips.sendMessages(1, 3*clipBytes/2, 0)
					images.sendMessages(20, 1000, 5*time.Millisecond)
					time.Sleep(time.Second)
				}
				require.LessOrEqual(t, clips.getLatency(10, 1), test.maxClipTime)
				require.LessOrEqual(t, images.getLatency(0, 1), test.maxImageTime)
			})
		})
	}
}

func TestSessionsSpreadOverTheRelays(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const count = 12
		l := newFakeLink(t, count)
		l.packetSize = 60_000
		var startedCount atomic.Int32
		startedCount.Store(2)
		var streams []*testStream
		for range count {
			s := l.startSender(func() []cluster.Node { return l.listPeers()[:startedCount.Load()] })
			streams = append(streams, openTestStream(s, Interactive))
		}
		require.Equal(t, count, l.relays[0].CountSessions())
		startedCount.Store(count)
		for _, stream := range slices.Repeat(streams, 25) {
			stream.sendMessages(1, 1000, time.Second)
		}
		for _, relay := range l.relays {
			require.LessOrEqual(t, relay.CountSessions(), 3)
		}
	})
}

func TestIdleSenderMakesNoCallAndKeepsNoConnection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLink(t, 4)
		s := l.startIdleSender(l.listPeers)
		requireQuietHour := func(expectedSessionCount int) {
			time.Sleep(time.Minute)
			l.runLocked(func() { l.callCount = 0 })
			time.Sleep(time.Hour)
			l.runLocked(func() { require.Zero(t, l.callCount) })
			sessionCount := 0
			for _, relay := range l.relays {
				sessionCount += relay.CountSessions()
			}
			require.Equal(t, expectedSessionCount, sessionCount)
		}
		for range 2 {
			requireQuietHour(0)
			relayName := s.PrepareRelay(0)
			images := openTestStream(s, Interactive)
			images.sendMessages(1, 1000, time.Second)
			require.Equal(t, 2*testRoundTrip, images.getLatency(0, 1), "one dial and one transfer")
			require.Equal(t, relayName, l.getFirstRelay(s).node.Name)
			requireQuietHour(2)
			images.Close()
		}
	})
}

func TestStalledFirstRelaysAreReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLink(t, 4)
		l.relays[0].extraDelay, l.relays[1].extraDelay = 4*time.Second, time.Hour
		var peerCount atomic.Int32
		peerCount.Store(2)
		images := openTestStream(l.startIdleSender(func() []cluster.Node { return l.listPeers()[:peerCount.Load()] }), Interactive)
		peerCount.Store(4)
		images.sendMessages(1, 1000, time.Minute)
		require.Less(t, images.getLatency(0, 1), 2*probeInterval)
		require.Zero(t, l.relays[0].CountSessions(), "a late dial replaces no relay")
	})
}

func TestPoolWithLargePacketsStartsSmallAndGrowsOnDemand(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLink(t, 2)
		l.packetSize = 60_000
		s := l.startSender(l.listPeers)
		relay := l.getFirstRelay(s)
		l.runLocked(func() { require.Len(t, relay.conns, minConnections) })
		openTestStream(s, Bulk).sendMessages(1, 4*clipBytes, time.Second)
		l.runLocked(func() { require.Greater(t, len(relay.conns), minConnections) })
	})
}

func TestRelayWithoutMemoryHoldsBackOnlyClips(t *testing.T) {
	runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
		for _, relay := range l.relays {
			l.runLocked(func() { relay.freeBytes = clipBytes / 2 })
		}
		clips, images := openTestStream(s, Bulk), openTestStream(s, Interactive)
		clips.sendMessages(3, clipBytes, 0)
		images.sendMessages(20, 1000, 100*time.Millisecond)
		require.Equal(t, testRoundTrip, images.getLatency(0, 1))
		require.Zero(t, clips.countConfirmed())
		l.runLocked(func() {
			require.Less(t, l.sentBytes, clipBytes, "a refused message is offered one piece at a time")
		})
		second := l.findRelay(s.getSessions()[1].relay.Endpoint)
		l.runLocked(func() { second.freeBytes += clipBytes })
		time.Sleep(2 * time.Second)
		require.Equal(t, 3, clips.countConfirmed())
	})
}

func TestSendersFillANarrowLinkWithoutFloodingIt(t *testing.T) {
	for name, queueDelay := range map[string]time.Duration{"short queue": testRoundTrip, "endless queue": time.Hour} {
		t.Run(name, func(t *testing.T) {
			runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
				const bytesPerSecond, seconds = 2e6, 20
				streams := []*testStream{openTestStream(s, Interactive), openTestStream(l.startSender(l.listPeers), Interactive)}
				l.runLocked(func() { l.bytesPerSecond, l.maxQueueDelay = bytesPerSecond, queueDelay })
				// Each sender keeps a backlog, as admission control would allow.
				sendFor := func(duration time.Duration) (confirmedCount int) {
					for range duration / (50 * time.Millisecond) {
						for _, stream := range streams {
							stream.sendMessages(stream.countConfirmed()+15-len(stream.sentAt), imageBytes, 0)
						}
						time.Sleep(50 * time.Millisecond)
					}
					return streams[0].countConfirmed() + streams[1].countConfirmed()
				}
				firstCount := sendFor(14 * time.Second)
				l.runLocked(func() { l.dropCount = 0 })
				confirmedBytes := (sendFor(seconds*time.Second) - firstCount) * imageBytes
				require.Greater(t, float64(confirmedBytes), 0.92*bytesPerSecond*seconds)
				require.Greater(t, s.EstimateQueueDelay(Interactive), 500*time.Millisecond)
				l.runLocked(func() {
					require.Less(t, l.dropCount, confirmedBytes/maxPieceBytes/5)
					require.Less(t, time.Until(l.idleAt), 3*maxQueueDelay)
				})
			})
		})
	}
}

func TestClassesShareAFullLink(t *testing.T) {
	runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
		l.runLocked(func() { l.bytesPerSecond, l.maxQueueDelay = 4e6, testRoundTrip })
		clips, images := openTestStream(s, Bulk), openTestStream(s, Interactive)
		clips.sendMessages(20, clipBytes, 0)
		require.Zero(t, s.EstimateQueueDelay(Bulk), "a burst is no overload")
		images.sendMessages(20, imageBytes, 500*time.Millisecond)
		require.Less(t, images.getLatency(10, 0.5), 3*testRoundTrip, "images pass the clips")

		confirmedCount := clips.countConfirmed()
		images.sendMessages(500, imageBytes, 20*time.Millisecond)
		require.GreaterOrEqual(t, clips.countConfirmed()-confirmedCount, 4, "clips keep half of the link")
	})
}

func TestLongerRouteIsNotTakenForAQueue(t *testing.T) {
	runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
		images := openTestStream(s, Interactive)
		l.runLocked(func() { l.roundTrip, l.lossShare = testRoundTrip/3, 0.005 })
		images.sendMessages(20, imageBytes, 40*time.Millisecond)
		l.runLocked(func() { l.roundTrip = testRoundTrip })
		images.sendMessages(500, imageBytes, 40*time.Millisecond)
		require.Equal(t, testRoundTrip, images.getLatency(420, 0.5))
	})
}

// referenceCount is a buffer.Owner.
type referenceCount struct{ atomic.Int32 }

func (c *referenceCount) Retain()  { c.Add(1) }
func (c *referenceCount) Release() { c.Add(-1) }

func TestClosedStreamReleasesItsMemoryAtBothEnds(t *testing.T) {
	runWithSender(t, func(t *testing.T, l *fakeLink, s *Sender) {
		relay, clips := l.getFirstRelay(s), openTestStream(s, Bulk)
		l.runLocked(func() { relay.freeBytes = 2 * clipBytes })
		var references referenceCount
		message := buffer.Ref{Bytes: getPattern()[:clipBytes], Owner: &references}
		clips.Send(message.Retain())
		time.Sleep(testRoundTrip)
		clips.Close()
		clips.Send(message.Retain())
		time.Sleep(time.Second)
		require.Zero(t, references.Load())
		l.runLocked(func() { require.Equal(t, 2*clipBytes, relay.freeBytes) })
	})
}
