package trash

import (
	"context"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestParityMatchesNoOtherContentWithAnIdentifiedDuplicate(t *testing.T) {
	contents := []protocol.ContentKey{{RecordLength: 100, Checksum: 1}, {RecordLength: 100, Checksum: 2}}
	duplicates, network := metadata.NewNeedleSet(roaring.BitmapOf(0)), rpctest.NewCluster(t)
	startHolder := func(form cluster.Form, findNeedles func(protocol.FindStoredNeedlesRequest) protocol.StoredNeedles) (source protocol.JobSource) {
		source.Report.Info.Form = form
		source.Endpoint, _ = network.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
			rpc.Handle(server, protocol.FindStoredNeedles, func(_ context.Context, request protocol.FindStoredNeedlesRequest) (protocol.StoredNeedles, error) {
				response := findNeedles(request)
				response.Shards = []cluster.ShardID{0}
				return response, nil
			})
		})
		return source
	}
	shards := []protocol.JobSource{
		startHolder(cluster.DataFragment, func(protocol.FindStoredNeedlesRequest) protocol.StoredNeedles {
			return protocol.StoredNeedles{Contents: contents[:1], Duplicates: duplicates}
		}),
		startHolder(cluster.ParityFragment, func(request protocol.FindStoredNeedlesRequest) protocol.StoredNeedles {
			if request.Mismatches.ToBitmap().Contains(0) {
				return protocol.StoredNeedles{}
			}
			return protocol.StoredNeedles{Contents: contents, Unidentified: duplicates}
		}),
	}
	member, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.LocateDeleted, func(context.Context, protocol.VolumeNeedles) (protocol.LocateDeletedResponse, error) {
			return protocol.LocateDeletedResponse{Shards: shards}, nil
		})
	})
	directory := rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{member.Address})
	s := &Service{Directory: directory, PeerDirectory: directory}
	found, err := s.findStoredCopies(t.Context(), linkedVolume, roaring.New(), contentSearch{contents: contents})
	require.NoError(t, err)
	require.Contains(t, found.contents, contents[0])
	require.NotContains(t, found.contents, contents[1])
}
