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
	// probeInterval is the mean time between two comparisons of the relays with other peers, while messages are sent.
	probeInterval = time.Second
	// idleProbeInterval spreads the sessions of idle gateways, which all find the same few peers while a site starts.
	idleProbeInterval = 20 * time.Second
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
	isSlower := func(a, b candidate) bool { return a.latency-b.latency > b.latency+minSilence }
	return isSlower(other, c) || !isSlower(c, other) && c.sessionCount+1 < other.sessionCount
}

// Run keeps sessions to two relays until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	defer s.running.Wait()
	var lostCounts [2]int
	for ctx.Err() == nil {
		relays, peers := s.probePeers(ctx)
		var dials sync.WaitGroup
		for index, relay := range relays {
			best := slices.IndexFunc(peers, func(peer candidate) bool { return relay == nil || peer.isBetterThan(*relay) })
			if lostCounts[index]++; best < 0 || relay != nil && s.isSaturated() {
				lostCounts[index] = 0
			} else if relay == nil || lostCounts[index] >= maxLostProbes {
				successor := peers[best]
				peers, lostCounts[index] = slices.Delete(peers, best, best+1), 0
				dials.Go(func() { s.replaceRelay(ctx, index, successor.node) })
			}
		}
		dials.Wait()
		s.waitForNextProbe(ctx)
	}
}

// isSaturated means that the probes' latencies are random, and that the link has no room for handshakes.
func (s *Sender) isSaturated() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.window.isSaturated() && time.Since(s.lastSentAt) < probeInterval
}

func (s *Sender) getSessions() [2]*session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sessions
}

func (s *Sender) waitForNextProbe(ctx context.Context) {
	sessions := s.getSessions()
	if sessions == [2]*session{} {
		wakeup.Sleep(ctx, probeInterval/10)
		return
	}
	wakeup.Sleep(ctx, probeInterval/2+rand.N(probeInterval))
	if !slices.Contains(sessions[:], nil) {
		s.needsRelayCheck.Wait(ctx, idleProbeInterval)
	}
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
	relayCount, sample := len(all), s.options.ListPeers()
	for _, index := range rand.Perm(len(sample)) {
		if !slices.ContainsFunc(all, func(c *candidate) bool { return c.node.Endpoint == sample[index].Endpoint }) {
			all = append(all, &candidate{node: sample[index]})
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

// replaceRelay keeps the previous session until the new one has its connections.
func (s *Sender) replaceRelay(ctx context.Context, index int, relay cluster.Node) {
	dialed, isGrown, err := s.dialSession(ctx, relay)
	if err != nil {
		s.options.Logger.Debug("cannot reach a relay", "relay", relay.Name, "error", err)
		return
	}
	if s.getSessions()[index] != nil {
		<-isGrown
	}
	s.options.Logger.Info("connected to a relay", "relay", relay.Name)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if dialed.isClosed {
		return
	}
	if previous := s.sessions[index]; previous != nil {
		s.closeSessionLocked(previous, nil)
	}
	s.sessions[index] = dialed
	s.routeStreamsLocked(time.Now())
}
