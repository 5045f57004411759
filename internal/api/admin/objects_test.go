package admin

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func handleWithConstant[Request, Response any](server *rpc.Server, method protocol.Method[Request, Response], response Response) {
	rpc.Handle(server, method, func(context.Context, Request) (Response, error) { return response, nil })
}

// startListingNode serves one volume, whose holder returns headers.
func startListingNode(t *testing.T, headers ...needle.Header) (url string) {
	testCluster := rpctest.NewMemoryCluster(t)
	holder, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		handleWithConstant(server, protocol.Ping, protocol.Empty{})
		handleWithConstant(server, protocol.ReadHeaders, protocol.ReadHeadersResponse{Headers: headers})
	})
	key := cluster.Key{Site: cluster.SiteA}
	volume := protocol.VolumeStatus{
		VolumeSyncRecord: metadata.VolumeSyncRecord{Volume: cluster.Volume{ID: cluster.NewVolumeID(key.GetIncarnation(), 1)}, Sealed: true, FinalLength: 1},
		Shards:           []protocol.ShardStatus{{Endpoint: holder}},
	}
	return startNodeInCluster(t, testCluster, func(_ cluster.Site, server *rpc.Server) {
		handleWithConstant(server, protocol.GetKeys, protocol.GetKeysResponse{Keys: []cluster.Key{key}})
		handleWithConstant(server, protocol.ListVolumes, protocol.ListVolumesResponse{Volumes: []protocol.VolumeStatus{volume}})
	})
}

func TestUnconfirmedClockOmitsNoObject(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		nodeURL := startListingNode(t, needle.Header{ExpiresUnix: 1})
		require.Equal(t, http.StatusServiceUnavailable, fetchStatusCode(t, http.MethodGet, nodeURL+apiPath+"/objects", "Bearer "+adminToken, ""))
	})
}

func TestTimeFilterAcceptsAVolumeWithoutALastHeader(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		nodeURL := startListingNode(t)
		require.Equal(t, http.StatusOK, fetchStatusCode(t, http.MethodGet, nodeURL+apiPath+"/objects?since=2027-01-01T00:00:00Z", "Bearer "+adminToken, ""))
	})
}

func TestClockThatIsBehindListsNoExpiredObject(t *testing.T) {
	now := time.Now()
	expiryClock := objects.NewExpiryClock(clock.Clock{ReadWallTime: func() time.Time { return now.Add(-time.Hour) }})
	expiryClock.RecordSiteTime(now.UnixMilli(), now.UnixMilli())
	l := lister{server: &server{Options: Options{GetLatestTime: expiryClock.GetLatestTime, GetRemainingLifetime: expiryClock.GetRemainingLifetime}}}
	_, err := l.isExpired(uint32(now.Add(-time.Minute).Unix()))
	require.ErrorIs(t, err, objects.ErrClockUnconfirmed)
	isExpired, err := l.isExpired(uint32(now.Add(time.Hour).Unix()))
	require.NoError(t, err)
	require.False(t, isExpired)
}

func TestListingRefusesTheCursorOfAnotherCluster(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		nodeURL := startListingNode(t)
		for key, expectedStatus := range map[cluster.Key]int{{Site: cluster.SiteA}: http.StatusOK, cluster.GenerateKey(cluster.SiteB): http.StatusBadRequest} {
			cursor := FormatPosition(cluster.NeedleKey{Volume: cluster.NewVolumeID(key.GetIncarnation(), 1)})
			require.Equal(t, expectedStatus, fetchStatusCode(t, http.MethodGet, nodeURL+apiPath+"/objects?cursor="+cursor, "Bearer "+adminToken, ""))
		}
	})
}
