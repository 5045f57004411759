package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestLossIsNotAcceptedWhileTheOtherSiteIsSilent(t *testing.T) {
	t.Parallel()
	siteA, _ := startCluster(t, newTestConfig(), 1, 3)
	volume := siteA.nodes[0].openVolume()
	siteA.restartWithoutLastHolder(volume)
	siteA.awaitVolume(volume.ID, "empty")
	siteA.isCut.Store(true)
	operation := siteA.runOperation(protocol.OperationAcceptLoss)
	require.Equal(t, 1, operation.FailedCount)
	require.Contains(t, operation.Problems[0], "site b does not answer")
	require.False(t, siteA.getVolume(volume.ID).IsLengthConfirmed())
}

// sealAfterRollback returns the length of a volume of 9 needles whose four write replicas restart with 5.
func sealAfterRollback(t *testing.T, reportedCount cluster.Sequence) cluster.Sequence {
	siteA, _ := startCluster(t, newTestConfig(), 1, 2)
	volume := siteA.nodes[0].openVolume(9, 9, 9, 9)
	mustCall(siteA, protocol.ReportDurableCounts, []metadata.DurableCount{{Volume: volume.ID, Salt: volume.Salt, NeedleCount: reportedCount}})
	for index, holder := range siteA.listHolders(volume) {
		holder.editLocked(func() {
			holder.editFile(volume.WriteReplicas[index/2][index%2].Shard, func(file *metadata.ShardReport) { file.End = 5 })
		})
	}
	siteA.restartWithoutLastHolder(volume).startProcess()
	siteA.awaitConfirmedLength(volume.ID)
	return siteA.getVolume(volume.ID).FinalLength
}

func TestLengthCoversTheReportedNeedlesThatAllWriteReplicasLost(t *testing.T) {
	t.Parallel()
	require.EqualValues(t, 9, sealAfterRollback(t, 9))
}

func TestAuditFailsAfterAllWriteReplicasLoseTheLastSeconds(t *testing.T) {
	t.Parallel()
	length := sealAfterRollback(t, 5)
	knownbug.ExpectFailure(t, "audit-passes-after-given-up-replica", func(t require.TestingT) {
		require.EqualValues(t, 9, length, "the audit checks only the needles below the length")
	})
}
