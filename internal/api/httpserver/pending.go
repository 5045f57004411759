package httpserver

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/latency/admission"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/sys/socket"
)

// Clients that time out reconnect, and a connection that is opened only to be refused costs half as much as a success.
// During an overload the listener therefore keeps new connections pending, as bare descriptors, and opens them while the
// scheduler's queue for their requests is short. The kernel's accept queue stays short, so a health check is found at once.
const (
	acceptBatchSize = 128
	// maxTurnTime bounds the accepting between two turns from the scheduler.
	maxTurnTime = 250 * time.Millisecond
	// pollInterval separates the turns that open nothing.
	pollInterval = 2 * time.Millisecond
	// maxOpenInterval keeps open connections from shutting out new ones.
	maxOpenInterval = 100 * time.Millisecond
	// requestLineTimeout is how long a connection without input delays the inspection of later ones.
	requestLineTimeout = 50 * time.Millisecond
	// maxHealthCheckers bounds healthCheckers.
	maxHealthCheckers = 64
	// maxHealthCheckRate is per second and address. A balancer may send its requests from the address of its checks.
	maxHealthCheckRate = 16
)

type pendingConn struct {
	socket.RawConn
	acceptedAt time.Time
}

// pendingQueue holds connections in order of arrival.
type pendingQueue struct {
	conns    []pendingConn
	openedAt time.Time
}

// pendingConns belongs to the goroutine of Accept.
type pendingConns struct {
	*listener
	// reads has all connections of HTTPS.
	reads, writes pendingQueue
	uninspected   []pendingConn
	// isNewestFirst is set once the order of arrival would serve clients as they leave.
	isNewestFirst bool
	requestLine   [64]byte
}

// serveOverload accepts connections until none is pending.
func (l *listener) serveOverload() {
	p, scheduler := &pendingConns{listener: l}, l.options.Scheduler
	for turnStart := time.Now(); ; {
		now := time.Now()
		socket.AcceptQueued(l.Listener, min(acceptBatchSize, p.countFree()), func(conn socket.RawConn) {
			p.uninspected = append(p.uninspected, pendingConn{conn, now})
		})
		p.inspectConns(now)
		if p.countFree() < acceptBatchSize {
			p.refuseAllExpired(now)
		}
		// A full accept queue drops health checks and uploads too, so it goes before the requests of open connections.
		isBehind := min(socket.CountQueuedConnections(l.Listener), p.countFree()) >= acceptBatchSize
		if isBehind && now.Sub(turnStart) < maxTurnTime {
			scheduler.DelayRounds(turnStart.Add(maxTurnTime))
			continue
		}
		scheduler.DelayRounds(now)
		readRoom, writeRoom := scheduler.CountRoom(admission.ImageReads), scheduler.CountRoom(admission.Writes)
		if isBehind {
			readRoom = 0
		}
		// During a link cut no upload reaches its queue, and refusing one unread costs a quarter as much.
		if len(p.reads.conns) > readRoom && scheduler.HoldsManyWrites() {
			writeRoom = 0
		}
		openCount := p.openConns(&p.writes, now, writeRoom) + p.openConns(&p.reads, now, readRoom)
		longestWait := p.refuseAllExpired(now) // last, so that a stall of the process expires no short queue
		if p.countConns() == 0 {
			return
		}
		scheduler.RecordUnreadWait(longestWait, p.countConns())
		if openCount == 0 && !isBehind {
			time.Sleep(pollInterval)
		}
		scheduler.WaitForTurn(admission.Connections, admission.Cost(openCount)*admission.ConnectionCost, longestWait)
		turnStart = time.Now()
	}
}

func (p *pendingConns) countConns() int {
	return len(p.uninspected) + len(p.reads.conns) + len(p.writes.conns)
}

func (p *pendingConns) countFree() int { return p.options.MaxConnections - p.countConns() }

// inspectConns opens the connections of health checks and operators, and queues the others.
func (p *pendingConns) inspectConns(now time.Time) {
	for ; len(p.uninspected) > 0; p.uninspected = p.uninspected[1:] {
		conn, queue, isUrgent := p.uninspected[0], &p.reads, false
		if input := conn.PeekInput(p.requestLine[:]); p.options.TLS != nil {
			if len(input) == 0 && now.Sub(conn.acceptedAt) < requestLineTimeout {
				return
			}
			isUrgent = p.options.startsHealthCheck(input) || p.healthCheckers.allowConn(conn.GetPeerAddress())
		} else {
			method, target, hasMethod := bytes.Cut(input, []byte(" "))
			if !hasMethod && now.Sub(conn.acceptedAt) < requestLineTimeout {
				return
			}
			if string(method) != "GET" && string(method) != "HEAD" {
				queue = &p.writes
			}
			pathLength := bytes.IndexAny(target, " ?")
			isUrgent = pathLength > 0 && p.options.isUrgent(target[:pathLength])
		}
		if isUrgent {
			p.openConn(conn)
		} else {
			queue.conns = append(queue.conns, conn)
		}
	}
}

