package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

// restartRepeatedly replaces the process of node 0 until isDone, and returns how long that took, or limit.
func (s *simulatedSite) restartRepeatedly(uptime, downtime, limit time.Duration, isDone func() bool) time.Duration {
	node, start := s.nodes[0], s.elapsed
	for s.elapsed-start < limit && !isDone() {
		node.isDead = true
		if s.runUntil(downtime, isDone); !isDone() {
			node.isDead, node.Process, node.heartbeatAt = false, node.Process+1, s.elapsed
			s.runUntil(uptime, isDone)
		}
	}
	return s.elapsed - start
}

func TestStoreInACrashLoopIsRepaired(t *testing.T) {
	for _, downtime := range []time.Duration{2 * time.Second, 5 * time.Second} { // below and above silenceTimeout
		s := newSimulatedSite(1, 8, 1)
		s.callsPerSecond = 0
		isDue := func() bool { return s.getHealthStatus(0).RepairDue }
		require.InDelta(t, 620, s.restartRepeatedly(500*time.Millisecond, downtime, time.Hour, isDue).Seconds(), 30, "downtime %s", downtime)
		require.GreaterOrEqual(t, s.restartRepeatedly(500*time.Millisecond, downtime, time.Minute, func() bool { return !isDue() }), time.Minute)

		s.runFor(minProcessUptime + time.Second)
		require.False(t, isDue(), "the last process keeps running")
		require.Less(t, s.runUntilHealth(0, cluster.Healthy), 11*time.Minute)
	}
}

func TestFewRestartsInARowAreNoCrashLoop(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	s.callsPerSecond = 0
	for range 5 {
		s.restartRepeatedly(time.Second, time.Second, 10*time.Second, func() bool { return false })
		s.runFor(2 * minProcessUptime)
	}
	require.Empty(t, s.changes)
}

func TestLostTimeAddsUpUntilReadmission(t *testing.T) {
	s := newSimulatedSite(1, 8, 2)
	disk := s.nodes[0].disks[0]
	failDisk := func(duration time.Duration) bool {
		disk.Failed = true
		s.runFor(duration)
		disk.Failed = false
		return s.getDiskHealthStatus(disk).RepairDue
	}
	awaitHealth := func(health cluster.Health) {
		require.Less(t, s.runUntil(time.Hour, func() bool { return s.getDiskHealthStatus(disk).Health == health }), time.Hour)
	}
	require.False(t, failDisk(6*time.Minute))
	awaitHealth(cluster.Probation)
	require.True(t, failDisk(6*time.Minute))
	awaitHealth(cluster.Healthy)
	require.False(t, failDisk(6*time.Minute))
}

func TestCrashLoopAboveMinProcessUptimeIsReported(t *testing.T) {
	for _, uptime := range []time.Duration{6500 * time.Millisecond, 50 * time.Second} {
		s := newSimulatedSite(1, 8, 1)
		s.callsPerSecond = 0
		isSuspect := func() bool { return s.getHealthStatus(0).Health == cluster.Suspect }
		require.InDelta(t, minUnstableDuration.Seconds(), s.restartRepeatedly(uptime, 2*time.Second, time.Hour, isSuspect).Seconds(), 5, "uptime %s", uptime)
		require.Contains(t, s.getHealthStatus(0).Evidence, "restarts repeatedly")
		require.GreaterOrEqual(t, s.restartRepeatedly(uptime, 2*time.Second, minUnstableDuration, func() bool { return !isSuspect() }), minUnstableDuration)
		require.Less(t, s.runUntilHealth(0, cluster.Healthy), minStableUptime+5*time.Second, "the last process keeps running")
	}
}

func TestRestartAfterALongOutageIsNoCrashLoop(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	s.callsPerSecond = 0
	s.restartRepeatedly(5*time.Second, 2*minUnstableDuration, time.Second, func() bool { return false })
	require.Equal(t, cluster.Healthy, s.getHealthStatus(0).Health)
}
