package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/httpserver"
)

// healthPaths are served on every listener.
var healthPaths = []string{"/healthz", "/readyz", "/startupz"}

func (p *process) allowsPlainTokens(listener net.Listener) bool {
	return p.secrets.config.AllowPlainHTTP || listener.Addr().(*net.TCPAddr).IP.IsLoopback()
}

// splitAdminListener binds admin_listen, if it is set. It returns what remains for http_listen, and the stage that serves the rest.
func (n *node) splitAdminListener(operatorHandler http.Handler) (public http.Handler, serveAdmin stage, err error) {
	if n.config.AdminListen == "" {
		return operatorHandler, nil, nil
	}
	listener, err := n.Listen("tcp", n.config.AdminListen)
	if err != nil {
		return nil, nil, fmt.Errorf("admin_listen: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/", serveUnknownPath)
	for _, path := range healthPaths {
		mux.Handle(path, operatorHandler)
	}
	return mux, stage{func(ctx context.Context) error {
		return n.serveWithoutGateway(ctx, listener, markAdminListener(operatorHandler))
	}}, nil
}

// serveUnknownPath has its own code, so that a client with a wrong base URL does not take an object for deleted.
func serveUnknownPath(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodHead { // without a body, clients take a 404 with the type of JSON for "not_found"
		w.Header().Set("Cache-Control", "no-store")
		w.WriteHeader(http.StatusNotFound)
		return
	}
	auth.WriteError(w, http.StatusNotFound, "unknown_path", "no such endpoint")
}

// serveWithoutGateway serves a node's operator endpoints, with HTTPS if the gateway's certificate is set.
func (n *node) serveWithoutGateway(ctx context.Context, listener net.Listener, handler http.Handler) error {
	if !n.config.Gateway.UsesTLS() {
		return n.serveOperatorHTTP(ctx, listener, handler)
	}
	tlsConfig, err := httpserver.NewTLSConfig(n.config.Gateway.TLSCertificateFile, n.config.Gateway.TLSKeyFile, n.logger)
	if err != nil {
		return err
	}
	return n.serveHTTP(ctx, tls.NewListener(limitConnections(listener), tlsConfig), handler)
}

// serveOperatorHTTP serves handler without TLS. Where tokens would cross the network, it serves only healthPaths and the metrics.
func (p *process) serveOperatorHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	return p.serveHTTP(ctx, limitConnections(listener), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if p.allowsPlainTokens(listener) || r.URL.Path == "/metrics" || slices.Contains(healthPaths, r.URL.Path) {
			handler.ServeHTTP(w, r)
			return
		}
		auth.WriteError(w, http.StatusForbidden, "forbidden", "this endpoint needs HTTPS, a loopback http_listen, or security.allow_plain_http = true")
	}))
}

// refuseObjectPaths answers the gateway's API with a retryable error, since 404 would say that an object is deleted.
func refuseObjectPaths(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		isS3 := strings.HasPrefix(r.Header.Get("Authorization"), "AWS") || r.URL.Query().Has("X-Amz-Algorithm") || r.URL.Query().Has("AWSAccessKeyId")
		for _, prefix := range []string{"/v1/objects", "/v1/uploads", "/v1/upload-urls", "/v1/deletes", "/readyz/uploads"} {
			if isS3 || strings.HasPrefix(r.URL.Path+"/", prefix+"/") {
				auth.WriteError(w, http.StatusServiceUnavailable, "no_gateway", "this listener is not a gateway")
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

// redirectReads sends reads of objects to the process's gateway, so that "admin export" needs only admin_listen.
func (p *process) redirectReads(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if p.gatewayURL != "" && r.Method == http.MethodGet && strings.HasPrefix(r.URL.Path, "/v1/objects/") {
			http.Redirect(w, r, strings.TrimSuffix(p.gatewayURL, "/")+r.URL.RequestURI(), http.StatusTemporaryRedirect)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (p *process) serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	evictor := &connectionEvictor{limit: getConnectionLimit(), idleSince: map[net.Conn]time.Time{}}
	handler = evictor.disableKeepAliveAtLimit(auth.AssignRequestID(p.redirectReads(refuseObjectPaths(handler))))
	server := &http.Server{
		Handler: handler, ConnState: evictor.recordState, ConnContext: attachClientSocket,
		MaxHeaderBytes: httpserver.MaxHeaderBytes, ReadTimeout: httpTimeout, IdleTimeout: httpTimeout,
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
