package sitelink

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// probeInterval is the mean time between two comparisons of the relays with other peers, while a relay is missing
	// or suspect.
	probeInterval = time.Second
	// balanceInterval is that time otherwise, while messages are sent.
	balanceInterval = 20 * time.Second
	// maxLostProbes in a row replace a relay. Fewer may be due to lost packets or a burst of load.
	maxLostProbes = 5
)

// candidate is a peer's answer to a probe.
type candidate struct {
	node cluster.Node
	// sessionCount leaves out this sender's own session.
	sessionCount int
	// latency is noRoundTrip if the peer has not answered.
	latency time.Duration
}

// isBetterThan demands a clear difference, so that senders do not chase each other from relay to relay.
func (c candidate) isBetterThan(other candidate) bool {
	return isMuchSlower(other.latency, c.latency) || !isMuchSlower(c.latency, other.latency) && c.sessionCount+1 < other.sessionCount
}

func isMuchSlower(latency, reference time.Duration) bool {
	return latency-reference > reference+minSilence
}

// Run keeps sessions to two relays while the sender has streams, until ctx ends. An idle sender has no connection and no timer.
func (s *Sender) Run(ctx context.Context) {
	defer s.running.Wait()
	s.running.Go(func() { s.runIdleChecks(ctx) })
	for {
		select {
		case <-ctx.Done():
			return
		case relays := <-s.activations:
			s.dialFirstRelays(ctx, relays)
			s.maintainRelays(ctx)
		}
	}
}

// PrepareRelay returns the name of the relay with that index, or "". An idle sender starts to dial both relays, so that
// their handshakes overlap with whatever precedes OpenStream.
func (s *Sender) PrepareRelay(index int) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activateLocked()
	return s.relayNames[index]
}

// activateLocked chooses the first relays without probes, which would take three more round trips.
func (s *Sender) activateLocked() {
	if s.neededAt.IsZero() {
		peers := s.listShuffledPeers()
		peers = peers[:min(len(peers), len(s.sessions))]
		for index, peer := range peers {
			s.relayNames[index] = peer.Name
		}
		s.activations <- peers
	}
	s.neededAt = time.Now()
}

// deactivateIfIdle closes the sessions once the sender has had no stream for sessionTimeout, unless data is stalled.
func (s *Sender) deactivateIfIdle() (isIdle bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.streams) > 0 || !s.dataStalledAt.IsZero() || time.Since(s.neededAt) < sessionTimeout {
		return false
	}
	for _, session := range s.sessions {
		if session != nil {
			s.closeSessionLocked(session, nil)
		}
	}
	s.neededAt = time.Time{}
	return true
}

func (s *Sender) listShuffledPeers() []cluster.Node {
	peers := slices.Clone(s.options.ListPeers())
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers
}

// dialFirstRelays leaves a dial that takes long in the background, so that a probe can find another peer.
func (s *Sender) dialFirstRelays(ctx context.Context, relays []cluster.Node) {
	var dials sync.WaitGroup
	for index, relay := range relays {
		dials.Go(func() { s.replaceRelay(ctx, index, relay) })
	}
	finished := wakeup.NewSignal()
	s.running.Go(func() {
		dials.Wait()
		finished.Notify()
	})
	finished.Wait(ctx, probeInterval/2)
}

// maintainRelays returns when the sender is idle.
func (s *Sender) maintainRelays(ctx context.Context) {
	var lostCounts [2]int
	for s.waitForNextProbe(ctx, lostCounts != [2]int{}) && !s.deactivateIfIdle() {
		s.updateDataStall()
		relays, peers := s.probePeers(ctx)
		s.moveRejectedPeersLast(peers)
		areUnanswered := s.areRelaysUnanswered()
		var dials sync.WaitGroup
		for index, relay := range relays {
			best := slices.IndexFunc(peers, func(peer candidate) bool { return relay == nil || peer.isBetterThan(*relay) })
			isLost := relay == nil || relay.latency == noRoundTrip && areUnanswered
			if lostCounts[index]++; best < 0 || relay != nil && s.isSaturated() {
				lostCounts[index] = 0
			} else if isLost || lostCounts[index] >= maxLostProbes {
				successor := peers[best]
				peers, lostCounts[index] = slices.Delete(peers, best, best+1), 0
				dials.Go(func() { s.replaceRelay(ctx, index, successor.node) })
			}
		}
		dials.Wait()
	}
}

