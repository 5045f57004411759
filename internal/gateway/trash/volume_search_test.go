package trash

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestErasureCheckSearchesVolumesConcurrently(t *testing.T) {
	const volumeCount, expectedConcurrency = 300, 32
	var volumes []cluster.VolumeID
	for id := range cluster.VolumeID(volumeCount) {
		volumes = append(volumes, id+1)
	}
	for name, check := range map[string]func(*Service, context.Context, cluster.VolumeID, []verifiedID) error{
		"duplicates": (*Service).checkDuplicates, "parts": (*Service).checkParts,
	} {
		t.Run(name, func(t *testing.T) {
			var callCount atomic.Int32
			network, barrier := rpctest.NewCluster(t), make(chan struct{})
			member, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
				rpc.Handle(server, protocol.ListConcurrentVolumes, func(context.Context, cluster.VolumeID) (protocol.ConcurrentVolumes, error) {
					return protocol.ConcurrentVolumes{Volumes: volumes}, nil
				})
				rpc.Handle(server, protocol.ListWriterVolumes, func(context.Context, protocol.VolumeIDList) (protocol.WriterVolumes, error) {
					return protocol.WriterVolumes{Volumes: volumes}, nil
				})
				rpc.Handle(server, protocol.LocateDeleted, func(ctx context.Context, request protocol.VolumeNeedles) (protocol.LocateDeletedResponse, error) {
					if callCount.Add(1) == expectedConcurrency {
						close(barrier)
					}
					select {
					case <-barrier:
					case <-ctx.Done():
					}
					return protocol.LocateDeletedResponse{HasOtherFiles: request.Volume == volumeCount}, ctx.Err()
				})
			})
			directory := rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{member.Address})
			id := verifiedID{outcome: &protocol.ObjectOutcome{State: protocol.ObjectErased}}
			require.NoError(t, check(&Service{Directory: directory, PeerDirectory: directory}, t.Context(), 0, []verifiedID{id}))
			require.Equal(t, protocol.ObjectPending, id.outcome.State)
			require.Contains(t, id.outcome.Detail, cluster.VolumeID(volumeCount).String())
		})
	}
}
