package harness

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// UsesTLS gives every gateway and balancer TLS, and makes clients use HTTP/2 unless GODEBUG has http2client=0. It is off
// in CI, where a pause during a handshake would look like a dark gateway. Set BALANCER_TLS=1 after a change of a
// balancer's configuration: journal/decisions/gateway/balancer-tls.md.
var UsesTLS = os.Getenv("BALANCER_TLS") != ""

// EncodeLoopbackCertificate returns the self-signed certificate of package httptest, and its key. It is valid for
// 127.0.0.1 and example.com.
func EncodeLoopbackCertificate() []byte {
	server := httptest.NewTLSServer(nil)
	server.Close()
	key, _ := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey) // the type is supported
	return slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
}

var getLoopbackCertificatePath = sync.OnceValue(func() string {
	path := filepath.Join(buildDirectory, "loopback.pem")
	if err := os.WriteFile(path, EncodeLoopbackCertificate(), 0o600); err != nil {
		panic(err)
	}
	return path
})

// trustLoopbackCertificate applies to this process and its children.
func trustLoopbackCertificate() {
	if err := os.Setenv("SSL_CERT_FILE", getLoopbackCertificatePath()); err != nil {
		panic(err)
	}
}

// StartFakeGateway starts server, with TLS if UsesTLS is set.
func StartFakeGateway(server *httptest.Server) *httptest.Server {
	if UsesTLS {
		return StartTLSGateway(server)
	}
	server.Start()
	return server
}

// StartTLSGateway starts server with TLS. Like a gateway, it answers a health check without TLS too.
func StartTLSGateway(server *httptest.Server) *httptest.Server {
	server.Listener, server.Config.ErrorLog = healthCheckListener{server.Listener, server.Config.Handler}, log.New(io.Discard, "", 0)
	server.StartTLS()
	return server
}

type healthCheckListener struct {
	net.Listener
	handler http.Handler
}

func (l healthCheckListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &healthCheckConn{Conn: conn, handler: l.handler}, err
}

// healthCheckConn answers a health check in its first Read.
type healthCheckConn struct {
	net.Conn
	handler http.Handler
	isUsed  bool
}

func (c *healthCheckConn) Read(destination []byte) (int, error) {
	count, err := c.Conn.Read(destination)
	isFirst := !c.isUsed
	if c.isUsed = true; !isFirst || !bytes.HasPrefix(destination[:count], []byte("GET /readyz")) {
		return count, err
	}
	request, recorder := httptest.NewRequest(http.MethodGet, string(bytes.Fields(destination[:count])[1]), nil), httptest.NewRecorder()
	c.handler.ServeHTTP(recorder, request)
	return 0, cmp.Or(recorder.Result().Write(c.Conn), io.EOF)
}

// NewFakeGateway is httptest.NewServer by StartFakeGateway.
func NewFakeGateway(handler http.Handler) *httptest.Server {
	return StartFakeGateway(httptest.NewUnstartedServer(handler))
}

// RawConn is a connection for HTTP/1.1.
type RawConn interface {
	net.Conn
	CloseWrite() error
}

// DialURL connects to a URL without a path.
func DialURL(url string) (RawConn, error) {
	scheme, address, _ := strings.Cut(url, "://")
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return nil, err
	} else if scheme == "http" {
		return conn.(*net.TCPConn), nil
	}
	secured := tls.Client(conn, &tls.Config{ServerName: "127.0.0.1"})
	if err := secured.Handshake(); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return securedConn{secured}, nil
}

type securedConn struct{ *tls.Conn }

// CloseWrite also shuts down the socket.
func (c securedConn) CloseWrite() error {
	return errors.Join(c.Conn.CloseWrite(), c.NetConn().(*net.TCPConn).CloseWrite())
}
