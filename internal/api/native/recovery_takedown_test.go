package native

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestRecoveryDiscardsItsObjectAfterAConcurrentTakedown(t *testing.T) {
	for expectedDetail, locateErr := range map[string]error{"taken down": nil, "directory failure": errcode.Errorf(errcode.Invalid, "directory failure")} {
		t.Run(expectedDetail, func(t *testing.T) {
			f := newIdempotencyFixture(t)
			original := f.uploadWithKey().id
			var isRead atomic.Bool
			store, _ := f.network.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
				rpc.HandleRead(server, protocol.ReadDeletedNeedle, func(ctx context.Context, request protocol.ReadRequest) (buffer.Ref, bool, error) {
					isRead.Store(true)
					record, err := f.fakeWriter.stores[0].ReadNeedle(ctx, request)
					return record, false, err
				})
			})
			member, _ := f.network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
				rpc.Handle(server, protocol.LocateDeleted, func(_ context.Context, request protocol.VolumeNeedles) (protocol.LocateDeletedResponse, error) {
					if isRead.Load() {
						mark := roaring.BitmapOf(uint32(original.Needle.WithFlag(cluster.TakedownMark).Sequence))
						return protocol.LocateDeletedResponse{Deleted: metadata.NewNeedleSet(roaring.And(mark, request.Needles.ToBitmap()))}, locateErr
					}
					deleted := metadata.NewNeedleSet(roaring.BitmapOf(uint32(original.Needle.Sequence)))
					return protocol.LocateDeletedResponse{Deleted: deleted, Shards: []protocol.JobSource{{Endpoint: store}}}, nil
				})
			})
			service := f.Trash
			service.Directory = rpc.NewDirectoryClient(service.Directory.Client, cluster.SiteA, []string{member.Address})
			service.PeerDirectory = service.Directory
			outcomes, err := service.RecoverObjects(t.Context(), []string{original.String()})
			require.NoError(t, err)
			require.Equal(t, protocol.ObjectRefused, outcomes[0].State)
			require.Contains(t, outcomes[0].Detail, expectedDetail)

			var copies []metadata.CopyLink
			waittest.WaitUntil(t, "the new object is linked to the original", func() bool {
				copies = f.directories[0].listCopyLinks(original.Needle.WithFlag(cluster.RecoveryKey))
				return len(copies) > 0
			})
			discarded, err := objectid.Parse(copies[0].CopyID)
			require.NoError(t, err)
			require.NotEqual(t, original.Needle, discarded.Needle)
			waittest.WaitUntil(t, "the new object is deleted", func() bool { return f.directories[0].tombstones.hasNeedle(discarded.Needle) })
			require.True(t, f.isUnacknowledged(1), "the record finds it if the links are not committed")
		})
	}
}
