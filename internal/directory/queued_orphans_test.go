package directory_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func (n *fakeNode) listOrphanVolumes(context.Context, protocol.Empty) (response protocol.VolumeIDList, _ error) {
	n.editLocked(func() { response.Volumes = n.orphanVolumes })
	return response, nil
}

func TestErasureIsPendingWhileTheWriterMayHaveAQueuedDuplicate(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 2)
		writer := site.nodes[0]
		winner, loser := writer.openVolume(1, 1, 1, 1), writer.openVolume(1, 1, 1, 1)
		site.invalidateVolumeLinks()
		getPendingNode := func() string { return mustCall(site, protocol.ListConcurrentVolumes, winner.ID).PendingNode }
		writer.editLocked(func() { writer.node.URL, writer.orphanVolumes = "http://127.0.0.1", []cluster.VolumeID{loser.ID} })
		waittest.WaitUntil(t, "the writer is pending", func() bool { return getPendingNode() == winner.WriterNode })
		writer.editLocked(func() { writer.orphanVolumes = nil })
		require.Empty(t, getPendingNode())
		writer.stop()
		require.Equal(t, winner.WriterNode, getPendingNode())
	})
}

func TestErasureInADroppedVolumeIsPendingWhileTheWriterHasAQueuedDuplicate(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 2)
		writer := site.nodes[0]
		winner, loser := writer.writeVolume(), writer.openVolume(1, 1, 1, 1)
		site.invalidateVolumeLinks()
		getPendingNode := func() string { return mustCall(site, protocol.ListConcurrentVolumes, winner.ID).PendingNode }
		writer.editLocked(func() { writer.node.URL, writer.orphanVolumes = "http://127.0.0.1", []cluster.VolumeID{loser.ID} })
		waittest.WaitUntil(t, "the writer is pending", func() bool { return getPendingNode() == winner.WriterNode })
		site.deleteRange(winner.ID, 0, site.awaitVolume(winner.ID, "replicated").FinalLength)
		waittest.WaitUntil(t, "the volume is dropped", func() bool { return site.getVolume(winner.ID).IsSummary })
		require.Equal(t, winner.WriterNode, getPendingNode())
	})
}
