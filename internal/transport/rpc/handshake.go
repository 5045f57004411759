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
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/hostdial"
	"github.com/mipic/haystore/internal/sys/socket"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/identity"
)

// Options configure a process's clients and servers.
type Options struct {
	Credentials *identity.Credentials
	// PlaintextSiteData sends object bytes between nodes of one site with checksums instead of TLS, if both ends set it.
	// That halves the CPU time of a hop. It is off by default, because the connection is then neither private
	// nor authenticated after its handshake; turn it on only in a trusted network. See journal/decisions/transport/rpc-transport.md.
	PlaintextSiteData bool
	// LinkProxy, if set, is the address of an HTTP CONNECT proxy for all connections to the other site.
	LinkProxy string
	// Dial defaults to DialTCP.
	Dial DialFunc
	// AcceptsAnyGeneration is for a tool that does not follow substitutions, and applies until the credentials know of one.
	// The servers still check its own generation.
	AcceptsAnyGeneration bool
}

// DialTarget describes a connection to open.
type DialTarget struct {
	// Address is PeerAddress, or the link proxy that leads there.
	Address, PeerAddress string
	// IsUnpaced is set for a method with the flag Unpaced.
	IsUnpaced bool
	// IsBudgeted is set for a method with the flag Budgeted whose peer is in the other site.
	IsBudgeted bool
}

// DialFunc opens a connection.
type DialFunc func(context.Context, DialTarget) (net.Conn, error)

// DialTCP is the DialFunc of the operating system.
func DialTCP(ctx context.Context, target DialTarget) (net.Conn, error) {
	dialer := net.Dialer{KeepAliveConfig: keepAlive}
	if target.IsUnpaced {
		dialer.Control = socket.DisablePacing
	} else if target.IsBudgeted {
		dialer.Control = socket.FixReceiveWindow
	}
	return hostdial.Default.Dial(ctx, dialer, target.Address)
}

// The ALPN names carry the wire format's version.
const (
	protocolEncrypted   = "haystore/2"
	protocolPlain       = "haystore-plain/2"
	protocolMultiplexed = "haystore-multiplexed/2"
	// protocolQuiet is protocolMultiplexed without traffic while no call runs, and with calls from both ends.
	protocolQuiet = "haystore-multiplexed/3"
)

const (
	// connectTimeout ends a dial before TCP's backoff delays it by more than a second or two after a partition has healed.
	connectTimeout = 3 * time.Second
	// handshakeTimeout is long, because a busy peer that had to repeat handshakes would never catch up.
	handshakeTimeout = 10 * time.Second
	// A process begins handshakes with the nodes of its site at this rate, which takes about a fifth of a core.
	// Leases and the link's probes have few peers, and do not wait.
	handshakesPerSecond = 500
	handshakeBurst      = 250
)

// keepAlive drops a connection to a dead machine after two minutes.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Minute, Interval: 15 * time.Second, Count: 4}

// dialStream returns a connection that suits calls with flags.
func (c *Client) dialStream(ctx context.Context, target peerKey, flags protocol.Flags, extraProtocols ...string) (stream *Stream, err error) {
	credentials := c.options.Credentials
	peerLifetime, isFenceable := credentials.WatchPeerGeneration(), target.endpoint.Site != credentials.Identity.Site && !target.isAnyGeneration
	if isFenceable && credentials.IsStandby() {
		return nil, identity.ErrStandby
	}
	conn, err := c.options.connectSocket(ctx, target, flags)
	if err != nil {
		return nil, err
	}
	if err := c.waitForHandshake(ctx, target); err != nil {
		_ = conn.Close()
		return nil, err
	}
	c.handshakeCount.Add(1)
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	err = runInterruptibly(ctx, conn, func() (err error) {
		stream, err = c.options.handshakeAsClient(conn, target, flags, extraProtocols...)
		return err
	})
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("handshake: %w", err)
	}
	if isFenceable {
		stream.closeAtEnd(peerLifetime)
	}
	return stream, nil
}

