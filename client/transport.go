package client

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/mipic/haystore/client/internal/readpool"
	"github.com/mipic/haystore/internal/sys/hostdial"
)

const (
	// idleConnectionTimeout is just below a gateway's default idle_timeout.
	idleConnectionTimeout  = 110 * time.Second
	maxIdleConnectionCount = 4096
	dialTimeout            = 2 * time.Second
)

// NewTransport returns the transport of writes, for callers that adjust it and set Options.Transport.
func NewTransport() *http.Transport {
	return &http.Transport{
		Proxy:                 http.ProxyFromEnvironment,
		DialContext:           dialGateway,
		MaxIdleConns:          maxIdleConnectionCount,
		MaxIdleConnsPerHost:   maxIdleConnectionCount,
		IdleConnTimeout:       idleConnectionTimeout,
		ExpectContinueTimeout: time.Second,
		DisableCompression:    true,
	}
}

// defaultTransport sends reads through a pool that needs no goroutines, unless they go to a proxy.
type defaultTransport struct {
	reads   *readpool.Pool
	general *http.Transport
}

func newDefaultTransport(options Options) *defaultTransport {
	general := NewTransport()
	general.TLSClientConfig, general.TLSHandshakeTimeout = options.TLSConfig, options.StallTimeout
	return &defaultTransport{general: general, reads: &readpool.Pool{
		Dial: dialGateway, TLSConfig: options.TLSConfig, HandshakeTimeout: options.StallTimeout,
		IdleTimeout: idleConnectionTimeout, MaxIdleCount: maxIdleConnectionCount,
	}}
}

func (t *defaultTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if isRead := request.Method == http.MethodGet || request.Method == http.MethodHead; isRead && (request.URL.Scheme == "http" || request.URL.Scheme == "https") {
		if proxy, err := t.general.Proxy(request); proxy == nil && err == nil {
			return t.reads.RoundTrip(request)
		}
	}
	return t.general.RoundTrip(request)
}

func (t *defaultTransport) CloseIdleConnections() {
	t.reads.CloseIdleConnections()
	t.general.CloseIdleConnections()
}

// dialGateway does not count the lookup of a name toward its timeout.
func dialGateway(ctx context.Context, _, address string) (net.Conn, error) {
	return hostdial.Default.Dial(ctx, net.Dialer{Timeout: dialTimeout}, address)
}
