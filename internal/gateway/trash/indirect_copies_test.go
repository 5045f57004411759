package trash

import (
	"context"
	"testing"
	"time"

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

func TestErasureCoversTheCopiesOfACopy(t *testing.T) {
	newID := func(volume cluster.VolumeID) objectid.ID {
		return objectid.ID{Needle: cluster.NeedleKey{Volume: volume}, MediaCode: 1}
	}
	recovered, original, erased, stored, unknownChunks := newID(1), newID(2), newID(3), newID(4), newID(2)
	unknownChunks.IsManifest, unknownChunks.ExpiresUnix = true, uint32(time.Now().Add(time.Hour).Unix())
	for name, test := range map[string]struct {
		copies         map[cluster.VolumeID][]objectid.ID
		expectedState  string
		expectedDetail string
	}{
		"stored duplicate": {map[cluster.VolumeID][]objectid.ID{1: {original}, 2: {erased}, 3: {stored}}, protocol.ObjectPending, stored.Needle.Volume.String()},
		"unknown chunks":   {map[cluster.VolumeID][]objectid.ID{1: {original}, 2: {unknownChunks}}, protocol.ObjectPending, "may have left a chunk"},
		"cycles":           {map[cluster.VolumeID][]objectid.ID{1: {original}, 2: {recovered, erased}, 3: {original}}, protocol.ObjectErased, ""},
	} {
		t.Run(name, func(t *testing.T) {
			network := rpctest.NewCluster(t)
			endpoint, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
				rpc.Handle(server, protocol.LocateDeleted, func(_ context.Context, request protocol.VolumeNeedles) (protocol.LocateDeletedResponse, error) {
					response := protocol.LocateDeletedResponse{Deleted: request.Needles, HasOtherFiles: request.Volume == stored.Needle.Volume}
					for _, id := range test.copies[request.Volume] {
						response.CopyLinks = append(response.CopyLinks, metadata.CopyLink{Object: newID(request.Volume).Needle, CopyID: id.FormatUnsigned()})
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
			s.VerifyID = func([]byte, <-chan struct{}) (objectid.ID, *routes.Key, error) { return recovered, nil, nil }
			outcomes, err := s.CheckPurge(t.Context(), []string{recovered.String()})
			require.NoError(t, err)
			require.Equal(t, test.expectedState, outcomes[0].State)
			require.Contains(t, outcomes[0].Detail, test.expectedDetail)
		})
	}
}
