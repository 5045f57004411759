package gateway

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/socket"
)

const (
	// cpuTargetDelay is the wait for the CPU above which fewer requests run at once. Beyond it, peers report the node as slow.
	cpuTargetDelay = 10 * time.Millisecond
	// minConcurrentRequests keep the CPU busy while some of them wait for other nodes.
	minConcurrentRequests = 16
	// A node is busy if minBusyWindows between two heartbeats exceeded cpuTargetDelay. A pause affects fewer.
	minBusyWindows = 4
)

// cpuLimiter limits the requests that run at once while they queue for the CPU. That queue lies in sockets and in the
// scheduler, where it delays appends, link probes and heartbeats too.
type cpuLimiter struct {
	*limiter.Limiter
	// clipReads yield to all other requests, because their target is lower.
	clipReads *limiter.Limiter
	maxWait   time.Duration
	// reportedLateWindows is the LateWindowCount of the previous heartbeat.
	reportedLateWindows atomic.Uint64
}

func newCPULimiter(maxWait time.Duration, registerer prometheus.Registerer) *cpuLimiter {
	options := limiter.Options{Name: "cpu", Capacity: limiter.Unbounded, TargetDelay: cpuTargetDelay, MinLimit: minConcurrentRequests}
	clipOptions := limiter.Options{Name: "clip_reads", Capacity: limiter.Unbounded, TargetDelay: cpuTargetDelay / 4, MinLimit: minConcurrentRequests / 4}
	return &cpuLimiter{Limiter: limiter.NewWithMetrics(options, registerer), clipReads: limiter.NewWithMetrics(clipOptions, registerer), maxWait: maxWait}
}

// admitRequest acquires one unit, unless the wait is too long or the client has gone.
func (l *cpuLimiter) admitRequest(conn *httpserver.Conn) error {
	state := conn.GetState()
	l.RecordDelay(state.InputAge)
	l.clipReads.RecordDelay(state.InputAge)
	if state.Peer == socket.PeerConnected && l.TryAcquire(1) {
		return nil
	}
	if state.Peer != socket.PeerConnected && conn.IsClientGone() {
		return errClientGone
	}
	return acquireForClient(l.Limiter, conn, l.maxWait)
}

// acquireForClient acquires one unit of l, unless that takes maxWait or the client has gone meanwhile.
func acquireForClient(l *limiter.Limiter, conn *httpserver.Conn, maxWait time.Duration) error {
	start := time.Now()
	if err := l.Acquire(&conn.Trace, 1, maxWait); err != nil {
		return err
	}
	if conn.GetState().Peer == socket.PeerConnected {
		return nil
	}
	waited := time.Since(start)
	l.Release(1) // IsClientGone may wait for the client
	if !conn.IsClientGone() {
		return l.Acquire(&conn.Trace, 1, maxWait)
	}
	// With timeouts below maxWait the queue would never refuse, and would serve each client just as it leaves.
	if waited > maxWait/4 {
		l.RecordClientTimeout(maxWait)
	}
	return errClientGone
}

// admitClipRead releases the unit of admitRequest, and acquires one of clipReads. A burst of clips then waits apart
// from the images.
func (l *cpuLimiter) admitClipRead(conn *httpserver.Conn) error {
	l.Release(1)
	if l.clipReads.TryAcquire(1) {
		return nil
	}
	return acquireForClient(l.clipReads, conn, objects.ReadMemoryTimeout)
}

// passRequest is admitRequest for a request that mostly waits for its client or the other site, and so holds no unit.
// Under overload it gets the same share as the others.
func (l *cpuLimiter) passRequest(conn *httpserver.Conn) error {
	err := l.admitRequest(conn)
	if err == nil {
		l.Release(1)
	}
	return err
}

// reportLoad describes the time since its previous call.
func (l *cpuLimiter) reportLoad(heartbeat *protocol.HeartbeatRequest) {
	status := l.GetStatus()
	heartbeat.IsBusy = status.LateWindowCount-l.reportedLateWindows.Swap(status.LateWindowCount) >= minBusyWindows
	heartbeat.IsOverloaded = heartbeat.IsBusy && status.WaitingCount > 0
}
