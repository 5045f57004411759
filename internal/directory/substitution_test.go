package directory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// settlingTime covers many exchanges of deployment records.
const settlingTime = 10 * time.Second

func (c *testCluster) startStandby(site cluster.Site) *testSite {
	standby := c.newSite(site, 1, 1)
	standby.bootstrapDirectory()
	standby.addNode()
	standby.addNode()
	time.Sleep(settlingTime)
	return standby
}

// trySubstitution always forces, because the members of a testCluster have no name table.
func (s *testSite) trySubstitution(standby *testSite, isCheck bool) (protocol.StandbyReport, error) {
	return callSite(s, protocol.SubstituteSite, protocol.SubstituteSiteRequest{Members: standby.addresses, IsCheck: isCheck, IsForced: true})
}

func (s *testSite) substitutePeer(standby *testSite) {
	_, err := s.trySubstitution(standby, false)
	require.NoError(s.t, err)
	s.sites[standby.site] = standby
	standby.awaitImport()
}

func (s *testSite) awaitImport() {
	s.awaitStatus("the directory has imported", func(status protocol.SiteStatus) bool { return status.Directory.Imported && status.Link.Up })
}

func TestStandbyOfAUsedGenerationStaysPassiveAndIsRefused(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		a, _ := startCluster(t, newTestConfig(), 1, 2)
		substitute, preparedEarlier := a.startStandby(cluster.SiteB), a.startStandby(cluster.SiteB)
		a.substitutePeer(substitute)
		for _, standby := range []*testSite{preparedEarlier, a.startStandby(cluster.SiteB)} {
			require.False(t, standby.getStatus().Directory.Imported)
			for _, isCheck := range []bool{true, false} {
				_, err := a.trySubstitution(standby, isCheck)
				require.ErrorContains(t, err, "init standby --generation 2")
			}
		}
		require.True(t, substitute.getStatus().Link.Up)
		_, err := a.trySubstitution(substitute, false)
		require.NoError(t, err, "a repetition succeeds")
	})
}

func TestSubstituteCanRebuildItsDirectory(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		a, _ := startCluster(t, newTestConfig(), 1, 2)
		substitute := a.startStandby(cluster.SiteB)
		a.substitutePeer(substitute)
		substitute.stopDirectory()
		substitute.bootstrapDirectory()
		heartbeat := substitute.nodes[0].newHeartbeat()
		heartbeat.PeerGeneration = new(cluster.SiteGeneration(0))
		mustCall(substitute, protocol.Heartbeat, heartbeat)
		substitute.awaitImport()
		_, err := a.trySubstitution(substitute, false)
		require.NoError(t, err, "a repetition succeeds")
	})
}

func TestSubstitutionNeedsForceWhileTheSurvivorLacksAVolume(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		a, _ := startCluster(t, newTestConfig(), 1, 2)
		volume := a.nodes[0].writeVolume().ID
		substitute, standby := a.startStandby(cluster.SiteB), a.startStandby(cluster.SiteA)
		request := protocol.SubstituteSiteRequest{Members: substitute.addresses}
		_, err := callSite(a, protocol.SubstituteSite, request)
		require.NotContains(t, err.Error(), "yet to copy")
		for _, n := range a.nodes {
			n.stop() // the resync has no source
		}
		a.substitutePeer(substitute)
		substitute.stopDirectory()
		a.stopDirectory()
		substitute.startMember(substitute.members[0])
		mustCall(substitute, protocol.ConfirmDisks, protocol.Empty{})
		request.Members = standby.addresses
		_, err = callSite(substitute, protocol.SubstituteSite, request)
		require.ErrorContains(t, err, "--force")
		require.ErrorContains(t, err, "site b has yet to copy volumes from site a, such as "+volume.String())
		report, err := substitute.trySubstitution(standby, true)
		require.NoError(t, err)
		require.Contains(t, report.Warnings[len(report.Warnings)-1], "yet to copy")
	})
}

func TestStandbyWithALowerVersionLimitIsRefused(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		a, _ := startCluster(t, newTestConfig(), 1, 2)
		a.config.MaxClusterVersion = 5
		_, err := a.trySubstitution(a.startStandby(cluster.SiteB), true)
		require.ErrorContains(t, err, "directory.max_cluster_version is 5")
	})
}

func TestStandbyWithoutStoresIsRefusedDespiteForce(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		a, _ := startCluster(t, newTestConfig(), 1, 2)
		standby := a.newSite(cluster.SiteB, 1, 1)
		standby.bootstrapDirectory()
		time.Sleep(settlingTime)
		_, err := a.trySubstitution(standby, false)
		require.ErrorContains(t, err, "0 machines have a usable store")
	})
}

func TestReplacedDirectoryRetiresItsNodes(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		a, b := startCluster(t, newTestConfig(), 1, 2)
		a.substitutePeer(a.startStandby(cluster.SiteB))
		time.Sleep(settlingTime)
		_, err := callSite(b, protocol.Heartbeat, b.nodes[0].newHeartbeat())
		require.Equal(t, errcode.Retired, errcode.GetCode(err), err)
	})
}

func TestSubstituteDoesNotGiveUpAnOpenVolumeOfTheSurvivor(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		a, b := startCluster(t, newTestConfig(), 1, 2)
		substitute := a.startStandby(cluster.SiteB)
		volume := a.nodes[0].openVolume(9, 9, 9, 9).ID
		for _, n := range slices.Concat(a.nodes, b.nodes) {
			n.stop()
		}
		b.stopDirectory()
		a.substitutePeer(substitute)
		time.Sleep(settlingTime)
		operation := substitute.runOperation(protocol.OperationAcceptLoss)
		require.Equal(t, 1, operation.FailedCount)
		require.Contains(t, operation.Problems[0], "site a has a copy")
		require.False(t, a.getVolume(volume).Sealed)
	})
}

func TestOnlyOneSiteIsSubstitutedDuringACut(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		a, b := startCluster(t, newTestConfig(), 1, 2)
		a.isCut.Store(true) // a standby and its survivor still reach each other's own addresses
		standbyA, standbyB := a.startStandby(cluster.SiteA), a.startStandby(cluster.SiteB)
		_, err := a.trySubstitution(standbyB, false)
		require.NoError(t, err)
		time.Sleep(settlingTime)
		_, err = b.trySubstitution(standbyA, false)
		knownbug.ExpectFailure(t, "each-site-substitutes-the-other", func(t require.TestingT) { require.Error(t, err) })
	})
}

func TestRebuiltSubstituteFetchesTheDeploymentRecords(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		a, _ := startCluster(t, newTestConfig(), 1, 2)
		volume := a.nodes[0].writeVolume().ID
		substitute := a.startStandby(cluster.SiteB)
		a.substitutePeer(substitute)
		mustCall(a, protocol.ConfirmUnreachable, cluster.SiteB)
		time.Sleep(time.Minute) // the records of both sites become final and equal
		substitute.stopDirectory()
		substitute.bootstrapDirectory()
		heartbeat := substitute.nodes[0].newHeartbeat()
		heartbeat.PeerGeneration = new(cluster.SiteGeneration(0))
		mustCall(substitute, protocol.Heartbeat, heartbeat)
		substitute.awaitImport()
		time.Sleep(settlingTime)
		for _, warning := range substitute.getStatus().Warnings {
			require.NotContains(t, warning.Text, "standby")
		}
		substitute.deleteRange(volume, 1, 2)
	})
}
