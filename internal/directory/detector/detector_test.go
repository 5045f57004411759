package detector

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// All durations in these tests are simulated.
const (
	detectionTarget = 4 * time.Second
	injectedDelay   = 200 * time.Millisecond
)

// nodeFaults turn a fault of node 0 on or off.
var nodeFaults = map[string]struct {
	set      func(s *simulatedSite, isOn bool)
	evidence string
}{
	"paused": {func(s *simulatedSite, isOn bool) { s.nodes[0].isDead = isOn }, "no heartbeat|slow or failed calls"},
	"paused while idle": {func(s *simulatedSite, isOn bool) {
		s.nodes[0].isDead, s.callsPerSecond = isOn, 0
	}, "no heartbeat for"},
	"slow disks": {func(s *simulatedSite, isOn bool) {
		for _, disk := range s.nodes[0].disks {
			disk.delay = getDelay(isOn)
		}
	}, "syncs in|slow or failed calls"},
	"slow network": {func(s *simulatedSite, isOn bool) { s.nodes[0].networkDelay = getDelay(isOn) }, "slow or failed calls"},
}

func getDelay(isOn bool) time.Duration {
	if isOn {
		return injectedDelay
	}
	return 0
}

func TestFaultyStoreIsSuspectWithinTarget(t *testing.T) {
	for name, injected := range nodeFaults {
		t.Run(name, func(t *testing.T) {
			var slowest time.Duration
			for seed := range uint64(200) {
				s := newSimulatedSite(seed, 8, 1)
				injected.set(s, true)
				slowest = max(slowest, s.runUntilHealth(0, cluster.Suspect))
				require.LessOrEqual(t, slowest, detectionTarget, "seed %d", seed)
				require.Regexp(t, injected.evidence, s.getHealthStatus(0).Evidence)
				s.runFor(10 * time.Second)
				require.Equal(t, []string{"node-0"}, s.listChangedNodes(), "seed %d", seed)
			}
			t.Logf("slowest detection: %s", slowest)
		})
	}
}

func TestSingleSlowDiskIsSuspectAndItsNodeIsNot(t *testing.T) {
	var slowest time.Duration
	for seed := range uint64(100) {
		s := newSimulatedSite(seed, 8, 12)
		disk := s.nodes[0].disks[0] // all calls to the node go to this one, so peers report the node too
		disk.delay = injectedDelay
		slowest = max(slowest, s.runUntil(time.Minute, func() bool { return s.getDiskHealthStatus(disk).Health == cluster.Suspect }))
		require.LessOrEqual(t, slowest, detectionTarget, "seed %d", seed)
		s.runFor(30 * time.Second)
		require.Equal(t, cluster.Suspect, s.getDiskHealthStatus(disk).Health, "a slow disk is readable and needs no repair")
		require.Equal(t, cluster.Healthy, s.getHealthStatus(0).Health, "seed %d", seed)
		require.Contains(t, s.getDiskHealthStatus(disk).Evidence, "disk /disk0 syncs in")
	}
	t.Logf("slowest detection: %s", slowest)
}

func runNoisyHalfHour(seed uint64) []Change {
	s := newSimulatedSite(seed, 16, 2)
	s.maxJitter, s.lossRate, s.pausesPerSecond = 200*time.Millisecond, 0.01, 1.0/60
	for range 30 {
		s.callsPerSecond = []float64{1, 3, 10, 20}[s.random.IntN(4)]
		s.runFor(30 * time.Second)
		s.overload, s.slowCallRate = s.drawDuration(time.Second), 0.5*s.random.Float64()
		s.runFor(30 * time.Second)
		s.overload, s.slowCallRate = 0, 0.02
	}
	return s.changes
}

func TestNoEvictionInThirtyNoisyMinutes(t *testing.T) {
	for seed := range uint64(30) {
		require.Empty(t, runNoisyHalfHour(seed), "seed %d", seed)
	}
}

