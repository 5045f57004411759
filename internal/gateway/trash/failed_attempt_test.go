package trash

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestLinkedAttemptBeyondTheSealedLengthIsNotLive(t *testing.T) {
	network := rpctest.NewCluster(t)
	endpoint, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.LocateDeleted, func(_ context.Context, request protocol.VolumeNeedles) (protocol.LocateDeletedResponse, error) {
			return protocol.LocateDeletedResponse{Garbage: request.Needles}, nil
		})
		rpc.Handle(server, protocol.ListConcurrentVolumes, func(context.Context, cluster.VolumeID) (protocol.ConcurrentVolumes, error) {
			return protocol.ConcurrentVolumes{}, nil
		})
	})
	directory := rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{endpoint.Address})
	s := &Service{Objects: &objects.Service{}, Directory: directory, PeerDirectory: directory}
	for _, isCopy := range []bool{false, true} {
		id := verifiedID{objectid.ID{Needle: cluster.NeedleKey{Volume: 1}, MediaCode: 1}, &protocol.ObjectOutcome{}}
		_, err := s.checkObjects(t.Context(), []verifiedID{id}, isCopy)
		require.NoError(t, err)
		require.Equal(t, isCopy, id.outcome.State == protocol.ObjectErased)
	}
}
