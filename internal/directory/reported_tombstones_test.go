package directory_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestTombstoneThatOnlyAStoreHadMakesBothHistoriesIncomplete(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 2)
		volume := siteA.nodes[0].openVolume().ID
		search := protocol.HistorySearch{BeforeUnixMilli: math.MaxInt64}
		waittest.WaitUntil(t, "both sites have a history", func() bool {
			return mustCall(siteA, protocol.SearchDeleteHistory, search).Problem+mustCall(siteB, protocol.SearchDeleteHistory, search).Problem == ""
		})
		known, unknown := cluster.NeedleKey{Volume: volume, Sequence: 1}, cluster.NeedleKey{Volume: volume, Sequence: 2}
		for _, isFromStore := range []bool{false, true} {
			mustCall(siteA, protocol.DeleteNeedles, protocol.DeleteNeedlesRequest{Needles: []cluster.NeedleKey{known}, IsFromStore: isFromStore})
		}
		require.Empty(t, mustCall(siteA, protocol.SearchDeleteHistory, search).Problem)
		mustCall(siteA, protocol.DeleteNeedles, protocol.DeleteNeedlesRequest{Needles: []cluster.NeedleKey{known, unknown}, IsFromStore: true})
		require.Contains(t, mustCall(siteA, protocol.SearchDeleteHistory, search).Problem, "incomplete")
		require.Contains(t, mustCall(siteB, protocol.SearchDeleteHistory, search).Problem, "incomplete")
	})
}
