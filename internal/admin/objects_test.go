package admin

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/rpc/rpctest"
)

func handleWithConstant[Request, Response any](server *rpc.Server, method rpc.Method[Request, Response], response Response) {
	rpc.Handle(server, method, func(context.Context, Request) (Response, error) { return response, nil })
}

func TestTimeFilterAcceptsAVolumeWithoutALastHeader(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	holder, _ := testCluster.StartServer(cluster.SiteA, identity.Node, func(server *rpc.Server) {
		handleWithConstant(server, rpc.Ping, rpc.Empty{})
		handleWithConstant(server, rpc.ReadHeaders, rpc.ReadHeadersResponse{})
	})
	key := cluster.Key{Site: cluster.SiteA}
	volume := rpc.VolumeStatus{
		VolumeFact: rpc.VolumeFact{Volume: cluster.Volume{ID: cluster.NewVolumeID(key.GetIncarnation(), 1)}, Sealed: true, FinalLength: 1},
		Copies:     []rpc.CopyStatus{{Endpoint: holder}},
	}
	nodeURL := startNodeInCluster(t, testCluster, func(_ cluster.Site, server *rpc.Server) {
		handleWithConstant(server, rpc.GetKeys, rpc.GetKeysResponse{Keys: []cluster.Key{key}})
		handleWithConstant(server, rpc.ListVolumes, rpc.ListVolumesResponse{Volumes: []rpc.VolumeStatus{volume}})
	})
	require.Equal(t, http.StatusOK, fetchStatusCode(t, http.MethodGet, nodeURL+apiPath+"/objects?since=2027-01-01T00:00:00Z", "Bearer "+adminToken, ""))
}
