package services

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestRewriteFailsWhileTheHoldersOfItsTrashAreSilent(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(5, 5000)
	holder, target := c.addReplica(siteA), c.addNodes(siteA, 1)[0]
	c.addReplica(siteB)
	job := c.newJob(metadata.BuildReplicas, target)
	job.Priority, job.Trash = metadata.PriorityRewrite, metadata.NewNeedleSet(roaring.BitmapOf(3))
	holder.stop()
	require.ErrorContains(t, c.runJob(job), "still retained")
}

func TestRewriteIgnoresTrashBeyondTheLengthWhileAHolderIsSilent(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(5, 5000)
	silent, target := c.addReplica(siteA), c.addNodes(siteA, 1)[0]
	c.addReplica(siteA)
	job := c.newJob(metadata.BuildReplicas, target)
	job.Priority, job.Trash = metadata.PriorityRewrite, metadata.NewNeedleSet(roaring.BitmapOf(3, uint32(job.NeedleCount), uint32(cluster.SequenceLimit)))
	silent.stop()
	require.NoError(t, c.runJob(job))
}

func TestOnlyTheCreatingProcessListsAVolumeOfUnconfirmedLength(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(5, 5000)
	holder := c.addWriteReplica(siteA, 3)
	record := metadata.VolumeSyncRecord{Volume: cluster.Volume{ID: testVolume, Salt: testSalt}}
	record.Volume.WriteReplicas[siteA][0] = cluster.WriteReplica{Shard: holder.getShard().GetInfo().Shard, Disk: holder.getDisk().ID, Process: holder.store.GetNode().Process}
	requireListing := func(record metadata.VolumeSyncRecord, expectedCount int, expectedCode errcode.Code) {
		request := protocol.ReadHeadersRequest{Volume: record, Holders: []cluster.Endpoint{holder.endpoint}, Limit: 10}
		response, err := rpc.Call(t.Context(), c.gateway, holder.endpoint, protocol.ReadHeaders, request)
		require.Equal(t, expectedCode, errcode.GetCode(err))
		require.Len(t, response.Headers, expectedCount)
	}
	requireListing(record, 3, errcode.OK)

	neverCreated := record
	neverCreated.Volume.ID++
	neverCreated.Volume.WriteReplicas[siteA][0].Shard++
	requireListing(neverCreated, 0, errcode.OK)

	holder = c.restartNode(holder)
	requireListing(record, 0, errcode.Conflict)
	record.Sealed, record.FinalLength, record.Unanswered = true, 3, metadata.NewWriteReplicaSet(siteA, 1)
	requireListing(record, 0, errcode.Conflict)
}

func TestLaggingWriteReplicaListsTheNeedlesOfAReadQuorum(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(5, 5000)
	lagging, complete := c.addWriteReplica(siteA, 2), c.addWriteReplica(siteA, 5)
	request := protocol.ReadHeadersRequest{Limit: 10}
	request.Volume.Volume = cluster.Volume{ID: testVolume, Salt: testSalt, ThirdReplicas: [2]cluster.WriteReplica{siteA: {Shard: 1}}}
	for index, holder := range []*testNode{lagging, complete} {
		request.Volume.Volume.WriteReplicas[siteA][index] = cluster.WriteReplica{Shard: holder.getShard().GetInfo().Shard, Disk: holder.getDisk().ID, Process: holder.store.GetNode().Process}
		request.Holders = append(request.Holders, holder.endpoint)
	}
	headerCount := 0
	for page, hasMore := request, true; hasMore; { // a slow read ends a page
		response, err := rpc.Call(t.Context(), c.gateway, lagging.endpoint, protocol.ReadHeaders, page)
		require.NoError(t, err)
		headerCount, page.Start, hasMore = headerCount+len(response.Headers), response.Next, response.More
	}
	require.Equal(t, 5, headerCount)

	request.Holders[1] = c.restartNode(complete).endpoint
	_, err := rpc.Call(t.Context(), c.gateway, lagging.endpoint, protocol.ReadHeaders, request)
	require.Equal(t, errcode.Conflict, errcode.GetCode(err))
}
