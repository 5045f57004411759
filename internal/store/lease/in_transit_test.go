package lease

import (
	"context"
	"log/slog"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/tombstonefile"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestTombstoneFromTheOtherSiteIsReportedOnlyIfThatSiteHasLostIt(t *testing.T) {
	kept, lost := cluster.NeedleKey{Volume: 1, Sequence: 7}, cluster.NeedleKey{Volume: 1, Sequence: 8}
	servers := rpctest.NewCluster(t)
	remote, _ := servers.StartServer(cluster.SiteB, cluster.DirectoryRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.FindEarlierDeletes, func(context.Context, protocol.EarlierDeletesRequest) (protocol.NeedleList, error) {
			return protocol.NeedleList{Needles: []cluster.NeedleKey{kept}}, nil
		})
	})
	peerDirectory := rpc.NewDirectoryClient(servers.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteB, []string{remote.Address})
	client := NewClient(Options{Site: cluster.SiteA, PeerDirectory: peerDirectory, Logger: slog.New(slog.DiscardHandler)})
	m, volume, tombstones := client.machine, client.machine.acquireVolume(kept.Volume, 0), roaring.BitmapOf(7, 8)
	m.advanceCursor(volume, cluster.SiteB, metadata.Cursor{Incarnation: 3, Version: 1}, tombstones)
	m.addTombstones(volume, tombstones)
	m.advanceCursor(volume, cluster.SiteA, metadata.Cursor{Incarnation: 2, Version: 1}, roaring.New())
	require.Empty(t, m.unreported)

	waittest.WaitUntil(t, "the other site has answered", func() bool { return client.verifyInTransit(t.Context(), m.inTransit.listPage()) == nil })
	require.Equal(t, []cluster.NeedleKey{lost}, m.unreported.listPage())
}

func TestTombstoneOfAnUnknownSourceIsNotReportedBeforeTheOtherSiteAnswers(t *testing.T) {
	m := NewClient(Options{Site: cluster.SiteA, Logger: slog.New(slog.DiscardHandler)}).machine
	saved := tombstonefile.Entry{Volume: 1, State: tombstonefile.Incomplete, Tombstones: roaring.BitmapOf(7)}
	m.addTracker(tombstonefile.Contents{Volumes: map[cluster.VolumeID]tombstonefile.Entry{saved.Volume: saved}}, 0)
	m.advanceCursor(m.volumes[saved.Volume], cluster.SiteA, metadata.Cursor{Incarnation: 2, Version: 1}, roaring.New())
	require.Empty(t, m.unreported)
	require.Equal(t, []cluster.NeedleKey{{Volume: 1, Sequence: 7}}, m.inTransit.listPage())
}