// startsHealthCheck selects the only request that an HTTPS listener answers without TLS. A handshake would cost a balancer
// ten times the check, and waits in an overload.
func (o *Options) startsHealthCheck(input []byte) bool {
	target, isRead := bytes.CutPrefix(input, []byte("GET "))
	path, _, isComplete := bytes.Cut(target, []byte(" "))
	return isRead && isComplete && o.IsHealthCheck(path)
}

func (o *Options) isUrgent(path []byte) bool {
	return o.IsHealthCheck(path) || o.IsOperatorRequest != nil && o.IsOperatorRequest(path)
}

func (p *pendingConns) refuseAllExpired(now time.Time) (longestWait time.Duration) {
	longestWait = max(p.refuseExpired(&p.reads, now), p.refuseExpired(&p.writes, now))
	p.isNewestFirst = p.isNewestFirst || longestWait > admission.MinRefusalDelay/2 || p.options.Scheduler.IsShedding()
	return longestWait
}

func (p *pendingConns) getRefusalDelay(queue *pendingQueue) time.Duration {
	scheduler, hasWrites := p.options.Scheduler, queue == &p.writes || p.options.TLS != nil
	delay := scheduler.GetRefusalDelay(p.countConns(), hasWrites)
	if !scheduler.IsShedding() && (!hasWrites || len(queue.conns) > 0 && p.options.CheckLink() == nil) {
		delay = limiter.GetQueueTimeout(delay, p.countConns())
	}
	return delay
}

// refuseExpired returns the age of the oldest connection that remains in queue.
func (p *pendingConns) refuseExpired(queue *pendingQueue, now time.Time) time.Duration {
	delay := p.getRefusalDelay(queue)
	for ; len(queue.conns) > 0; queue.conns = queue.conns[1:] {
		oldest := queue.conns[0]
		age, needsRoom := now.Sub(oldest.acceptedAt), p.countFree() < acceptBatchSize
		hasPeerClosed := oldest.HasPeerClosed()
		if !hasPeerClosed && (age < admission.MinRefusalDelay || age < delay && !needsRoom) {
			return age
		}
		if p.isNewestFirst = true; p.options.TLS != nil || hasPeerClosed || len(oldest.PeekInput(p.requestLine[:1])) == 0 {
			oldest.Close() // a client's pool would take a response on an unused connection for that to its first request
		} else {
			oldest.Refuse(p.options.OverloadResponse)
		}
		p.options.Scheduler.RecordUnreadRefusal()
	}
	return 0
}

// openConns opens up to maxCount connections, or one if it has opened none for maxOpenInterval.
func (p *pendingConns) openConns(queue *pendingQueue, now time.Time, maxCount int) (openCount int) {
	for len(queue.conns) > 0 && (openCount < maxCount || now.Sub(queue.openedAt) > maxOpenInterval) {
		conn, last := queue.conns[0], len(queue.conns)-1
		if p.isNewestFirst {
			conn, queue.conns = queue.conns[last], queue.conns[:last]
		} else {
			queue.conns = queue.conns[1:]
		}
		if p.openConn(conn) {
			openCount, queue.openedAt = openCount+1, now
		}
	}
	return openCount
}

// openConn serves or closes conn, and reports whether its client was still connected.
func (p *pendingConns) openConn(conn pendingConn) bool {
	if conn.HasPeerClosed() {
		p.isNewestFirst = true
		conn.Close()
		return false
	}
	if accepted, err := conn.Open(); err == nil {
		_ = p.startConn(newConn(accepted, p.listener)) // Accept notices a shutdown too
	}
	return true
}

// healthCheckers has the addresses of the latest health checks, by which those are known before a TLS handshake.
type healthCheckers struct {
	mutex    sync.Mutex
	checkers []healthChecker
}

type healthChecker struct {
	address     netip.Addr
	connections *rate.Limiter
}

func (h *healthCheckers) findIndexLocked(address netip.Addr) int {
	return slices.IndexFunc(h.checkers, func(checker healthChecker) bool { return checker.address == address })
}

func (h *healthCheckers) addAddress(ip net.IP) {
	address, _ := netip.AddrFromSlice(ip)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if address = address.Unmap(); h.findIndexLocked(address) < 0 {
		h.checkers = append(h.checkers[len(h.checkers)/maxHealthCheckers:], healthChecker{address, rate.NewLimiter(maxHealthCheckRate, maxHealthCheckRate)})
	}
}

// allowConn reports whether a connection from address counts as a health check.
func (h *healthCheckers) allowConn(address netip.Addr) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := h.findIndexLocked(address)
	return index >= 0 && h.checkers[index].connections.Allow()
}