// requestProbeLocked takes the round trip of each frame. A probe follows a slow one, and otherwise balanceInterval.
func (s *Sender) requestProbeLocked(roundTrip time.Duration, now time.Time) {
	if isMuchSlower(roundTrip, s.window.base.value) || now.Sub(s.probeRequestedAt) > balanceInterval {
		s.probeRequestedAt = now
		s.needsRelayCheck.Notify()
	}
}

// isSaturated means that the probes' latencies are random, and that the link has no room for handshakes.
func (s *Sender) isSaturated() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.window.isSaturated() && time.Since(s.lastSentAt) < probeInterval
}

func (s *Sender) areRelaysUnanswered() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.areRelaysUnansweredLocked(time.Now())
}

func (s *Sender) getSessions() [2]*session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sessions
}

// waitForNextProbe returns false if ctx has ended.
func (s *Sender) waitForNextProbe(ctx context.Context, isRelaySuspect bool) bool {
	s.mutex.Lock()
	sessions, hasStreams := s.sessions, len(s.streams) > 0
	s.mutex.Unlock()
	if sessions == [2]*session{} {
		wakeup.Sleep(ctx, probeInterval/10)
		return ctx.Err() == nil
	}
	wakeup.Sleep(ctx, probeInterval/2+rand.N(probeInterval))
	if hasStreams && !isRelaySuspect && !slices.Contains(sessions[:], nil) {
		s.needsRelayCheck.WaitIndefinitely(ctx)
	}
	return ctx.Err() == nil
}

// probePeers returns the current relays, and the other peers that have answered, those with the fewest sessions first.
func (s *Sender) probePeers(ctx context.Context) (relays [2]*candidate, peers []candidate) {
	var all []*candidate
	for index, session := range s.getSessions() {
		if session != nil {
			relays[index] = &candidate{node: session.relay, sessionCount: -1}
			all = append(all, relays[index])
		}
	}
	relayCount := len(all)
	for _, peer := range s.listShuffledPeers() {
		if !slices.ContainsFunc(all, func(c *candidate) bool { return c.node.Endpoint == peer.Endpoint }) {
			all = append(all, &candidate{node: peer})
		}
	}
	s.queryCandidates(ctx, all)
	for _, peer := range all[relayCount:] {
		if peer.latency != noRoundTrip {
			peers = append(peers, *peer)
		}
	}
	slices.SortStableFunc(peers, func(a, b candidate) int { return cmp.Compare(a.sessionCount, b.sessionCount) })
	return relays, peers
}

// queryCandidates does not wait long after the first answer, so that a stalled peer delays no dial.
func (s *Sender) queryCandidates(ctx context.Context, candidates []*candidate) {
	ctx, cancel := context.WithTimeout(ctx, sessionTimeout/2)
	defer cancel()
	start := time.Now()
	// The others may need a handshake of three round trips first.
	limitWait := sync.OnceFunc(func() { time.AfterFunc(4*time.Since(start)+minSilence, cancel) })
	var calls sync.WaitGroup
	for _, c := range candidates {
		calls.Go(func() {
			c.latency = noRoundTrip
			if count, err := s.options.Network.CountSessions(ctx, c.node.Endpoint); err == nil {
				c.sessionCount, c.latency = c.sessionCount+count, time.Since(start)
				limitWait()
			}
		})
	}
	calls.Wait()
}

// replaceRelay keeps the previous session until the new one has its connections, unless no relay answers.
func (s *Sender) replaceRelay(ctx context.Context, index int, relay cluster.Node) {
	previous, areUnanswered := s.getSessions()[index], s.areRelaysUnanswered()
	dialed, isGrown, err := s.dialSession(ctx, relay)
	if err != nil {
		s.options.Logger.Debug("cannot reach a relay", "relay", relay.Name, "error", err)
		return
	}
	s.verifyRejectedRelay(dialed)
	if previous != nil && !areUnanswered {
		<-isGrown
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current, other := s.sessions[index], s.sessions[1-index]
	isSuperseded := current != nil && current != previous || other != nil && other.relay.Endpoint == relay.Endpoint
	if dialed.isClosed || isSuperseded || s.neededAt.IsZero() {
		s.closeSessionLocked(dialed, nil)
		return
	}
	s.options.Logger.Info("connected to a relay", "relay", relay.Name)
	if current != nil {
		s.closeSessionLocked(current, nil)
	}
	s.sessions[index], s.relayNames[index] = dialed, relay.Name
	s.probeDataPathsLocked(time.Now())
	s.routeStreamsLocked(time.Now())
}
