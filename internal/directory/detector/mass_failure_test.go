package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestTwoDeadNodesOfASmallSiteAreNoMassFailure(t *testing.T) {
	s := newSimulatedSite(1, 4, 1)
	s.nodes[0].isDead, s.nodes[1].isDead = true, true
	require.Less(t, s.runUntilHealth(0, cluster.Down), 15*time.Second)
}

func TestSlownessEvictsNobodyDuringAMassFailure(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	s.nodes[0].isDead, s.nodes[1].isDead, s.nodes[2].isDead = true, true, true
	s.runFor(10 * time.Second)
	s.nodes[5].disks[0].delay = injectedDelay
	s.runFor(time.Minute)
	require.NotContains(t, s.listChangedNodes(), "node-5")
}

func TestRepeatedMassFailuresEarnNoPenalty(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	for range 3 {
		for _, isDead := range []bool{true, false} {
			for _, node := range s.nodes[:4] {
				node.isDead = isDead
			}
			s.runFor(6 * time.Second)
		}
		require.Equal(t, cluster.Healthy, s.getHealthStatus(0).Health)
	}
}

func TestNodesThatWereDownBeforeTheElectionAreNoMassFailure(t *testing.T) {
	s := newSimulatedSite(1, 8, 1)
	s.detector = New(DefaultConfig(), cluster.SiteA, s.getTime())
	s.inFlight = nil
	for _, node := range s.nodes[:3] {
		node.isDead = true
		s.detector.RestoreNode(node.Name, cluster.Down, s.getTime())
	}
	s.runFor(20 * time.Second)
	s.nodes[3].isDead = true
	s.runFor(20 * time.Second)
	require.False(t, s.detector.IsMassFailure())
	require.Equal(t, cluster.Down, s.getHealthStatus(3).Health)
}

func TestStoppedGatewaysPauseNoRepair(t *testing.T) {
	s := newSimulatedSite(1, 9, 1)
	for _, gateway := range s.nodes[1:4] {
		gateway.isDead = true
		s.runFor(time.Second) // its last heartbeat arrives
		s.detector.RemoveDisk(gateway.disks[0].Disk)
	}
	s.nodes[0].isDead = true
	require.Less(t, s.runUntil(time.Hour, func() bool { return s.getHealthStatus(0).RepairDue }), 11*time.Minute)
}
