package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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

func TestAuditFailsAfterAllWriteReplicasLoseTheLastSeconds(t *testing.T) {
	t.Parallel()
	siteA, _ := startCluster(t, newTestConfig(), 1, 2)
	volume := siteA.nodes[0].openVolume(9, 9, 9, 9)
	holders := siteA.listHolders(volume)
	for index, holder := range holders {
		holder.editLocked(func() {
			holder.editFile(volume.WriteReplicas[index/2][index%2].Shard, func(file *metadata.ShardReport) { file.End = 5 })
		})
	}
	siteA.restartWithoutLastHolder(volume).startProcess()
	siteA.awaitConfirmedLength(volume.ID)
	length := siteA.getVolume(volume.ID).FinalLength
	knownbug.ExpectFailure(t, "audit-passes-after-given-up-replica", func(t require.TestingT) {
		require.EqualValues(t, 9, length, "the audit misses only needles below the length")
	})
}
