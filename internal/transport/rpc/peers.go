package rpc

import (
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/transport/identity"
)

const (
	// maxCallsPerPeer bounds the goroutines and buffers that one stalled peer can hold.
	maxCallsPerPeer = 1024
	// idleTimeout applies to all connections but the multiplexed one between two nodes. A gateway in a large site
	// reads from a given store only every few seconds at the peak, and every few minutes at night.
	idleTimeout     = time.Minute
	nodeIdleTimeout = time.Hour
	// idleConnectionBytes is the memory for an average peer. One end of an idle connection takes 50 KB, and a node of the other
	// site dials one of its own.
	idleConnectionBytes = 80 << 10
	maxIdleMemory       = 1 << 30
	// evictionSampleSize is the number of peers of which the least recently used one is evicted.
	evictionSampleSize = 16
)

type peerKey struct {
	endpoint cluster.Endpoint
	role     cluster.Role
	// isBudgeted separates the connections of Budgeted calls across the link, whose budget bounds their number.
	isBudgeted bool
	// isAnyGeneration separates the connections whose server may be of any generation.
	isAnyGeneration bool
}

func (k peerKey) isLocalNode(own identity.Identity) bool {
	return k.role == cluster.NodeRole && k.endpoint.Site == own.Site
}

// peer holds the connections to one process. The peerTable's mutex guards all fields but peerKey.
type peer struct {
	peerKey
	callCount   int
	multiplexed *multiplexedConn
	pool
}

// peerTable tracks a client's connections.
type peerTable struct {
	client *Client

	mutex sync.Mutex
	peers map[peerKey]*peer
	// retired connections take no new call of this end, and are closed once they are idle.
	retired      []*multiplexedConn
	maxPeerCount int
	// pooledCount is the sum over peers.
	pooledCount int
	sweeper     *time.Timer // set while peers or retired has an element
	isClosed    bool
}

// LimitIdleMemory lowers the number of peers with idle connections to what fits into byteCount.
func (c *Client) LimitIdleMemory(byteCount int64) {
	c.peers.mutex.Lock()
	defer c.peers.mutex.Unlock()
	c.peers.maxPeerCount = min(c.peers.maxPeerCount, int(byteCount/idleConnectionBytes))
}

// IsConnected reports whether a connection that can carry reads to a node exists, or is being dialled.
func (c *Client) IsConnected(endpoint cluster.Endpoint) bool {
	c.peers.mutex.Lock()
	defer c.peers.mutex.Unlock()
	target := c.peers.peers[peerKey{endpoint: endpoint, role: cluster.NodeRole}]
	return target != nil && (len(target.idle) > 0 || target.multiplexed.isAlive())
}

func (t *peerTable) beginCall(key peerKey) (*peer, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return nil, net.ErrClosed
	}
	target := t.findOrAddPeerLocked(key)
	if target.callCount >= maxCallsPerPeer {
		return nil, errcode.Errorf(errcode.Overloaded, "%d calls are in progress", target.callCount)
	}
	target.callCount++
	return target, nil
}

func (t *peerTable) endCall(target *peer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target.callCount--
}

func (t *peerTable) findOrAddPeerLocked(key peerKey) *peer {
	if target := t.peers[key]; target != nil {
		return target
	}
	for len(t.peers) >= t.maxPeerCount && t.evictPeerLocked() {
	}
	if t.sweeper == nil {
		t.sweeper = time.AfterFunc(idleTimeout/2, t.sweepIdle)
	}
	t.peers[key] = &peer{peerKey: key}
	return t.peers[key]
}

// evictPeerLocked returns false if all peers of its sample are in use.
func (t *peerTable) evictPeerLocked() bool {
	var victim *peer
	var longest time.Duration
	remainingCount := evictionSampleSize
	for _, target := range t.peers {
		if idleTime := target.getIdleTime(); target.callCount == 0 && target.pooledCount == 0 && idleTime > longest {
			victim, longest = target, idleTime
		}
		if remainingCount--; remainingCount == 0 {
			break
		}
	}
	if victim == nil {
		return false
	}
	if delete(t.peers, victim.peerKey); victim.multiplexed != nil {
		victim.multiplexed.close()
	}
	return true
}

// getIdleTime returns that of the multiplexed connection, which is unbounded if there is none.
func (p *peer) getIdleTime() time.Duration {
	if !p.multiplexed.isAlive() {
		return math.MaxInt64
	}
	return p.multiplexed.getIdleTime()
}

func (t *peerTable) sweepIdle() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, target := range t.peers {
		t.shrinkPoolLocked(target)
		timeout := idleTimeout
		if key.role == cluster.NodeRole && t.client.GetIdentity().Role == cluster.NodeRole {
			timeout = nodeIdleTimeout
		}
		switch m := target.multiplexed; {
		case m == nil:
		case target.getIdleTime() >= timeout:
			m.close()
			target.multiplexed = nil
		case m.isProvisional && t.client.getOwnServer(key) != nil:
			t.retired, target.multiplexed = append(t.retired, m), nil
		}
		if target.pooledCount == 0 && target.callCount == 0 && target.multiplexed == nil {
			delete(t.peers, key)
		}
	}
	t.retired = slices.DeleteFunc(t.retired, func(m *multiplexedConn) bool {
		if m.getIdleTime() >= idleTimeout/4 {
			m.close()
		}
		return !m.isAlive()
	})
	if len(t.peers)+len(t.retired) == 0 || t.isClosed {
		t.sweeper = nil
		return
	}
	t.sweeper.Reset(idleTimeout / 2)
}

func (t *peerTable) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	for _, target := range t.peers {
		t.closeIdleLocked(target, func(*pooledConn) bool { return true })
	}
}
