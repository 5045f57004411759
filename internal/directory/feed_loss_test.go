package directory_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func getLatestCursor(site *testSite) protocol.DeleteFeedRequest {
	page := mustCall(site, protocol.ReadDeleteFeed, protocol.DeleteFeedRequest{Cursor: protocol.LatestFeedCursor})
	return protocol.DeleteFeedRequest{Cursor: page.Cursor}
}

func TestRebuiltSiteAcceptsCursorsOfATrimmedHistory(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.DeleteHistorySize, config.MaxClusterVersion = units.KiB, int(cluster.Version5)
		siteA, siteB := startCluster(t, config, 1, 2)
		volume := siteA.nodes[0].openVolume().ID
		deleteObject := func(sequence cluster.Sequence) {
			id := objectid.ID{Needle: cluster.NeedleKey{Volume: volume, Sequence: sequence}, MediaCode: 1}
			mustCall(siteA, protocol.DeleteNeedles, protocol.DeleteNeedlesRequest{
				Needles: []cluster.NeedleKey{id.Needle}, Requests: []metadata.DeleteRequest{{IDs: objectid.AppendUnsigned(nil, id)}},
			})
			time.Sleep(time.Second)
		}
		for sequence := cluster.Sequence(1); mustCall(siteA, protocol.SearchDeleteHistory, protocol.HistorySearch{BeforeUnixMilli: math.MaxInt64}).Problem == ""; sequence++ {
			require.Less(t, int(sequence), 1000, "the history was not trimmed")
			deleteObject(sequence)
		}
		siteB.stopDirectory()
		siteB.bootstrapDirectory()
		waittest.WaitUntil(t, "site b has imported", func() bool { return siteB.getStatus().Directory.Imported })
		mustCall(siteB, protocol.ReadDeleteFeed, getLatestCursor(siteA))
	})
}

func TestNewCursorIsValidInASiteThatAloneHadALoss(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		_, directoryB := siteA.newMemberClients()
		_, directoryA := siteB.newMemberClients()
		sender, err := rpc.CallDirectory(t.Context(), directoryA, protocol.DescribeDirectory, 0)
		require.NoError(t, err)
		earlierCursor := getLatestCursor(siteA)
		loss := metadata.SyncBatch{Sender: sender.Identity, SyncRecords: metadata.SyncRecords{HistoryStartUnixMilli: time.Now().UnixMilli()}}
		_, err = rpc.CallDirectory(t.Context(), directoryB, protocol.PushSyncRecords, loss)
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		mustCall(siteB, protocol.ReadDeleteFeed, getLatestCursor(siteA))
		_, err = callSite(siteB, protocol.ReadDeleteFeed, earlierCursor)
		require.Equal(t, errcode.Conflict, errcode.GetCode(err))
	})
}
