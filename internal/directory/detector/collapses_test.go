package detector

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// The cases in which an earlier design failed; see journal/decisions/directory/detector.md.

// newReadingSite makes every node read from all others, and avoid a peer for 2 s after a slow call, as gateways do.
func newReadingSite(seed uint64, nodeCount int, callsPerSecond float64) *simulatedSite {
	s := newSimulatedSite(seed, nodeCount, 1)
	s.avoidanceTime, s.callsPerSecond = 2*time.Second, callsPerSecond
	for index, node := range s.nodes[:nodeCount] {
		for offset := len(node.partners); offset < nodeCount; offset++ {
			node.partners = append(node.partners, (index+offset)%nodeCount)
		}
	}
	s.runFor(5 * time.Second)
	return s
}

func TestSlowNetworkIsFoundAlthoughPeersAvoidIt(t *testing.T) {
	// In a site of 1,500 nodes, a gateway calls a given store once in six seconds.
	for nodeCount, callsPerSecond := range map[int]float64{8: 10, 100: 1.0 / 6} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			var slowest time.Duration
			for seed := range uint64(400 / nodeCount) {
				s := newReadingSite(seed, nodeCount, callsPerSecond)
				s.nodes[0].networkDelay = injectedDelay
				slowest = max(slowest, s.runUntil(time.Minute, func() bool { return s.getHealthStatus(0).Health == cluster.Suspect }))
			}
			t.Logf("slowest detection: %s", slowest)
			require.LessOrEqual(t, slowest, 5*time.Second)
		})
	}
}

func TestTwoPausesInARowEvictNothing(t *testing.T) {
	for name, callsPerSecond := range map[string]float64{"peers see only slow answers": 10, "an idle disk has no other syncs": 0} {
		for seed := range uint64(50) {
			s := newReadingSite(seed, 8, callsPerSecond)
			for range 2 {
				s.nodes[0].nextPause = 950 * time.Millisecond
				s.runFor(1500*time.Millisecond + s.drawDuration(time.Second))
			}
			s.runFor(10 * time.Second)
			require.Empty(t, s.changes, "%s, seed %d", name, seed)
		}
	}
}

func TestUnevenOverloadOfDisksEvictsNothing(t *testing.T) {
	for seed := range uint64(100) {
		s := newSimulatedSite(seed, 16, 2)
		s.callsPerSecond = 0.5
		for _, s.overload = range []time.Duration{time.Second, 0, 300 * time.Millisecond, 0} {
			s.runFor(30 * time.Second)
		}
		require.Empty(t, s.changes, "seed %d", seed)
	}
}

func TestSeveralHungDisksDoNotPassForOverload(t *testing.T) {
	s := newSimulatedSite(1, 8, 2)
	for _, node := range s.nodes[:3] {
		node.disks[1].delay, node.isBusy = time.Hour, true
	}
	s.runFor(25 * time.Second)
	for _, node := range s.nodes[:3] {
		require.Equal(t, cluster.Down, s.getDiskHealthStatus(node.disks[1]).Health)
	}
	require.Empty(t, s.listChangedNodes())
}

// BenchmarkFalseSuspicions reports in how many of b.N noisy half-hours, on seeds that no test uses, a health status changed.
func BenchmarkFalseSuspicions(b *testing.B) {
	counts := map[string]float64{"node-runs": 0, "disk-runs": 0}
	for seed := uint64(1000); b.Loop(); seed++ {
		if changes := runNoisyHalfHour(seed); len(changes) > 0 && changes[0].Disk == 0 {
			counts["node-runs"]++
		} else if len(changes) > 0 {
			counts["disk-runs"]++
		}
	}
	for unit, count := range counts {
		b.ReportMetric(count, unit)
	}
}

func TestSlowDisksAreFoundOneAfterAnother(t *testing.T) {
	s := newSimulatedSite(1, 8, 2)
	for _, node := range s.nodes[:5] {
		node.disks[1].delay = injectedDelay
		s.runFor(10 * time.Second)
		require.Equal(t, cluster.Suspect, s.getDiskHealthStatus(node.disks[1]).Health, "known slow disks must not raise the baseline")
	}
}

func TestLastReportsOfSilentNodesDoNotHideASlowDisk(t *testing.T) {
	s := newSimulatedSite(1, 16, 2)
	s.overload = time.Second
	s.runFor(20 * time.Second)
	s.overload, s.nodes[0].isDead, s.nodes[1].isDead, s.nodes[2].isDead = 0, true, true, true
	s.nodes[8].disks[1].delay = injectedDelay
	s.runFor(time.Minute)
	require.Equal(t, cluster.Suspect, s.getDiskHealthStatus(s.nodes[8].disks[1]).Health)
}

func TestStoreThatWinsHalfOfItsHedgesStays(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	s.callsPerSecond = 0
	for round := range 60 {
		reports := []protocol.PeerReport{{Node: "node-0", CallCount: 10, SlowCount: 6}, {Node: "node-1", CallCount: 10}}
		s.detector.ObservePeerReports(cluster.SiteB, fmt.Sprint("reporter-", round%2), reports, s.getTime())
		s.runFor(500 * time.Millisecond)
	}
	require.Empty(t, s.changes)
}

func TestLongSlownessEndsWithItsFirstNormalCalls(t *testing.T) {
	var evidence peerEvidence
	evidence.addScore(scoreReport(protocol.PeerReport{CallCount: 100_000, SlowCount: 100_000}), "first", time.Time{})
	evidence.addScore(scoreReport(protocol.PeerReport{CallCount: 10}), "second", time.Time{})
	require.Zero(t, evidence.score)
}

func TestRecoveredDiskLeavesNoReportsAgainstItsNode(t *testing.T) {
	s := newSimulatedSite(1, 8, 2)
	node := s.nodes[0]
	node.disks[1].Failed, node.networkDelay = true, injectedDelay
	s.runFor(time.Minute)
	node.disks[1].Failed, node.heartbeatAt, s.callsPerSecond = false, s.elapsed, 0
	s.runFor(time.Minute)
	require.Empty(t, s.listChangedNodes())
}

func TestCrashThatPeersReportFirstCountsAsARestart(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	node := s.nodes[0]
	node.networkDelay = injectedDelay
	s.runUntilHealth(0, cluster.Suspect)
	node.networkDelay, node.Process = 0, node.Process+1
	require.LessOrEqual(t, s.runUntilHealth(0, cluster.Healthy), 4*time.Second)
}