// waitForHandshake follows the TCP connect, so that dials to dead nodes delay no others.
func (c *Client) waitForHandshake(ctx context.Context, target peerKey) error {
	if !target.isLocalNode(c.GetIdentity()) {
		return nil
	}
	reservation := c.handshakeLimiter.Reserve()
	delay := reservation.Delay()
	if delay > handshakeTimeout/2 {
		reservation.Cancel()
		return errcode.Errorf(errcode.Overloaded, "a handshake would wait %v at the limit of %d per second", delay, handshakesPerSecond)
	}
	if delay > 0 {
		wakeup.Sleep(ctx, delay)
	}
	return context.Cause(ctx)
}

func (o Options) connectSocket(ctx context.Context, target peerKey, flags protocol.Flags) (conn net.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	address := target.endpoint.Address
	useProxy := target.endpoint.Site != o.Credentials.Identity.Site && o.LinkProxy != ""
	if useProxy {
		address = o.LinkProxy
	}
	if o.Dial == nil {
		o.Dial = DialTCP
	}
	conn, err = o.Dial(ctx, DialTarget{Address: address, PeerAddress: target.endpoint.Address, IsUnpaced: flags&protocol.Unpaced != 0, IsBudgeted: target.isBudgeted})
	if err != nil || !useProxy {
		return conn, err
	}
	if err := runInterruptibly(ctx, conn, func() error { return requestTunnel(conn, target.endpoint.Address) }); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

// runInterruptibly closes conn if ctx ends during step.
func runInterruptibly(ctx context.Context, conn io.Closer, step func() error) error {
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

func (o Options) handshakeAsClient(conn net.Conn, target peerKey, flags protocol.Flags, extraProtocols ...string) (*Stream, error) {
	config := o.Credentials.NewTLSConfig()
	config.ServerName = identity.Identity{
		Cluster: o.Credentials.Identity.Cluster, Site: target.endpoint.Site, Role: target.role,
	}.String()
	if !target.isAnyGeneration {
		config.VerifyConnection = o.verifyServerGeneration
	}
	config.NextProtos = []string{protocolEncrypted}
	if flags&protocol.Multiplexed != 0 {
		config.NextProtos = []string{protocolMultiplexed}
	} else if flags&protocol.BulkData != 0 && o.PlaintextSiteData && target.endpoint.Site == o.Credentials.Identity.Site {
		config.NextProtos = append(config.NextProtos, protocolPlain)
	}
	config.NextProtos = append(append(config.NextProtos, extraProtocols...), versionProtocol)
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

func (o Options) handshakeAsServer(conn net.Conn) (_ *Stream, caller remoteCaller, err error) {
	config := o.Credentials.NewTLSConfig()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		caller.newestVersion, caller.address = parseNewestVersion(hello.SupportedProtos), parseCallerAddress(hello.SupportedProtos)
		return config, nil
	}
	config.NextProtos = []string{protocolPlain, protocolEncrypted, protocolQuiet, protocolMultiplexed}
	if !o.PlaintextSiteData {
		config.NextProtos = config.NextProtos[1:]
	}
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
	defer func() { _ = conn.SetDeadline(time.Time{}) }()
	batcher := &batchingSocket{Conn: socket.Wrap(conn)}
	encrypted := tls.Server(batcher, config)
	if err := encrypted.Handshake(); err != nil {
		return nil, caller, err
	}
	state := encrypted.ConnectionState()
	caller.Identity, err = identity.ParseIdentity(state.PeerCertificates[0])
	if err != nil {
		return nil, caller, err
	}
	if state.NegotiatedProtocol != protocolPlain {
		return newEncryptedStream(batcher, encrypted), caller, nil
	}
	if caller.Site != o.Credentials.Identity.Site {
		return nil, caller, fmt.Errorf("%s requested plaintext across the link", caller.Identity)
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