func TestFlappingStoreIsReadmittedAtMostTwice(t *testing.T) {
	for name, injected := range nodeFaults {
		t.Run(name, func(t *testing.T) {
			most := 0
			for seed := range uint64(20) {
				s := newSimulatedSite(seed, 8, 1)
				for period := range 60 {
					injected.set(s, period%2 == 0)
					s.runFor(10 * time.Second)
				}
				count := 0
				for _, change := range s.changes {
					require.False(t, change.RepairDue)
					if change.Disk == 0 && change.Health == cluster.Healthy {
						count++
					}
				}
				most = max(most, count)
				require.LessOrEqual(t, count, 2, "seed %d", seed)
				require.LessOrEqual(t, s.runUntilHealth(0, cluster.Healthy), 11*time.Minute, "seed %d", seed)
			}
			t.Logf("most readmissions: %d", most)
		})
	}
}

func TestCleanRestartIsReadmittedQuickly(t *testing.T) {
	var slowest time.Duration
	for seed := range uint64(20) {
		s := newSimulatedSite(seed, 8, 1)
		for range 2 { // the first restart's penalty decays before the second
			s.nodes[0].isDead = true
			s.runFor(s.drawDuration(20 * time.Second))
			s.nodes[0].isDead, s.nodes[0].Process = false, s.nodes[0].Process+1
			s.runFor(time.Second)
			slowest = max(slowest, time.Second+s.runUntilHealth(0, cluster.Healthy))
			require.LessOrEqual(t, slowest, 4*time.Second, "seed %d", seed)
			s.runFor(penaltyDecayTime + time.Second)
		}
	}
	t.Logf("slowest readmission: %s", slowest)
}

func TestNetworkFaultsEvictNoNode(t *testing.T) {
	reportAllAsSlow := func(node *simulatedNode) {
		for _, partner := range node.partners {
			node.slowPaths[partner] = true
		}
	}
	for name, inject := range map[string]func(*simulatedSite){
		"cut link":     func(s *simulatedSite) { s.linkSlowRate = 1 },
		"lossy link":   func(s *simulatedSite) { s.linkSlowRate = 0.6 },
		"one bad path": func(s *simulatedSite) { s.nodes[0].slowPaths[1] = true },
		"two peers report every node": func(s *simulatedSite) {
			reportAllAsSlow(s.nodes[0])
			reportAllAsSlow(s.nodes[1])
		},
		"two reporters on one machine": func(s *simulatedSite) {
			s.nodes[0].slowPaths[2], s.nodes[1].slowPaths[2], s.nodes[1].Machine = true, true, s.nodes[0].Machine
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				s := newSimulatedSite(seed, 32, 1)
				inject(s)
				s.runFor(5 * time.Minute)
				require.Empty(t, s.changes, "seed %d", seed)
			}
		})
	}
}

func TestSlownessEvictsNobodyWhileSeveralNodesAreOverloaded(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	s.nodes[0].isOverloaded, s.nodes[1].isOverloaded, s.nodes[0].networkDelay = true, true, injectedDelay
	s.runFor(30 * time.Second)
	require.Empty(t, s.changes)
	s.nodes[1].isOverloaded = false
	require.LessOrEqual(t, s.runUntilHealth(0, cluster.Suspect), overloadWindow+detectionTarget)
}

func TestSlownessEvictsNobodyWhileSeveralNodesAreBusy(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	s.nodes[0].isBusy, s.nodes[1].isBusy, s.nodes[0].networkDelay = true, true, injectedDelay
	s.runFor(30 * time.Second)
	require.Empty(t, s.changes)
	s.nodes[2].isDead = true
	require.LessOrEqual(t, s.runUntilHealth(2, cluster.Suspect), detectionTarget)
}

// Peers that avoid a store after a pause see only its slow answers, as if its network were slow.
func TestOnlyALastingSeriesOfPausesEvicts(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	s.nodes[0].networkDelay = injectedDelay
	runPauses := func(count int) {
		for range count {
			s.nodes[0].wasPaused = true
			s.runFor(time.Second)
		}
	}
	runPauses(6)
	require.Empty(t, s.changes)
	runPauses(5)
	require.Equal(t, cluster.Suspect, s.getHealthStatus(0).Health)
}

