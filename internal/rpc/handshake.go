package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/socket"
)

// Options configure a process's clients and servers.
type Options struct {
	Credentials *identity.Credentials
	// PlaintextSiteData sends object bytes between nodes of one site with checksums instead of TLS, if both ends set it.
	// That more than halves the CPU time of a hop. It is off by default, because the connection is then neither private
	// nor authenticated after its handshake; turn it on only in a trusted network. See journal/rpc-transport.md.
	PlaintextSiteData bool
	// LinkProxy, if set, is the address of an HTTP CONNECT proxy for all connections to the other site.
	LinkProxy string
}

// The ALPN names carry the wire format's version.
const (
	protocolEncrypted = "haystore/2"
	protocolPlain     = "haystore-plain/2"
	// protocolUrgent is never negotiated. It lets a directory member's handshake pass those of the nodes, which
	// all dial while an election is needed. It is not authenticated, and grants nothing else.
	protocolUrgent = "haystore-urgent"

	handshakeTimeout = 10 * time.Second
)

// keepAlive drops a connection to a dead machine after two minutes.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Minute, Interval: 15 * time.Second, Count: 4}

// dialStream connects within ctx, and performs the handshake within handshakeCtx.
func (o Options) dialStream(ctx, handshakeCtx context.Context, target poolKey) (*Stream, error) {
	deadline := time.Now().Add(handshakeTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	handshakeCtx, cancelHandshake := context.WithDeadline(handshakeCtx, deadline)
	defer cancelHandshake()
	self := o.Credentials.Identity
	address := target.endpoint.Address
	useProxy := target.endpoint.Site != self.Site && o.LinkProxy != ""
	if useProxy {
		address = o.LinkProxy
	}
	dialer := net.Dialer{KeepAliveConfig: keepAlive}
	if target.isUnpaced {
		dialer.Control = socket.DisablePacing
	}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	var stream *Stream
	if useProxy {
		err = runInterruptibly(ctx, conn, func() error { return requestTunnel(conn, target.endpoint.Address) })
	}
	if err == nil {
		err = runInterruptibly(handshakeCtx, conn, func() (err error) {
			stream, err = o.handshakeAsClient(conn, target)
			return err
		})
	}
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("handshake: %w", err)
	}
	return stream, nil
}

// runInterruptibly closes conn if ctx ends during step.
func runInterruptibly(ctx context.Context, conn net.Conn, step func() error) error {
	stopInterrupt := context.AfterFunc(ctx, func() { _ = conn.Close() })
	err := step()
	if !stopInterrupt() {
		return context.Cause(ctx)
	}
	return err
}

func requestTunnel(conn net.Conn, address string) error {
	if _, err := fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", address); err != nil {
		return err
	}
	// The reader cannot consume tunnelled bytes, because a TLS server sends nothing before the client's hello.
	response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodConnect}) //nolint:bodyclose // the body is the tunnel
	if err != nil {
		return fmt.Errorf("read link proxy's response: %w", err)
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("link proxy answered %q", response.Status)
	}
	return nil
}

func (o Options) handshakeAsClient(conn net.Conn, target poolKey) (*Stream, error) {
	config := o.Credentials.NewTLSConfig()
	config.ServerName = identity.Identity{
		Cluster: o.Credentials.Identity.Cluster, Site: target.endpoint.Site, Role: target.role,
	}.String()
	config.NextProtos = []string{protocolEncrypted}
	if target.allowPlain {
		config.NextProtos = append(config.NextProtos, protocolPlain)
	}
	if o.Credentials.Identity.Role == identity.Directory {
		config.NextProtos = append(config.NextProtos, protocolUrgent)
	}
	batcher := &batchingSocket{Conn: socket.Wrap(conn)}
	encrypted := tls.Client(batcher, config)
	if err := encrypted.Handshake(); err != nil {
		return nil, err
	}
	if encrypted.ConnectionState().NegotiatedProtocol != protocolPlain {
		return newEncryptedStream(batcher, encrypted), nil
	}
	// Plaintext sent before the server's confirmation could end up in its TLS read buffer.
	if _, err := io.ReadFull(encrypted, make([]byte, 1)); err != nil {
		return nil, err
	}
	return newPlainStream(batcher.Conn), nil
}

func (o Options) handshakeAsServer(conn net.Conn, slots *semaphore.Weighted) (*Stream, identity.Identity, error) {
	config := o.Credentials.NewTLSConfig()
	config.NextProtos = []string{protocolPlain, protocolEncrypted}
	if !o.PlaintextSiteData {
		config.NextProtos = []string{protocolEncrypted}
	}
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
	defer func() { _ = conn.SetDeadline(time.Time{}) }()
	batcher := &batchingSocket{Conn: socket.Wrap(conn)}
	gate := &gatedConn{Conn: batcher}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !slices.Contains(hello.SupportedProtos, protocolUrgent) {
			gate.slots = slots
			gate.acquireSlot()
		}
		return nil, nil //nolint:nilnil // keeps the configuration
	}
	encrypted := tls.Server(gate, config)
	err := encrypted.Handshake()
	gate.removeGate()
	if err != nil {
		return nil, identity.Identity{}, err
	}
	state := encrypted.ConnectionState()
	caller, err := identity.ParseIdentity(state.PeerCertificates[0])
	if err != nil {
		return nil, caller, err
	}
	if state.NegotiatedProtocol != protocolPlain {
		return newEncryptedStream(batcher, encrypted), caller, nil
	}
	if caller.Site != o.Credentials.Identity.Site {
		return nil, caller, fmt.Errorf("%s requested plaintext across the link", caller)
	}
	_, err = encrypted.Write([]byte{0})
	return newPlainStream(batcher.Conn), caller, err
}

// IsHandshakeRefused reports whether a call failed because a running peer sent a TLS alert, as one with another
// wire protocol does.
func IsHandshakeRefused(err error) bool {
	operation, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && operation.Op == "remote error"
}
