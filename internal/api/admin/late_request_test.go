package admin

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/socket"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// fakeClientSocket is a socket.Emulated whose client closes it when isClosed is set.
type fakeClientSocket struct {
	net.Conn
	socket.Emulated
	isClosed atomic.Bool
}

func (s *fakeClientSocket) GetState() (state socket.State) {
	if s.isClosed.Load() {
		state.Peer = socket.PeerFinished
	}
	return state
}

func TestAbandonedChangeIsNotExecuted(t *testing.T) {
	const revision = 42
	client, updates := &fakeClientSocket{}, make(chan protocol.TenantRequest, 10)
	var closesDuringRead atomic.Bool
	handler := newNodeHandler(rpctest.NewCluster(t), func(_ cluster.Site, server *rpc.Server) {
		tenants := []metadata.Tenant{{Name: "chat", Visibility: metadata.Setting[metadata.Visibility]{Revision: revision}}}
		rpc.Handle(server, protocol.ListTenants, func(context.Context, protocol.Empty) (protocol.ListTenantsResponse, error) {
			client.isClosed.Store(closesDuringRead.Load())
			return protocol.ListTenantsResponse{Tenants: tenants}, nil
		})
		rpc.Handle(server, protocol.UpdateTenant, func(_ context.Context, request protocol.TenantRequest) (protocol.TenancyChange, error) {
			updates <- request
			return protocol.TenancyChange{Records: metadata.TenancyRecords{Tenants: tenants}}, nil
		})
	})
	sendChange := func(method, path string) string {
		ctx := httpserver.WithClientSocket(t.Context(), socket.Wrap(client))
		request := httptest.NewRequestWithContext(ctx, method, apiPath+"/sites/a"+path, strings.NewReader("{}"))
		request.Header.Set("Authorization", "Bearer "+adminToken)
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		return response.Body.String()
	}
	for path, expected := range map[string]int64{"/tenants/chat": revision, "/tenants/chat?revision=7": 7} {
		require.Contains(t, sendChange(http.MethodPatch, path), "in_both_sites")
		require.Equal(t, &expected, (<-updates).BaseRevision)
	}
	closesDuringRead.Store(true)
	require.Contains(t, sendChange(http.MethodPatch, "/tenants/chat"), "not executed")
	require.Empty(t, updates)
	require.Contains(t, sendChange(http.MethodDelete, "/nodes/a-1/drain"), "not executed")
	require.Contains(t, sendChange(http.MethodPut, resyncLimitsPath), "not executed")
}

func TestClientSendsTheRevisionThatItHasRead(t *testing.T) {
	handler := newNodeHandler(rpctest.NewCluster(t), func(_ cluster.Site, server *rpc.Server) {
		rpc.Handle(server, protocol.ListTenants, func(context.Context, protocol.Empty) (protocol.ListTenantsResponse, error) {
			return protocol.ListTenantsResponse{Tenants: []metadata.Tenant{{Name: "chat", Visibility: metadata.Setting[metadata.Visibility]{Revision: 42}}}}, nil
		})
	})
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method != http.MethodPatch:
			handler.ServeHTTP(response, request)
		case request.URL.RawQuery == "revision=42":
			_, _ = response.Write([]byte("{}"))
		default:
			response.WriteHeader(http.StatusBadRequest)
		}
	}))
	defer server.Close()
	_, err := newTestClient(server.URL).UpdateTenant(t.Context(), cluster.SiteA, "chat", protocol.TenantSettings{})
	require.NoError(t, err)
}
