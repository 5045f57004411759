package reader

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/transport/peerstats"
)

func (s *fakeSite) slowDownAllSources(latency time.Duration) {
	s.setReplicas(0, latency)
	s.remote.predicted, s.remote.latency = 0, latency
}

func TestOverloadThatStallsEverySourceAddsOnlyTheBudgetsOfCalls(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		const readCount = 2000
		site.slowDownAllSources(3 * time.Second)
		site.runReads(t, readCount, time.Millisecond)
		callCount := site.takeReplicaReadCount() + int(site.countDegradedReads())
		require.LessOrEqual(t, callCount, readCount+hedgeBurst+failoverBurst+2*readCount/10)
	})
}

func TestSheddingNodeHedgesNoReadButLeavesAStalledHolder(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		site.options.IsShedding = func() bool { return true }
		site.slowDownAllSources(200 * time.Millisecond)
		site.runReads(t, 50, 0)
		require.Equal(t, 50, site.takeReplicaReadCount()+int(site.countDegradedReads()))
		site.first.latency = time.Hour
		require.Less(t, site.runReads(t, 50, 0), 2*time.Second)
	})
}

func TestGatewayThatHasJustStartedAddsFewCalls(t *testing.T) {
	runOnNewSite(t, false, func(t *testing.T, site *fakeSite) {
		const readCount = 50
		site.slowDownAllSources(3 * time.Second)
		site.runReads(t, readCount, 0)
		require.LessOrEqual(t, site.takeReplicaReadCount()+int(site.countDegradedReads()), readCount+2*initialBurst)
	})
}

func TestReadOfAPausedHolderSucceedsWithoutAnyBudget(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		site.first.latency, site.options.Peers.DisableHistory = time.Hour, true
		site.hedges.Burst, site.failovers.Burst = 0, 0
		require.Less(t, site.runReads(t, 30, 0), readTimeout*3/4)
	})
}

func TestFaultsDelayNoReadByTheWaitWithoutTokens(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeSite){
		"two paused replicas":       func(site *fakeSite) { site.second.latency = time.Hour },
		"paused holder and decoder": func(site *fakeSite) { site.isStriped, site.decoder.latency = true, time.Hour },
		"slow degraded paths": func(site *fakeSite) {
			site.isStriped, site.decoder.latency, site.remote.latency = true, 600*time.Millisecond, 600*time.Millisecond
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, run := range []func(*testing.T, bool, func(*testing.T, *fakeSite)){runOnSite, runOnNewSite} {
				for _, interval := range []time.Duration{0, time.Millisecond} {
					run(t, false, func(t *testing.T, site *fakeSite) {
						site.first.latency = time.Hour
						injectFault(site)
						require.Less(t, site.runReads(t, 600, interval), 5*stallTimeout)
					})
				}
			}
		})
	}
}

func TestTombstoneReturnsTheTokensOfAFailover(t *testing.T) {
	runOnNewSite(t, true, func(t *testing.T, site *fakeSite) {
		site.first.latency, site.decoder.err, site.hedges.Burst = time.Hour, errcode.ErrDeleted, 0
		require.ErrorIs(t, site.ReadNeedle(t.Context(), Query{}, &Result{}), errcode.ErrDeleted)
		require.True(t, site.failovers.TakeTokens(initialBurst+1))
	})
}

func TestNodeIsBypassedUntilItAnswersOrTheEntryExpires(t *testing.T) {
	runOnSite(t, true, func(t *testing.T, site *fakeSite) {
		holder := site.first.record.Node.Endpoint
		site.options.Peers.DisableHistory, site.hedges.Burst = true, 0
		for _, endBypass := range []func(){func() { site.runReads(t, 1, 0) }, func() { time.Sleep(bypassTTL) }} {
			site.first.latency = time.Hour
			site.runReads(t, 1, 0)
			require.True(t, site.isBypassed(holder))
			site.first.latency = seekTime
			endBypass()
			require.False(t, site.isBypassed(holder))
		}
	})
}

func TestHedgeEndsWithItsRead(t *testing.T) {
	runOnSite(t, true, func(t *testing.T, site *fakeSite) {
		site.first.latency, site.decoder.predicted, site.decoder.latency = 40*time.Millisecond, 0, time.Hour
		site.runReads(t, 1, 0)
		require.EqualValues(t, 1, site.decoder.readCount.Load())
		require.Zero(t, site.decoder.runningCount.Load())
		require.Equal(t, peerstats.Responsive, site.options.Peers.GetStatus(site.decoder.record.Node.Endpoint))
	})
}

func TestCallThatLostToAHedgeEndsOnceItHasStalled(t *testing.T) {
	runOnSite(t, true, func(t *testing.T, site *fakeSite) {
		site.first.latency = time.Hour
		site.runReads(t, 1, 0)
		time.Sleep(3 * stallTimeout)
		require.Zero(t, site.first.runningCount.Load())
		require.Equal(t, peerstats.Failed, site.options.Peers.GetStatus(site.first.record.Node.Endpoint))
	})
}

func TestHedgeAcrossTheLinkEndsAtTheDeadlineOfItsRequest(t *testing.T) {
	runOnSite(t, true, func(t *testing.T, site *fakeSite) {
		site.slowDownAllSources(time.Hour)
		site.decoder.record.Health = cluster.Down
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, site.ReadNeedle(ctx, Query{}, &Result{}), context.DeadlineExceeded)
		synctest.Wait()
		require.EqualValues(t, 1, site.remote.readCount.Load())
		require.Zero(t, site.remote.runningCount.Load())
		require.Equal(t, peerstats.Responsive, site.options.Peers.GetStatus(site.remote.record.Node.Endpoint))
	})
}
