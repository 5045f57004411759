package directory_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/deletebacklog"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// reportObjects returns objects of 10 bytes in a new volume.
func (s *testSite) reportObjects(count cluster.Sequence) (ids []objectid.ID) {
	volume, counters := s.nodes[0].openVolume(count, count, count, count), metadata.UsageCounters{}
	for sequence := range count {
		ids = append(ids, objectid.ID{Needle: cluster.NeedleKey{Volume: volume.ID, Sequence: sequence}, Size: 10, MediaCode: 1})
		counters.AddObject(cluster.DefaultTenant, 0, 10, 1)
	}
	settled := metadata.SettledCount{Volume: volume.ID, NeedleCount: count, Usage: []metadata.UsageRange{{End: count, Counters: counters.ListCounters()}}}
	mustCall(s, protocol.ReportOutcomes, protocol.OutcomeReport{Writer: volume.WriterProcess, Counts: []metadata.SettledCount{settled}})
	return ids
}

// newObjectDelete names the object repeatCount times in its history.
func newObjectDelete(id objectid.ID, repeatCount int) protocol.DeleteNeedlesRequest {
	return protocol.DeleteNeedlesRequest{
		Needles: []cluster.NeedleKey{id.Needle}, Requests: []metadata.DeleteRequest{{IDs: slices.Repeat(objectid.AppendUnsigned(nil, id), repeatCount)}},
	}
}

func TestLeaderFoldsTombstonesAndTheNextOneCountsItsBacklog(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 3, 2)
		ids := siteA.reportObjects(300)
		for _, id := range ids[:250] {
			mustCall(siteA, protocol.DeleteNeedles, newObjectDelete(id, 1))
			mustCall(siteB, protocol.DeleteNeedles, newObjectDelete(id, 1))
		}
		siteA.findLeader().stop()
		siteB.awaitAccurateUsage(50)
		directoryB, _ := siteB.newMemberClients()
		request := protocol.ScanSyncRecordsRequest{ScanPosition: metadata.ScanPosition{InTombstones: true}, NewestVersion: cluster.NewestVersion}
		page, err := rpc.CallDirectory(t.Context(), directoryB, protocol.ScanSyncRecords, request)
		require.NoError(t, err)
		require.Less(t, len(page.SyncRecords.Tombstones), 400, "500 entries were not folded")
	})
}

func TestFullBacklogRefusesDeletesInBothSitesUntilItIsCounted(t *testing.T) {
	const repeatCount = 1 << 17
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 2)
		ids := siteA.reportObjects(3)
		// The site counts one such request at once, and then at most two in each pass.
		request := newObjectDelete(ids[0], repeatCount)
		var err error
		for byteCount := 0; err == nil; byteCount += len(request.Requests[0].IDs) {
			require.Less(t, byteCount, 2*deletebacklog.MaxUncountedBytes)
			_, err = callSite(siteB, protocol.DeleteNeedles, request)
		}
		require.Equal(t, errcode.Overloaded, errcode.GetCode(err))
		_, err = callSite(siteA, protocol.DeleteNeedles, newObjectDelete(ids[1], 1))
		require.Equal(t, errcode.Overloaded, errcode.GetCode(err))
		siteA.awaitAccurateUsage(2)
		mustCall(siteB, protocol.DeleteNeedles, newObjectDelete(ids[1], 1))
		siteA.awaitAccurateUsage(1)
	})
}

// The store omits two objects that are deleted during its read. The second delete falls into the pause after a count.
func TestRecountSubtractsNoDeleteThatItsPageLacks(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 2)
		var ids []objectid.ID
		var deleting sync.Once
		for _, node := range site.nodes {
			node.stop()
			node.readHeaders = func(context.Context, protocol.ReadHeadersRequest) (protocol.ReadHeadersResponse, error) {
				deleting.Do(func() {
					mustCall(site, protocol.DeleteNeedles, newObjectDelete(ids[0], 1))
					time.Sleep(100 * time.Millisecond)
					mustCall(site, protocol.DeleteNeedles, newObjectDelete(ids[1], 1))
				})
				return protocol.ReadHeadersResponse{Headers: []needle.Header{{Key: ids[2].Needle, ObjectSize: 10, MediaCode: 1}}}, nil
			}
			node.startProcess()
		}
		ids = site.reportObjects(3)
		site.awaitAccurateUsage(3)
		mustCall(site, protocol.BeginRecount, protocol.Empty{})
		time.Sleep(30 * time.Second)
		site.awaitAccurateUsage(1)
	})
}
