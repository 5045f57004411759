// Package network models TCP between simulated machines: delay, silent cuts with retransmission backoff, resets and
// keep-alive. It works only inside virtual.Run.
package network

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/test/simulator/virtual"
)

const (
	// localDelay is the one-way delay within a site.
	localDelay = 100 * time.Microsecond
	// The timeouts of Linux. keepAliveTimeout follows from the settings of package rpc.
	synTimeout       = time.Second
	keepAliveTimeout = 2 * time.Minute
	acceptBacklog    = 512
)

// Network connects hosts.
type Network struct {
	// LinkDelay is the one-way delay between the sites.
	LinkDelay time.Duration
	hosts     []*Host
	cuts      []*cut
}

type cut struct {
	isCut func(sender, receiver *Host) bool
}

// AddCut drops the packets for which isCut returns true, until heal is called.
func (n *Network) AddCut(isCut func(sender, receiver *Host) bool) (heal func()) {
	added := &cut{isCut}
	n.cuts = append(n.cuts, added)
	return func() { n.cuts = slices.DeleteFunc(n.cuts, func(other *cut) bool { return other == added }) }
}

// CountCuts returns the number of cuts in force.
func (n *Network) CountCuts() int { return len(n.cuts) }

// NoSite is the site of a host that is close to all others and never cut off.
const NoSite = -1

// Host is the network stack of one machine.
type Host struct {
	Address netip.Addr
	Site    int
	// ExtraDelay is added to what the host sends.
	ExtraDelay time.Duration
	// CorruptionRate is the probability of a flipped bit in each write to a host that has a site.
	CorruptionRate float64

	network   *Network
	isOff     bool
	listeners map[uint16]*listener
	conns     []*conn
}

// AddHost returns a host with the next address.
func (n *Network) AddHost(site int) *Host {
	address := netip.AddrFrom4([4]byte{10, 0, byte(len(n.hosts) >> 8), byte(len(n.hosts))})
	host := &Host{Address: address, Site: site, network: n, listeners: map[uint16]*listener{}}
	n.hosts = append(n.hosts, host)
	return host
}

func (h *Host) isInternalPath(receiver *Host) bool {
	return h != receiver && h.Site != NoSite && receiver.Site != NoSite
}

func (h *Host) canReach(receiver *Host) bool {
	isCut := h.isInternalPath(receiver) && slices.ContainsFunc(h.network.cuts, func(c *cut) bool { return c.isCut(h, receiver) })
	return !isCut && !h.isOff && !receiver.isOff
}

func (h *Host) drawDelay(receiver *Host) time.Duration {
	delay := localDelay + rand.N(localDelay)
	if h.isInternalPath(receiver) {
		if delay += h.ExtraDelay; h.Site != receiver.Site {
			delay += h.network.LinkDelay
		}
	}
	return delay
}

// CloseSockets is the end of the host's process.
func (h *Host) CloseSockets() {
	clear(h.listeners)
	for len(h.conns) > 0 {
		_ = h.conns[0].Close()
	}
}

// ResetConnections aborts every connection, as a firewall does that has lost its state.
func (h *Host) ResetConnections() {
	for _, open := range h.conns {
		open.abort(syscall.ECONNRESET)
		open.peer.abort(syscall.ECONNRESET)
	}
}

// PowerOff drops the host's sockets without telling their peers.
func (h *Host) PowerOff() {
	h.isOff = true
	clear(h.listeners)
	for _, open := range h.conns {
		open.abort(net.ErrClosed)
		startTimer(keepAliveTimeout, func() { open.peer.abort(syscall.ETIMEDOUT) })
	}
	h.conns = nil
}

// PowerOn makes the host answer packets again.
func (h *Host) PowerOn() { h.isOff = false }

// startTimer acts for the kernel, so a pause of the calling process does not delay run.
func startTimer(delay time.Duration, run func()) {
	virtual.MainProcess.RunInside(func() { time.AfterFunc(delay, run) })
}

// Dial has the signature of net.Dialer.DialContext.
func (h *Host) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	target, err := netip.ParseAddrPort(address)
	index := slices.IndexFunc(h.network.hosts, func(other *Host) bool { return other.Address == target.Addr() })
	if err != nil || index < 0 {
		return nil, newError("dial", syscall.EHOSTUNREACH)
	}
	remote := h.network.hosts[index]
	for backoff := synTimeout; ; backoff *= 2 {
		if wakeup.Sleep(ctx, h.drawDelay(remote)+remote.drawDelay(h)); ctx.Err() != nil {
			return nil, newError("dial", ctx.Err())
		}
		if acceptor := remote.listeners[target.Port()]; h.canReach(remote) && remote.canReach(h) {
			if acceptor == nil {
				return nil, newError("dial", syscall.ECONNREFUSED)
			}
			if len(acceptor.accepted) < acceptBacklog {
				client, server := h.newConn(0), remote.newConn(target.Port())
				client.peer, server.peer = server, client
				acceptor.accepted <- server
				return client, nil
			}
		}
		wakeup.Sleep(ctx, backoff)
	}
}

func newError(operation string, cause error) error {
	return &net.OpError{Op: operation, Net: "tcp", Err: cause}
}

// Listen has the signature of net.Listen.
func (h *Host) Listen(_, address string) (net.Listener, error) {
	local, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	h.listeners[local.Port()] = &listener{host: h, address: local, accepted: make(chan *conn, acceptBacklog)}
	return h.listeners[local.Port()], nil
}

type listener struct {
	host     *Host
	address  netip.AddrPort
	accepted chan *conn
}

func (l *listener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-l.accepted; isOpen {
		return accepted, nil
	}
	return nil, newError("accept", net.ErrClosed)
}

func (l *listener) Close() error {
	if l.host.listeners[l.address.Port()] == l {
		delete(l.host.listeners, l.address.Port())
		close(l.accepted)
		for unaccepted := range l.accepted {
			_ = unaccepted.Close()
		}
	}
	return nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }
