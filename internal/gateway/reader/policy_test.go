package reader

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/peerstats"
)

func (s *fakeSite) setReplicas(predicted, latency time.Duration) {
	s.first.predicted, s.first.latency, s.second.predicted, s.second.latency = predicted, latency, predicted, latency
}

func (s *fakeSite) takeReplicaReadCount() int {
	return int(s.first.readCount.Swap(0) + s.second.readCount.Swap(0))
}

func (s *fakeSite) takeAllTokens() (tokenCount int) {
	for s.hedges.TakeTokens(1) {
		tokenCount++
	}
	return tokenCount
}

func TestClipGetsTimeAndIsChargedByItsSize(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		site.query, site.peers = viralQuery, nil
		site.setReplicas(0, 70*time.Millisecond)
		site.runReads(t, 1, 0)
		require.Equal(t, 1, site.takeReplicaReadCount())

		site.setReplicas(0, readTimeout+2*time.Second)
		site.runReads(t, 1, 0)
		require.Equal(t, hedgeBurst-8-2, site.takeAllTokens(), "each directory costs one token")
	})
}

func TestFewHedgesMayNeedAHandshake(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		const readCount = 50
		site.isConnected = func(cluster.Endpoint) bool { return false }
		site.setReplicas(0, 100*time.Millisecond)
		site.runReads(t, readCount, 0)
		require.Equal(t, readCount+handshakeHedgeBurst, site.takeReplicaReadCount())
		require.True(t, site.handshakeHedges.TakeTokens(handshakeHedgeBurst), "the reads have refilled the budget")
	})
}

func TestHedgeDelayFollowsTheUsualLatency(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		site.setReplicas(0, 40*time.Millisecond)
		site.runReads(t, 50, time.Second)
		site.takeReplicaReadCount()
		site.setReplicas(0, 30*time.Millisecond)
		site.runReads(t, 10, 0)
		require.Equal(t, 10, site.takeReplicaReadCount())
	})
}

func TestNoHedgePrecedesMinHedgeDelay(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		site.hedges.MinDelay = time.Second
		site.setReplicas(0, 500*time.Millisecond)
		site.runReads(t, 1, 0)
		require.Equal(t, 1, site.takeReplicaReadCount())
	})
}

func TestIdleHardDiskAcceptsTheFirstCall(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		site.setReplicas(seekTime, 0)
		site.first.err, site.second.err, site.remote.err = io.EOF, io.EOF, io.EOF
		require.NotContains(t, site.ReadNeedle(t.Context(), Query{}, &Result{}).Error(), "disk would take")
	})
}

func TestOneLostHedgeSendsNoReadToADecoder(t *testing.T) {
	runOnSite(t, true, func(t *testing.T, site *fakeSite) {
		site.options.Peers.RecordStatus(&site.first.record.Node, peerstats.Slow)
		site.runReads(t, 1, 0)
		require.Zero(t, site.countDegradedReads())
	})
}

func TestHedgeOfACallToASuspectHolderNeedsNoBudget(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		site.first.record.Health, site.first.latency, site.second.record.Health, site.peers = cluster.Suspect, time.Hour, cluster.Suspect, nil
		site.takeAllTokens()
		site.hedges.Percent = 0
		require.Less(t, site.runReads(t, 30, 0), stallTimeout)
	})
}

func TestSuspectHolderIsCalledBeforeOneThatIsDown(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		site.first.record.Health, site.second.record.Health, site.peers = cluster.Down, cluster.Suspect, nil
		site.runReads(t, 30, 0)
		require.Zero(t, site.first.readCount.Load())
	})
}

func TestOutcomesOfCallsReachTheRecordOfPeers(t *testing.T) {
	runOnSite(t, true, func(t *testing.T, site *fakeSite) {
		peers, holder := site.options.Peers, &site.first.record.Node
		site.takeAllTokens()
		site.first.predicted, site.first.latency = time.Second, time.Second
		site.runReads(t, 1, 0)
		require.Equal(t, []protocol.PeerReport{{Node: holder.Name, CallCount: 1}}, peers.DrainReports(), "a predicted wait is no stall")

		site.hedges.Burst *= 2
		site.first.predicted = 0
		time.AfterFunc(seekTime, func() { peers.RecordStatus(holder, peerstats.Failed) })
		site.runReads(t, 1, 0)
		require.Equal(t, peerstats.Failed, peers.GetStatus(holder.Endpoint), "a lost hedge does not hide a failure")
	})
}

func TestVolumeWithoutARouteIsLookedUpBeforeTheLinkIsUsed(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		site.isUnrouted = true
		site.runReads(t, 1, 0)
		require.Zero(t, site.countDegradedReads())
	})
}

func TestReadTriesTheTwoBestPeersOfTheOtherSite(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		site.first.err, site.second.err, site.decoder.err = io.EOF, io.EOF, errcode.ErrNoLease
		site.peers = []cluster.Node{site.first.record.Node, site.decoder.record.Node, site.remote.record.Node}
		site.options.Peers.RecordStatus(&site.first.record.Node, peerstats.Failed)
		site.runReads(t, 1, 0)
		require.Zero(t, site.first.readCount.Load())
	})
}

func TestDecoderWithAShortQueueRelievesAHolderThatHasRefused(t *testing.T) {
	runOnSite(t, true, func(t *testing.T, site *fakeSite) {
		site.first.predicted, site.decoder.predicted = degradedCost+seekTime, 2*seekTime
		site.runReads(t, 1, 0)
		require.Equal(t, hedgeBurst-cluster.NarrowWidth, site.takeAllTokens(), "the first decode succeeds")
	})
}

func TestDecodeHedgesStopWhileTheyLoseAndResumeOnceTheyWin(t *testing.T) {
	runOnSite(t, true, func(t *testing.T, site *fakeSite) {
		const slowSeekTime = 3 * seekTime
		site.decoder.predicted, site.decoder.latency, site.peers = 0, 3*seekTime, nil
		for round := range 20 {
			site.first.latency = 0
			site.runReads(t, 40, 0)
			site.first.latency = slowSeekTime - time.Duration(round)*time.Microsecond
			site.runReads(t, 1, 0)
		}
		require.EqualValues(t, 1, site.countDegradedReads())

		site.first.latency, site.decoder.latency = stallTimeout/2, 0
		require.Equal(t, slowSeekTime, site.runReads(t, 1, 0))
		site.runReads(t, 1, 0)
		require.Less(t, site.runReads(t, 1, 0), slowSeekTime/2)
	})
}

func TestHolderOfAWideStripeYieldsOnlyToADecodeThatIsWorthItsSeeks(t *testing.T) {
	runOnSite(t, true, func(t *testing.T, site *fakeSite) {
		site.width, site.first.predicted = cluster.WideWidth, 2*degradedCost
		site.runReads(t, 1, 0)
		require.Zero(t, site.countDegradedReads())

		site.first.predicted = 3 * degradedCost
		site.runReads(t, 1, 0)
		require.EqualValues(t, 1, site.decoder.readCount.Load())
	})
}

func TestEachCallOfAWideDecoderThatRefusesIsCharged(t *testing.T) {
	runOnSite(t, true, func(t *testing.T, site *fakeSite) {
		site.width, site.peers = cluster.WideWidth, nil
		site.first.predicted, site.decoder.predicted = 4*degradedCost, 3*degradedCost
		site.runReads(t, 1, 0)
		require.EqualValues(t, 1, site.decoder.readCount.Load(), "the second call")
		require.Equal(t, hedgeBurst-2*cluster.WideWidth, site.takeAllTokens())
	})
}
