package backup

import (
	"context"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestCheckpointsMatchFailedDeletesOnAnyPage(t *testing.T) {
	log, network := trash.NewLog(vfs.NewMemory(), "/gateway", slog.New(slog.DiscardHandler)), rpctest.NewCluster(t)
	start := time.Now().Add(-time.Minute)
	for offsetMilli, entryCount := range []int{10_000, 10_000, 1} { // the last entry is on the second page
		entry := trash.LogEntry{Time: start.Add(time.Duration(offsetMilli) * time.Millisecond), Status: http.StatusServiceUnavailable}
		require.NoError(t, log.RecordDeletes(entry, make([]objectid.ID, entryCount)))
	}
	endpoint, _ := network.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.ListGatewayRecords, func(_ context.Context, request protocol.ListGatewayRecordsRequest) (page protocol.GatewayRecords, err error) {
			page.MissingUnixMillis, page.Next, err = log.FindMissingEntries(request.ListDeletesRequest, request.ExpectedUnixMillis)
			return page, err
		})
	})
	r := restore{RestoreOptions: RestoreOptions{Lost: &rpc.DirectoryClient{Client: network.NewClient(cluster.SiteA, cluster.DirectoryRole)}}}
	gateway, startUnixMilli := Store{Endpoint: endpoint}, start.UnixMilli()
	require.NoError(t, r.verifyEntries(t.Context(), gateway, []int64{startUnixMilli, startUnixMilli + 2}))
	require.ErrorContains(t, r.verifyEntries(t.Context(), gateway, []int64{startUnixMilli, startUnixMilli + 3}), "lacks an entry")
}
