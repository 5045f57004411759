package native

import (
	"context"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestRecoveredObjectInheritsTheLinkToUnknownChunks(t *testing.T) {
	f := newIdempotencyFixture(t)
	original := f.uploadWithKey().id
	marker := original
	marker.IsManifest, marker.ExpiresUnix = true, uint32(time.Now().AddDate(0, 0, 13).Unix())
	store, _ := f.network.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.HandleRead(server, protocol.ReadDeletedNeedle, func(ctx context.Context, request protocol.ReadRequest) (buffer.Ref, bool, error) {
			record, err := f.fakeWriter.stores[0].ReadNeedle(ctx, request)
			return record, false, err
		})
	})
	member, _ := f.network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.LocateDeleted, func(context.Context, protocol.VolumeNeedles) (protocol.LocateDeletedResponse, error) {
			return protocol.LocateDeletedResponse{
				Deleted: metadata.NewNeedleSet(roaring.BitmapOf(uint32(original.Needle.Sequence))), Shards: []protocol.JobSource{{Endpoint: store}},
				CopyLinks: []metadata.CopyLink{{Object: original.Needle, CopyID: marker.FormatUnsigned()}},
			}, nil
		})
	})
	service := f.Trash
	service.Directory = rpc.NewDirectoryClient(service.Directory.Client, cluster.SiteA, []string{member.Address})
	service.PeerDirectory = service.Directory
	outcomes, err := service.RecoverObjects(t.Context(), []string{original.String()})
	require.NoError(t, err)
	require.Equal(t, protocol.ObjectRecovered, outcomes[0].State, outcomes[0].Detail)
	waittest.WaitUntil(t, "the recovered object is linked to an unknown chunk", f.hasUnknownChunkLink)
	require.Len(t, f.directories[0].listCopyLinks(original.Needle.WithFlag(cluster.RecoveryKey)), 1, "the original is linked to the recovered object")
	require.Empty(t, f.directories[0].listCopyLinks(original.Needle), "a takedown of the original would follow this link")
}
