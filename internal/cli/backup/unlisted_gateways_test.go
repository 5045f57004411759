package backup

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

// startGateway serves a node that answers ListsNodes with known, and has logged the delete of sequence in volume 1.
func startGateway(network *rpctest.Cluster, site cluster.Site, sequence cluster.Sequence, known protocol.GatewayRecords) (_ cluster.Node, stop func()) {
	endpoint, stop := network.StartServer(site, cluster.NodeRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.ListStoreVolumes, func(context.Context, protocol.PageRequest) (protocol.ListStoreVolumesResponse, error) {
			return protocol.ListStoreVolumesResponse{}, nil
		})
		rpc.Handle(server, protocol.ListGatewayRecords, func(_ context.Context, request protocol.ListGatewayRecordsRequest) (protocol.GatewayRecords, error) {
			if request.ListsNodes {
				return known, nil
			}
			return protocol.GatewayRecords{Deleted: []cluster.NeedleKey{{Volume: 1, Sequence: sequence}}}, nil
		})
	})
	return cluster.Node{Name: endpoint.Address, Endpoint: endpoint}, stop
}

func TestRestoreImportsTheDeletesOfUnlistedGateways(t *testing.T) {
	imported, err := tryRestore(t, metadata.SyncRecords{}, protocol.ListStoreVolumesResponse{}, RestoreOptions{}, func(network *rpctest.Cluster) Store {
		stopped, stop := startGateway(network, cluster.SiteB, 4, protocol.GatewayRecords{})
		defer stop()
		mapped, _ := startGateway(network, cluster.SiteB, 3, protocol.GatewayRecords{})
		peer, _ := startGateway(network, cluster.SiteB, 2, protocol.GatewayRecords{Gateways: []cluster.Node{stopped, mapped}})
		listed, _ := startGateway(network, cluster.SiteA, 1, protocol.GatewayRecords{PeerGateways: []cluster.Node{peer}})
		return Store{Name: listed.Name, Endpoint: listed.Endpoint}
	})
	require.NoError(t, err)
	require.Equal(t, []metadata.TombstoneSet{{Volume: 1, Bitmap: metadata.EncodeBitmap(roaring.BitmapOf(1, 2, 3))}}, imported.Tombstones)
}
