package trash

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// Each volume's object is linked to that of the volume before. The request names every second one.
func TestChainOfLinksIsFollowedOnceForAllNamedObjects(t *testing.T) {
	const chainLength, storedVolume = 100, 31
	newID := func(volume cluster.VolumeID) objectid.ID {
		return objectid.ID{Needle: cluster.NeedleKey{Volume: volume}, MediaCode: 1}
	}
	var locateCount atomic.Int64
	network := rpctest.NewCluster(t)
	endpoint, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.LocateDeleted, func(_ context.Context, request protocol.VolumeNeedles) (protocol.LocateDeletedResponse, error) {
			locateCount.Add(1)
			response := protocol.LocateDeletedResponse{Deleted: metadata.NewNeedleSet(roaring.BitmapOf(0)), HasOtherFiles: request.Volume == storedVolume}
			if request.Volume > 1 {
				response.CopyLinks = []metadata.CopyLink{{Object: newID(request.Volume).Needle, CopyID: newID(request.Volume - 1).FormatUnsigned()}}
			}
			return response, nil
		})
		(&fakeOutcomes{}).registerHandlers(server)
		rpc.Handle(server, protocol.ListConcurrentVolumes, func(context.Context, cluster.VolumeID) (protocol.ConcurrentVolumes, error) {
			return protocol.ConcurrentVolumes{}, nil
		})
	})
	directory := rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{endpoint.Address})
	s := &Service{Objects: &objects.Service{}, Directory: directory, PeerDirectory: directory}
	s.VerifyID = func(text []byte, _ <-chan struct{}) (objectid.ID, *routes.Key, error) {
		id, err := objectid.Parse(string(text))
		return id, nil, err
	}
	var texts []string
	for volume := cluster.VolumeID(2); volume <= chainLength; volume += 2 {
		texts = append(texts, newID(volume).String())
	}
	outcomes, err := s.CheckPurge(t.Context(), texts)
	require.NoError(t, err)
	for index, outcome := range outcomes {
		if volume := 2 * (index + 1); volume < storedVolume {
			require.Equal(t, protocol.ObjectErased, outcome.State, volume)
		} else {
			require.Equal(t, protocol.ObjectPending, outcome.State, volume)
			require.Contains(t, outcome.Detail, cluster.VolumeID(storedVolume).String())
		}
	}
	require.Less(t, locateCount.Load(), int64(5*chainLength))
}
