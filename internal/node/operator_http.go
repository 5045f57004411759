package node

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"

	"github.com/mipic/haystore/internal/auth"
	"github.com/mipic/haystore/internal/gateway/httpserver"
)

// tokenlessPaths are served on any listener.
var tokenlessPaths = []string{"/healthz", "/readyz", "/startupz", "/metrics"}

// serveWithoutGateway serves a store-only node's operator endpoints, with HTTPS if the gateway's certificate is set.
func (n *node) serveWithoutGateway(ctx context.Context, handler http.Handler) error {
	if !n.config.Gateway.UsesTLS() {
		return n.serveOperatorHTTP(ctx, handler)
	}
	tlsConfig, err := httpserver.NewTLSConfig(n.config.Gateway.TLSCertificateFile, n.config.Gateway.TLSKeyFile, n.logger)
	if err != nil {
		return err
	}
	return serveHTTP(ctx, tls.NewListener(n.httpListener, tlsConfig), handler)
}

// serveOperatorHTTP serves handler without TLS. Where tokens would cross the network, it serves only tokenlessPaths.
func (p *process) serveOperatorHTTP(ctx context.Context, handler http.Handler) error {
	return serveHTTP(ctx, p.httpListener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if p.allowsPlainTokens || slices.Contains(tokenlessPaths, r.URL.Path) {
			handler.ServeHTTP(w, r)
			return
		}
		auth.WriteError(w, http.StatusForbidden, "forbidden", "this endpoint needs HTTPS, a loopback http_listen, or security.allow_plain_http = true")
	}))
}

func serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadTimeout: httpTimeout, IdleTimeout: httpTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
