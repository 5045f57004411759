package directory_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestLossIsNotAcceptedWhileTheOtherSiteIsSilent(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, _ := startCluster(t, newTestConfig(), 1, 3)
		volume := siteA.nodes[0].openVolume()
		siteA.restartWithoutLastHolder(volume)
		siteA.awaitVolume(volume.ID, "empty")
		siteA.isCut.Store(true)
		operation := siteA.runOperation(protocol.OperationAcceptLoss)
		require.Equal(t, 1, operation.FailedCount)
		require.Contains(t, operation.Problems[0], "site b does not answer")
		require.False(t, siteA.getVolume(volume.ID).IsLengthConfirmed())
	})
}

// sealAfterRollback returns a volume of 9 needles whose four write replicas restart with 5.
func sealAfterRollback(t *testing.T, reportedCount cluster.Sequence) (*testSite, cluster.VolumeID) {
	siteA, _ := startCluster(t, newTestConfig(), 1, 2)
	siteA.awaitNewestVersion()
	volume := siteA.nodes[0].openVolume(9, 9, 9, 9)
	mustCall(siteA, protocol.ReportDurableCounts, []metadata.DurableCount{{Volume: volume.ID, Salt: volume.Salt, NeedleCount: reportedCount}})
	for index, holder := range siteA.listHolders(volume) {
		holder.editLocked(func() {
			holder.editFile(volume.WriteReplicas[index/2][index%2].Shard, func(file *metadata.ShardReport) { file.End = 5 })
		})
	}
	siteA.restartWithoutLastHolder(volume).startProcess()
	siteA.awaitConfirmedLength(volume.ID)
	return siteA, volume.ID
}

func TestLengthCoversTheReportedNeedlesThatAllWriteReplicasLost(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, volume := sealAfterRollback(t, 9)
		require.EqualValues(t, 9, site.getVolume(volume).FinalLength)
	})
}

func (s *testSite) awaitUnverifiedTails(expected ...cluster.VolumeID) {
	s.t.Helper()
	waittest.WaitUntil(s.t, "the audit finds only the expected unverified tails", func() bool {
		response := mustCall(s, protocol.AuditVolumes, protocol.PageRequest{})
		return len(response.Volumes) == 0 && slices.Equal(expected, response.UnverifiedTails)
	})
}

func TestAuditReportsATailThatAllWriteReplicasMayHaveLost(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, volume := sealAfterRollback(t, 5)
		for _, audited := range site.sites {
			audited.awaitUnverifiedTails(volume)
		}
		require.Zero(t, site.runOperation(protocol.OperationAcceptLoss).FailedCount)
		for _, audited := range site.sites {
			audited.awaitUnverifiedTails()
		}
	})
}

func TestConfirmationOfATailGivesUpNothing(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, volume := sealAfterRollback(t, 5)
		site.awaitUnverifiedTails(volume)
		require.Zero(t, site.runOperation(protocol.OperationConfirmTails).FailedCount)
		for _, audited := range site.sites {
			audited.awaitUnverifiedTails()
			require.Zero(t, audited.getVolume(volume).AcceptedLoss)
		}
	})
}

func TestConfirmationOfTailsKeepsTheAlarmForASilentWriteReplica(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		volume := site.nodes[0].openVolume(9, 9, 9, 9)
		site.restartWithoutLastHolder(volume)
		waittest.WaitUntil(t, "the tail is unverified", func() bool { return site.getVolume(volume.ID).HasUnverifiedTail() })
		require.Zero(t, site.runOperation(protocol.OperationConfirmTails).FailedCount)
		require.False(t, site.getVolume(volume.ID).HasUnverifiedTail())
		require.False(t, site.getVolume(volume.ID).IsLengthConfirmed())
		require.NotEmpty(t, site.listUnderReplicated())
	})
}

func TestOneRunningHolderVerifiesATail(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		volume := site.nodes[0].openVolume(9, 9, 9, 9)
		restarted := site.listHolders(volume)[:3]
		for _, holder := range restarted {
			holder.stop()
		}
		for _, holder := range restarted {
			holder.startProcess()
		}
		site.awaitConfirmedLength(volume.ID)
		require.False(t, site.getVolume(volume.ID).IsExact)
		site.awaitUnverifiedTails()
	})
}