func TestOverloadExcusesLateHeartbeats(t *testing.T) {
	for name, overloaded := range map[string][]int{"the node itself": {0}, "two others": {1, 2}} {
		s := newSimulatedSite(1, 8, 1)
		for _, index := range overloaded {
			s.nodes[index].isOverloaded = true
		}
		s.runFor(15 * time.Second)
		s.nodes[0].heartbeatAt += time.Minute
		s.runFor(2 * silenceTimeout)
		require.Empty(t, s.changes, name)
		require.LessOrEqual(t, s.runUntilHealth(0, cluster.Suspect), gracePeriod-silenceTimeout, name)
	}
}

func TestLateTimersOfABusyNodeExcuseItsLateHeartbeat(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	s.runFor(15 * time.Second)
	node := s.nodes[0]
	node.isBusy, node.wasPaused = true, true
	s.runUntil(time.Minute, func() bool { return !node.wasPaused })
	node.heartbeatAt += time.Minute
	s.runFor(2 * silenceTimeout)
	require.Empty(t, s.changes)
}

func TestOverloadReadmitsNoSilentNode(t *testing.T) {
	for _, isIdle := range []bool{false, true} {
		s := newSimulatedSite(1, 8, 1)
		if s.nodes[0].isDead = true; isIdle {
			s.callsPerSecond = 0
		}
		s.runUntilHealth(0, cluster.Suspect)
		s.nodes[1].isOverloaded, s.nodes[2].isOverloaded = true, true
		s.runFor(3 * time.Second)
		require.Equal(t, cluster.Suspect, s.getHealthStatus(0).Health)
	}
}

func TestRemoteReportersAloneEvict(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	s.nodes[8].slowPaths[1], s.nodes[9].slowPaths[1] = true, true
	require.LessOrEqual(t, s.runUntilHealth(1, cluster.Suspect), detectionTarget)
	require.Contains(t, s.getHealthStatus(1).Evidence, "node-9")
}

func TestRepairIsDueAfterGraceUntilNodeReturns(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	s.nodes[0].isDead, s.nodes[1].isDead = true, true
	require.InDelta(t, 13.5, s.runUntilHealth(0, cluster.Down).Seconds(), 1.5)
	require.InDelta(t, 600, s.runUntil(time.Hour, func() bool { return s.getHealthStatus(0).RepairDue }).Seconds(), 1)
	s.runFor(5 * time.Second)

	// Nodes that are already due do not add up to a mass failure.
	s.nodes[2].isDead = true
	require.Less(t, s.runUntilHealth(2, cluster.Down), 15*time.Second)

	s.nodes[0].isDead = false
	s.runUntilHealth(0, cluster.Probation)
	require.False(t, s.getHealthStatus(0).RepairDue)
}

func TestMassFailurePausesRepair(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	for index := range 4 {
		s.nodes[index].isDead = true
	}
	s.runFor(time.Hour)
	require.True(t, s.detector.IsMassFailure())
	for _, change := range s.changes {
		require.Equal(t, cluster.Suspect, change.Health)
		require.False(t, change.RepairDue)
	}
	for index := 1; index < 4; index++ {
		s.nodes[index].isDead = false
	}
	require.LessOrEqual(t, s.runUntilHealth(1, cluster.Healthy), 4*time.Second)
	require.Greater(t, s.runUntil(time.Hour, func() bool { return s.getHealthStatus(0).RepairDue }), 10*time.Minute)
	require.True(t, s.getHealthStatus(0).RepairDue)
}

