package rpctest

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/mipic/haystore/internal/transport/rpc"
)

// NewHTTPServer is httptest.NewUnstartedServer on n.
func (n *Network) NewHTTPServer(handler http.Handler) *httptest.Server {
	return &httptest.Server{Listener: n.Listen("server:0"), Config: &http.Server{Handler: handler}}
}

// NewHTTPTransport returns a transport that dials on n. Its idle connections end with the test.
func (n *Network) NewHTTPTransport(t testing.TB) *http.Transport {
	transport := &http.Transport{ExpectContinueTimeout: time.Second, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return n.Dial(ctx, rpc.DialTarget{Address: address})
	}}
	t.Cleanup(transport.CloseIdleConnections)
	return transport
}
