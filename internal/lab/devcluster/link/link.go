// Package link emulates the network between two sites as an HTTP CONNECT proxy.
//
// It delays and paces byte streams; it does not model packets. A cut holds bytes, closes and new connections
// until it heals, which is all that an application sees of a TCP connection whose packets are dropped.
package link

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	requestTimeout  = 10 * time.Second
	maxRequestBytes = 4096
	// acceptBackoff is the delay after a failed accept, such as one that found no free file descriptor.
	acceptBackoff = 50 * time.Millisecond
)

// Link is an emulated link. The zero value forwards at once, and allows no target.
type Link struct {
	// AllowsAnyLoopback permits targets on every loopback address, instead of only on 127.0.0.1.
	AllowsAnyLoopback bool

	// directions is indexed by the sending site.
	directions  [2]direction
	tunnelCount atomic.Int64

	mutex       sync.Mutex
	conditions  Conditions
	targetPorts map[uint16]cluster.Site
}

// SetTargetPorts replaces the loopback ports to which tunnels may lead, each with the site that it belongs to.
func (l *Link) SetTargetPorts(ports map[uint16]cluster.Site) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.targetPorts = ports
}

// SetConditions takes effect on established connections too.
func (l *Link) SetConditions(conditions Conditions) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.conditions = conditions
	for site := range l.directions {
		l.directions[site].applyConditions(conditions, conditions.CutFrom[site])
	}
}

// GetStatus returns the current conditions and counters.
func (l *Link) GetStatus() Status {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return Status{
		Conditions:  l.conditions,
		BytesFrom:   [2]int64{l.directions[0].deliveredBytes.Load(), l.directions[1].deliveredBytes.Load()},
		TunnelCount: l.tunnelCount.Load(),
	}
}

// Serve proxies the connections that the processes of source open, until ctx ends. It closes listener.
func (l *Link) Serve(ctx context.Context, listener *net.TCPListener, source cluster.Site) {
	var tunnels sync.WaitGroup
	defer tunnels.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for ctx.Err() == nil {
		client, err := listener.AcceptTCP()
		if err != nil {
			time.Sleep(acceptBackoff)
			continue
		}
		tunnels.Go(func() { l.serveTunnel(ctx, client, source) })
	}
}

func (l *Link) serveTunnel(ctx context.Context, client *net.TCPConn, source cluster.Site) {
	l.tunnelCount.Add(1)
	defer l.tunnelCount.Add(-1)
	ctx, closeSockets := context.WithCancel(ctx)
	defer closeSockets()
	context.AfterFunc(ctx, func() { _ = client.Close() })
	outbound, inbound := &l.directions[source], &l.directions[source.GetPeer()]

	target, err := l.readTarget(client, source.GetPeer())
	if err != nil {
		_, _ = fmt.Fprintf(client, "HTTP/1.1 403 Forbidden\r\nConnection: close\r\n\r\n%v\n", err)
		return
	}
	// The round trip stands for the TCP handshake. A client that gives up during a cut frees its socket.
	stopWatching := watchForClose(client, closeSockets)
	if outbound.sendSignal(ctx) != nil {
		return
	}
	server, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(target))
	if err == nil {
		context.AfterFunc(ctx, func() { _ = server.Close() })
	}
	if inbound.sendSignal(ctx) != nil {
		return
	}
	stopWatching()
	if err != nil {
		_, _ = io.WriteString(client, "HTTP/1.1 502 Connection refused\r\n\r\n")
		return
	}
	_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")

	// The cluster's processes never half-close, so the arrival of either side's close ends the tunnel.
	var pipes sync.WaitGroup
	pipes.Go(func() { outbound.forwardBytes(ctx, client, server); closeSockets() })
	pipes.Go(func() { inbound.forwardBytes(ctx, server, client); closeSockets() })
	pipes.Wait()
}

// readTarget reads a CONNECT request, and refuses any target but a loopback port of the cluster in site.
func (l *Link) readTarget(client net.Conn, site cluster.Site) (netip.AddrPort, error) {
	_ = client.SetReadDeadline(time.Now().Add(requestTimeout))
	request, err := http.ReadRequest(bufio.NewReader(io.LimitReader(client, maxRequestBytes)))
	_ = client.SetReadDeadline(time.Time{})
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("read request: %w", err)
	}
	if request.Method != http.MethodConnect {
		return netip.AddrPort{}, fmt.Errorf("method is %s, expected CONNECT", request.Method)
	}
	target, err := netip.ParseAddrPort(request.Host)
	l.mutex.Lock()
	owner, isKnown := l.targetPorts[target.Port()]
	l.mutex.Unlock()
	isAllowed := target.Addr() == netip.AddrFrom4([4]byte{127, 0, 0, 1}) || l.AllowsAnyLoopback && target.Addr().IsLoopback()
	if err != nil || !isAllowed || !isKnown || owner != site {
		return netip.AddrPort{}, fmt.Errorf("target %q is not an internal address of site %s", request.Host, site)
	}
	return target, nil
}

// watchForClose calls onClose if the client closes or sends anything before stop is called.
func watchForClose(client net.Conn, onClose func()) (stop func()) {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		if _, err := client.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			onClose()
		}
	}()
	return func() {
		_ = client.SetReadDeadline(time.Unix(1, 0))
		<-finished
		_ = client.SetReadDeadline(time.Time{})
	}
}
