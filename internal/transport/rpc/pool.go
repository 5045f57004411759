package rpc

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

// A pooled connection carries one BulkData call at a time, and so saves the wake-ups of a multiplexed one, and adds a
// core and a TCP window. A peer gets another once the calls that found none idle would have paid for its handshake.
// See journal/decisions/transport/one-connection-per-pair.md.

// Traffic is measured in bytes of encrypted replies within a site.
const (
	// A pool gains a connection for connectionTraffic within trafficWindow, and keeps it while it carries half that rate.
	connectionTraffic = 64 << 20
	trafficWindow     = 10 * time.Second
	keptTraffic       = connectionTraffic * int(idleTimeout/trafficWindow) / 2
	// A call counts as callTraffic in addition, unless it took longer than promptLatency: a slow peer gains no connections.
	callTraffic   = 1 << 20
	promptLatency = 10 * time.Millisecond
	// costlyByteWeight applies where a pooled connection is plaintext, or where a round trip limits a TCP connection.
	costlyByteWeight = 64

	maxPooledPerPeer = 32
	dialInterval     = 250 * time.Millisecond
)

type pool struct {
	// pooledCount includes the connections that are being dialled, used or drained.
	pooledCount int
	// idle ends with the most recently used connection.
	idle       []*pooledConn
	nextDialAt time.Time
	// overflow is the traffic of the multiplexed connection.
	overflow trafficCount
}

type trafficCount struct {
	traffic int
	since   time.Time
}

type pooledConn struct {
	*Stream
	trafficCount
}

func (c *Client) weighReply(key peerKey, reply frame) int {
	byteCount := len(reply.message) + len(reply.payload.Bytes)
	if c.options.PlaintextSiteData || key.endpoint.Site != c.GetIdentity().Site {
		return costlyByteWeight * byteCount
	}
	return byteCount
}

// recordTraffic counts a BulkData call on the multiplexed connection, and may dial a pooled connection in the background.
func (c *Client) recordTraffic(target *peer, reply frame, latency time.Duration) {
	traffic, t, now := c.weighReply(target.peerKey, reply), &c.peers, time.Now()
	if latency <= promptLatency {
		traffic += callTraffic
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(target.overflow.since) > trafficWindow {
		target.overflow = trafficCount{since: now}
	}
	target.overflow.traffic += traffic
	if target.overflow.traffic < connectionTraffic || now.Before(target.nextDialAt) || target.pooledCount >= maxPooledPerPeer ||
		t.pooledCount >= t.maxPeerCount/2 || c.handshakeLimiter.TokensAt(now) < handshakeBurst/2 {
		return
	}
	target.overflow, target.nextDialAt = trafficCount{since: now}, now.Add(dialInterval)
	t.countPooledLocked(target, 1)
	go func() {
		conn, err := c.dialPooled(target)
		t.releasePooled(target, conn, err)
	}()
}

// dialPooled returns a connection that countPooledLocked has counted. Its results belong to releasePooled.
func (c *Client) dialPooled(target *peer) (*pooledConn, error) {
	stream, err := c.dialStream(c.lifetime, target.peerKey, protocol.BulkData)
	if err != nil {
		return nil, err
	}
	return &pooledConn{stream, trafficCount{since: time.Now()}}, nil
}

func (t *peerTable) countPooledLocked(target *peer, change int) {
	target.pooledCount += change
	t.pooledCount += change
}

// takeIdle returns nil if no connection is idle. A Budgeted call then has to dial one.
func (t *peerTable) takeIdle(target *peer) *pooledConn {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(target.idle) == 0 {
		if target.isBudgeted {
			t.countPooledLocked(target, 1)
		}
		return nil
	}
	last := len(target.idle) - 1
	conn := target.idle[last]
	target.idle = slices.Delete(target.idle, last, last+1)
	return conn
}

// releasePooled keeps conn for a later call if err is nil. conn is nil after a failed dial.
func (t *peerTable) releasePooled(target *peer, conn *pooledConn, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err == nil && !t.isClosed {
		target.idle = append(target.idle, conn)
	} else if t.countPooledLocked(target, -1); conn != nil {
		_ = conn.Close()
	}
}

// dropIdle closes a peer's idle pooled connections after one of its connections proved stale.
func (t *peerTable) dropIdle(target *peer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.closeIdleLocked(target, func(*pooledConn) bool { return true })
}

// shrinkPoolLocked closes the connections that have carried too little for idleTimeout.
func (t *peerTable) shrinkPoolLocked(target *peer) {
	t.closeIdleLocked(target, func(conn *pooledConn) bool {
		if time.Since(conn.since) < idleTimeout {
			return false
		}
		isNeeded := conn.traffic >= keptTraffic || target.isBudgeted && conn.traffic > 0
		conn.trafficCount = trafficCount{since: time.Now()}
		return !isNeeded
	})
}

func (t *peerTable) closeIdleLocked(target *peer, isUnneeded func(*pooledConn) bool) {
	target.idle = slices.DeleteFunc(target.idle, func(conn *pooledConn) bool {
		if !isUnneeded(conn) {
			return false
		}
		t.countPooledLocked(target, -1)
		_ = conn.Close()
		return true
	})
}
