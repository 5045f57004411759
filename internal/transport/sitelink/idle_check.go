package sitelink

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// idleCheckInterval is the mean of the least time between two checks. Each takes a handshake across the link.
const idleCheckInterval = 15 * time.Second

// RequestDataPathCheck lets CheckDataPath learn of a fault while no message is sent. It does not block.
func (s *Sender) RequestDataPathCheck() { s.needsIdleCheck.Notify() }

// runIdleChecks starts the data probes if the link is up, but no peer answers a large ping. Only those probes decide
// whether data is stalled.
func (s *Sender) runIdleChecks(ctx context.Context) {
	answersLargePing := func(peer cluster.Node) bool {
		ctx, cancel := context.WithTimeout(ctx, sessionTimeout/2)
		defer cancel()
		return s.options.Network.SendLargePing(ctx, peer.Endpoint) == nil
	}
	for s.needsIdleCheck.WaitIndefinitely(ctx); ctx.Err() == nil; s.needsIdleCheck.WaitIndefinitely(ctx) {
		peers := s.listShuffledPeers()
		if len(peers) > 0 && s.isDataPathUnknown() && !slices.ContainsFunc(peers, answersLargePing) && s.isDataPathUnknown() && ctx.Err() == nil {
			s.startDataProbes()
		}
		wakeup.Sleep(ctx, idleCheckInterval/2+rand.N(idleCheckInterval))
	}
}

func (s *Sender) isDataPathUnknown() bool {
	s.mutex.Lock()
	isUnused := s.dataStalledAt.IsZero() && time.Since(slices.MaxFunc(s.progressAt[:], time.Time.Compare)) > idleCheckInterval
	s.mutex.Unlock()
	return isUnused && s.options.CheckLink() == nil
}

func (s *Sender) startDataProbes() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activateLocked()
	s.dataStalledAt = cmp.Or(s.dataStalledAt, time.Now())
	s.probeDataPathsLocked(time.Now())
}
