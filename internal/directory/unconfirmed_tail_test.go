package directory_test

import (
	"fmt"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestLossIsAcceptedWithoutTheOtherSiteOnlyBeyondTheMinimumLength(t *testing.T) {
	t.Parallel()
	for reportedCount, expectedFailureCount := range map[cluster.Sequence]int{8: 0, 9: 1} {
		t.Run(fmt.Sprint(reportedCount), func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				siteA, siteB := startCluster(t, newTestConfig(), 1, 3)
				siteA.awaitNewestVersion()
				siteB.awaitNewestVersion()
				siteB.nodes[0].commitsManifests = true
				volume := siteB.nodes[0].openVolume(8, 9, 9, 9)
				for _, n := range siteA.nodes {
					n.editLocked(func() { n.omittedNeedles = metadata.NewNeedleSet(roaring.BitmapOf(8)) })
				}
				mustCall(siteA, protocol.ReportDurableCounts, []metadata.DurableCount{{Volume: volume.ID, Salt: volume.Salt, NeedleCount: reportedCount}})
				siteA.isCut.Store(true)
				siteA.runOperation(protocol.OperationSeal)
				siteA.awaitConfirmedLength(volume.ID)
				require.EqualValues(t, 9, siteA.getVolume(volume.ID).FinalLength)
				longer := siteA.listHolders(volume)[1]
				longer.stop()
				longer.replaceDisk()
				longer.startProcess()
				waittest.WaitUntil(t, "the audit misses needle 8", func() bool {
					listed := siteA.listUnderReplicated()
					return len(listed) == 1 && listed[0].MissingCount == 1
				})
				operation := siteA.runOperation(protocol.OperationAcceptLoss)
				require.Equal(t, expectedFailureCount, operation.FailedCount, operation.Problems)
			})
		})
	}
}
