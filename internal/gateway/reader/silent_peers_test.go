package reader

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

// stallFirstPeers fails the local holders, and puts two peers first whose calls never return.
func (s *fakeSite) stallFirstPeers() (stalledCallCount *atomic.Int64) {
	s.first.err, s.second.err = errcode.ErrNoLease, errcode.ErrNoLease
	for _, name := range []string{"stalled-0", "stalled-1"} {
		s.peers = append([]cluster.Node{{Name: name, Endpoint: cluster.Endpoint{Address: name}}}, s.peers...)
	}
	callSource, stalledCallCount := s.callSource, &atomic.Int64{}
	s.callSource = func(ctx context.Context, query Query, a *attempt) error {
		if a.kind == kindRemote && strings.HasPrefix(a.node.Name, "stalled") {
			stalledCallCount.Add(1)
			<-ctx.Done()
			return ctx.Err()
		}
		return callSource(ctx, query, a)
	}
	return stalledCallCount
}

func TestRemoteReadsSucceedWhileTwoPeersArePartitioned(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		const readCount = 100
		stalledCallCount := site.stallFirstPeers()
		site.pingPeer = func(ctx context.Context, peer cluster.Endpoint) error {
			if strings.HasPrefix(peer.Address, "stalled") {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		site.options.LinkBudget = sitelink.NewBudget(site.pingPeer)
		query := viralQuery
		query.Content.Length, query.WithMediaType = 100_000, false
		var reads sync.WaitGroup
		for index := range readCount {
			reads.Go(func() {
				assert.NoError(t, site.readFromSources(t.Context(), query, scope{withRemote: true}, &Result{}), "read %d", index)
			})
			time.Sleep(100 * time.Millisecond)
		}
		reads.Wait()
		require.Less(t, stalledCallCount.Load(), int64(readCount/2))
	})
}

func TestSlowPeersThatAnswerPingsAreNotReplaced(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		site.stallFirstPeers()
		ctx, cancel := context.WithTimeout(t.Context(), readTimeout-time.Second) // before the calls time out
		defer cancel()
		require.ErrorIs(t, site.readFromSources(ctx, site.query, scope{withRemote: true}, &Result{}), context.DeadlineExceeded)
		require.Zero(t, site.remote.readCount.Load())
	})
}
