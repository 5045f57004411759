package detector

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestReportedProblemsAreNamedDespiteLoadAndPauseNoRepair(t *testing.T) {
	s := newSimulatedSite(1, 8, 2)
	for _, node := range s.nodes[:4] {
		node.problem, node.isBusy = "certificate expired", true
	}
	s.nodes[4].disks[0].Problem = "no inodes"
	s.runFor(time.Minute)
	require.Equal(t, cluster.Suspect, s.getHealthStatus(0).Health)
	require.Equal(t, "no inodes", s.getDiskHealthStatus(s.nodes[4].disks[0]).Evidence)
	require.False(t, s.detector.IsMassFailure())

	s.nodes[0].isDead = true
	s.runUntilHealth(0, cluster.Down)
	require.Regexp(t, "no heartbeat.*certificate expired", s.getHealthStatus(0).Evidence)
}

func TestOnlyAMinorityThatCannotReachTheOtherSiteIsNamed(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	for _, isCutOff := range []bool{true, false} { // the nodes notice a cut and its end one by one
		for _, node := range s.nodes[:8] {
			node.isCutOff = isCutOff
			s.runFor(time.Second)
		}
		s.runFor(time.Minute)
	}
	require.Empty(t, s.changes)
	s.nodes[0].isCutOff = true
	require.Less(t, s.runUntilHealth(0, cluster.Suspect), 12*time.Second)
	require.Contains(t, s.getHealthStatus(0).Evidence, "other site")
}

func TestNodeThatKeepsFailingProbesGoesDown(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	runProbes := func(count int, err error) {
		for range count {
			s.detector.ObserveProbe("node-0", err, s.getTime())
			s.runFor(3 * time.Second)
		}
	}
	refused := errors.New("connection refused")
	runProbes(3, refused)
	runProbes(1, nil)
	require.Empty(t, s.changes)
	runProbes(7, refused)
	require.Equal(t, cluster.Down, s.getHealthStatus(0).Health)

	s.nodes[0].isDead = true
	s.runFor(time.Minute)
	s.nodes[0].isDead = false
	require.Less(t, s.runUntilHealth(0, cluster.Probation), 2*time.Second, "probes from before an absence do not count")
}

func TestNodeWithOnlyFaultyDisksIsSuspectButNotRepaired(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	s.callsPerSecond, s.nodes[0].disks[0].Failed = 0, true
	s.runFor(time.Minute)
	require.Equal(t, cluster.Suspect, s.getHealthStatus(0).Health)
}

func TestStalledDiskIsSuspectWithinTarget(t *testing.T) {
	s := newSimulatedSite(1, 8, 2)
	disk := s.nodes[0].disks[1]
	disk.delay = time.Hour
	s.runFor(detectionTarget)
	require.Equal(t, cluster.Suspect, s.getDiskHealthStatus(disk).Health)
}
