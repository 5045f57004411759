package client

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// Reads of up to maxPacedReadBytes may open initialConnectionLimit connections to a gateway at once. While more of
	// them wait, that limit grows by a factor of e in each limitGrowthTime.
	maxPacedReadBytes      = 1 << 20
	initialConnectionLimit = 16
	limitGrowthTime        = 2 * time.Second
)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// pacedDialer keeps a burst of small reads, such as the backlog of a failover, from opening a connection each, which would
// overload the gateway. While a request's dial waits, http.Transport gives it the next idle connection.
// See journal/decisions/gateway/dark-site.md.
type pacedDialer struct {
	dial  dialFunc
	mutex sync.Mutex
	hosts map[string]*pacedHost
}

// pacedHost exists while it has a connection or a dial. The dialer's mutex guards its counts.
type pacedHost struct {
	userCount, connectionCount, connectionLimit int
	// growthPermit is held by the dial that is admitted next. It guards growthTimer.
	growthPermit chan struct{}
	growthTimer  <-chan time.Time
	closed       wakeup.Signal
}

type pacingKey struct{}

// withPacedDial marks the context of a request. Its dial is abandoned at the call of endRequest.
func withPacedDial(ctx context.Context) (_ context.Context, endRequest func()) {
	// http.Transport passes the values of a request's context to the dial, but not its cancellation.
	requestCtx, endRequest := context.WithCancel(context.Background())
	return context.WithValue(ctx, pacingKey{}, requestCtx), endRequest
}

func newPacedDialer(dial dialFunc) *pacedDialer {
	return &pacedDialer{dial: dial, hosts: map[string]*pacedHost{}}
}

func (d *pacedDialer) dialContext(ctx context.Context, network, address string) (net.Conn, error) {
	requestCtx, isPaced := ctx.Value(pacingKey{}).(context.Context)
	if !isPaced {
		return d.dial(ctx, network, address)
	}
	host := d.joinHost(address)
	if !d.admitDial(requestCtx, host) {
		d.leaveHost(address, 0)
		return nil, requestCtx.Err()
	}
	connection, err := d.dial(ctx, network, address)
	if err != nil {
		d.leaveHost(address, 1)
		return nil, err
	}
	return &pacedConn{connection, sync.OnceFunc(func() { d.leaveHost(address, 1) })}, nil
}

func (d *pacedDialer) joinHost(address string) *pacedHost {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hosts[address] == nil {
		d.hosts[address] = &pacedHost{connectionLimit: initialConnectionLimit, growthPermit: make(chan struct{}, 1), closed: wakeup.NewSignal()}
	}
	d.hosts[address].userCount++
	return d.hosts[address]
}

func (d *pacedDialer) leaveHost(address string, connectionCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	host := d.hosts[address]
	host.connectionCount -= connectionCount
	host.closed.Notify()
	if host.userCount--; host.userCount == 0 {
		delete(d.hosts, address)
	}
}

// admitDial counts one more connection to host, unless ctx ends first.
func (d *pacedDialer) admitDial(ctx context.Context, host *pacedHost) bool {
	if d.tryAdmitDial(host, 0) == 0 {
		return true
	}
	select {
	case host.growthPermit <- struct{}{}:
		defer func() { <-host.growthPermit }()
	case <-ctx.Done():
		return false
	}
	// The connection is added even if this request ends meanwhile, or the limit would not grow under short requests.
	for growth := 0; ; {
		delay := d.tryAdmitDial(host, growth)
		if delay == 0 {
			return true
		}
		if host.growthTimer == nil {
			host.growthTimer = time.After(delay)
		}
		select {
		case <-host.growthTimer:
			host.growthTimer, growth = nil, 1
		case <-host.closed:
		}
	}
}

// tryAdmitDial raises the limit by growth, and counts one more connection. If that exceeds the limit, it returns the
// delay of the next growth instead.
func (d *pacedDialer) tryAdmitDial(host *pacedHost, growth int) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if host.connectionLimit += growth; host.connectionCount >= host.connectionLimit {
		return limitGrowthTime / time.Duration(host.connectionLimit)
	}
	host.connectionCount++
	return 0
}

type pacedConn struct {
	net.Conn
	release func()
}

func (c *pacedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}
