package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestRestoreNamesTheRemedyForADisabledGateway(t *testing.T) {
	servers := rpctest.NewCluster(t)
	endpoint, _ := servers.StartServer(cluster.SiteA, cluster.NodeRole, func(*rpc.Server) {})
	r := &restore{header: Header{ClusterVersion: cluster.Version3}}
	r.Lost = &rpc.DirectoryClient{Client: servers.NewClient(cluster.SiteB, cluster.DirectoryRole)}
	require.ErrorContains(t, r.readGateways(t.Context(), []Store{{Name: "disabled", Endpoint: endpoint}}, nil), "enable_gateway = true, or pass --skip-store")
}
