package trash

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/deletion"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestErasureWaitsForTheLinksOfAMarkedObject(t *testing.T) {
	newID := func(volume cluster.VolumeID, size int64) objectid.ID {
		return objectid.ID{Needle: cluster.NeedleKey{Volume: volume}, Size: size, MediaCode: 1}
	}
	newLink := func(object cluster.NeedleKey, id objectid.ID) metadata.CopyLink {
		return metadata.CopyLink{Object: object, CopyID: id.FormatUnsigned()}
	}
	original, recovered, marker := newID(1, 10), newID(2, 10), newID(3, 0)
	for name, test := range map[string]struct {
		checked     objectid.ID
		hasLastLink bool
	}{"unlinked": {original, false}, "linked": {original, true}, "recovery of unlinked": {recovered, false}, "recovery of linked": {recovered, true}} {
		t.Run(name, func(t *testing.T) {
			links := []metadata.CopyLink{newLink(recovered.Needle, original), newLink(objects.GetMarkerGroup(original.Needle), marker)}
			if test.hasLastLink {
				links = append(links, newLink(original.Needle, objects.NewLastLinkID(original.Needle)))
			}
			listLinks := func(keys ...cluster.NeedleKey) []metadata.CopyLink {
				return slices.DeleteFunc(slices.Clone(links), func(link metadata.CopyLink) bool { return !slices.Contains(keys, link.Object) })
			}
			network := rpctest.NewCluster(t)
			endpoint, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
				rpc.Handle(server, protocol.LocateDeleted, func(_ context.Context, request protocol.VolumeNeedles) (protocol.LocateDeletedResponse, error) {
					return protocol.LocateDeletedResponse{Deleted: request.Needles, CopyLinks: listLinks(cluster.NeedleKey{Volume: request.Volume})}, nil
				})
				rpc.Handle(server, protocol.ListGroupLinks, func(_ context.Context, groups []cluster.NeedleKey) ([]metadata.CopyLink, error) {
					return listLinks(groups...), nil
				})
				rpc.Handle(server, protocol.ListUnsettledWriters, func(context.Context, protocol.VolumeIDList) (protocol.UnsettledWriters, error) {
					return protocol.UnsettledWriters{}, nil
				})
				rpc.Handle(server, protocol.ListConcurrentVolumes, func(context.Context, cluster.VolumeID) (protocol.ConcurrentVolumes, error) {
					return protocol.ConcurrentVolumes{}, nil
				})
			})
			directory := rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{endpoint.Address})
			s := &Service{Objects: &objects.Service{}, Directory: directory, PeerDirectory: directory}
			s.Objects.Deletion = deletion.NewBatcher(directory, nil, slog.Default())
			s.VerifyID = func([]byte, <-chan struct{}) (objectid.ID, *routes.Key, error) { return test.checked, nil, nil }
			s.Objects.FindKey = func(cluster.VolumeID) (*routes.Key, error) { return nil, errors.New("injected failure") }
			outcomes, err := s.CheckPurge(t.Context(), []string{test.checked.String()})
			require.NoError(t, err)
			discarded, err := s.Objects.Deletion.ListOrphanVolumes(t.Context(), protocol.Empty{})
			require.NoError(t, err)
			if test.hasLastLink {
				require.Equal(t, protocol.ObjectErased, outcomes[0].State)
			} else {
				require.Contains(t, outcomes[0].Detail, "chunks are not linked yet")
				require.Equal(t, protocol.ObjectPending, outcomes[0].State)
				require.Empty(t, discarded.Volumes, "an unread marker may have the only copy of the links")
			}
		})
	}
}
