package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestDiscardIsNotCommittedIfTheWriterLacksRecordedNeedles(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, _ := startCluster(t, newTestConfig(), 1, 2)
		volume := siteA.nodes[0].openVolume(9, 9, 9, 9)
		requireDeletedCount := func(expected int, committedCount, appendedCount cluster.Sequence) {
			t.Helper()
			response := mustCall(siteA, protocol.DeleteNeedles, protocol.DeleteNeedlesRequest{
				Needles:      []cluster.NeedleKey{{Volume: volume.ID, Sequence: committedCount}},
				WriterCounts: []protocol.WriterCount{{Volume: volume.ID, Salt: volume.Salt, CommittedCount: committedCount, AppendedCount: appendedCount}},
			})
			require.EqualValues(t, expected, siteA.getVolume(volume.ID).DeletedCount)
			require.Len(t, response.GreaterCounts, 1-expected)
		}
		mustCall(siteA, protocol.ReportDurableCounts, []metadata.DurableCount{{Volume: volume.ID, Salt: volume.Salt, NeedleCount: 6}})
		requireDeletedCount(0, 5, 9)
		siteA.runOperation(protocol.OperationSeal)
		requireDeletedCount(0, 6, 8)
		requireDeletedCount(1, 6, 9)
	})
}
