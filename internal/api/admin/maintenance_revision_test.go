package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// Each read of the revision returns the next number, so a change that has the second was read by the node and not by the client.
func TestClientSendsTheMaintenanceRevisionThatItHasRead(t *testing.T) {
	for name, test := range map[string]struct {
		version  cluster.Version
		expected *uint64
	}{
		"version 5": {version: cluster.Version5, expected: new(uint64(1))},
		"version 4": {version: cluster.Version4},
	} {
		var readCount atomic.Uint64
		bases := make(chan *uint64, 1)
		handler := newNodeHandler(rpctest.NewCluster(t), func(_ cluster.Site, server *rpc.Server) {
			rpc.Handle(server, protocol.GetSiteVersions, func(context.Context, protocol.Empty) (protocol.SiteVersions, error) {
				return protocol.SiteVersions{Committed: test.version}, nil
			})
			rpc.Handle(server, protocol.GetMaintenanceRevision, func(context.Context, protocol.Empty) (uint64, error) { return readCount.Add(1), nil })
			recordBase(server, protocol.DrainNode, bases, func(request protocol.DrainNodeRequest) *uint64 { return request.BaseRevision })
			recordBase(server, protocol.DrainDisk, bases, func(request protocol.DrainDiskRequest) *uint64 { return request.BaseRevision })
			recordBase(server, protocol.SetResyncLimits, bases, func(request protocol.SetResyncLimitsRequest) *uint64 { return request.BaseRevision })
		})
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, apiPath) {
				handler.ServeHTTP(response, request)
			}
		}))
		t.Cleanup(server.Close)
		client := newTestClient(server.URL)
		requireBase := func(err error) {
			require.NoError(t, err, name)
			require.Equal(t, test.expected, <-bases, name)
			readCount.Store(0)
		}
		requireBase(client.SetDraining(t.Context(), cluster.SiteA, Selection{Name: "a-1"}, true, false))
		requireBase(client.SetDraining(t.Context(), cluster.SiteA, Selection{Name: "a-1", Disk: "/disk"}, false, false))
		requireBase(client.SetResyncLimits(t.Context(), cluster.SiteA, protocol.ResyncLimits{ReserveDays: new(1)}))
	}
}

func recordBase[Request any](server *rpc.Server, method protocol.Method[Request, protocol.Empty], bases chan<- *uint64, getBase func(Request) *uint64) {
	rpc.Handle(server, method, func(_ context.Context, request Request) (protocol.Empty, error) {
		bases <- getBase(request)
		return protocol.Empty{}, nil
	})
}