func TestLostDisksGoDown(t *testing.T) {
	s := newSimulatedSite(1, 8, 4)
	disks := s.nodes[0].disks
	disks[1].Failed, disks[2].delay, s.nodes[0].disks = true, 2*time.Hour, disks[:3]
	s.runFor(11 * time.Minute)
	for position, evidence := range map[int]string{1: "I/O errors", 2: "operation pending", 3: "no longer reports"} {
		healthStatus := s.getDiskHealthStatus(disks[position])
		require.True(t, healthStatus.Health == cluster.Down && healthStatus.RepairDue, "%+v", healthStatus)
		require.Contains(t, healthStatus.Evidence, evidence)
	}
	require.Empty(t, s.listChangedNodes())

	s.nodes[1].disks = append(s.nodes[1].disks, disks[3])
	s.runFor(5 * time.Second)
	last := s.changes[len(s.changes)-1]
	require.Equal(t, Change{Node: "node-1", Disk: disks[3].Disk, HealthStatus: last.HealthStatus}, last)
	require.Equal(t, cluster.Healthy, last.Health)

	s.detector.RemoveDisk(disks[3].Disk)
	s.detector.RemoveNode("node-0")
	for _, disk := range disks {
		_, isKnown := s.detector.GetDiskHealthStatus(disk.Disk)
		require.False(t, isKnown)
	}
}

func TestResumedLeaderGrantsGrace(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	s.leaderPausedUntil = s.elapsed + time.Minute
	s.runFor(time.Minute - time.Second)
	s.inFlight, s.nodes[0].isDead = nil, true
	require.InDelta(t, (time.Second + gracePeriod).Seconds(), s.runUntilHealth(0, cluster.Suspect).Seconds(), 0.5)
	require.Len(t, s.changes, 1)
}

func TestNewLeaderStartsFromCommittedHealth(t *testing.T) {
	s := newSimulatedSite(1, 16, 1)
	s.detector = New(DefaultConfig(), cluster.SiteA, s.getTime())
	committed := []cluster.Health{cluster.Healthy, cluster.Down, cluster.Down, cluster.Probation}
	for index, health := range committed {
		s.detector.RestoreNode(s.nodes[index].Name, health, s.getTime())
		s.detector.RestoreDisk(s.nodes[index].Name, s.nodes[index].disks[0].Disk, cluster.Healthy, s.getTime())
	}
	s.nodes[0].isDead, s.nodes[1].isDead, s.callsPerSecond, s.inFlight = true, true, 0, nil
	requireHealth := func(expected ...cluster.Health) {
		for index, health := range expected {
			require.Equal(t, health, s.getHealthStatus(index).Health, "node %d", index)
		}
	}
	s.runFor(gracePeriod - time.Second)
	requireHealth(cluster.Healthy, cluster.Down, cluster.Healthy, cluster.Probation)
	s.runFor(gracePeriod)
	requireHealth(cluster.Suspect, cluster.Down, cluster.Healthy, cluster.Healthy)
	require.False(t, s.getHealthStatus(1).RepairDue)
}

// BenchmarkSiteSecond is one second of work for 1,500 nodes with 12 disks and 32 peer reports each.
func BenchmarkSiteSecond(b *testing.B) {
	const nodeCount = 1500
	now := time.Unix(1e9, 0)
	detector := New(DefaultConfig(), cluster.SiteA, now)
	heartbeats := make([]protocol.HeartbeatRequest, nodeCount)
	for index := range heartbeats {
		heartbeat := &heartbeats[index]
		heartbeat.Node.Name = fmt.Sprint("node-", index)
		for position := range 12 {
			id := 1 + index*12 + position
			heartbeat.Disks = append(heartbeat.Disks, protocol.DiskReport{Disk: cluster.DiskID(id), SyncLatency: time.Duration(id*7919%20000) * time.Microsecond})
		}
		for position := range 32 {
			heartbeat.Peers = append(heartbeat.Peers, protocol.PeerReport{
				Node: fmt.Sprint("node-", (index+position*37)%nodeCount), CallCount: 10, SlowCount: uint32(position / 30),
			})
		}
	}
	for b.Loop() {
		for quarter := range 4 {
			for _, heartbeat := range heartbeats[quarter*nodeCount/4:][:nodeCount/4] {
				detector.ObserveHeartbeat(heartbeat, now)
			}
			now = now.Add(EvaluationInterval)
			require.Empty(b, detector.Evaluate(now))
		}
	}
}
