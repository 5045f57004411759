package rpc

import (
	"container/list"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
)

const (
	// maxCallsPerPeer bounds the goroutines and buffers that one stalled peer can hold.
	maxCallsPerPeer = 1024
	// A peer's pool gains a connection at most once per dialInterval, so that a burst of calls, or a peer that falls
	// behind, causes no burst of handshakes.
	maxPooledPerPeer = 32
	dialInterval     = 250 * time.Millisecond
	// idleTimeout applies to all of a peer's connections but the last pooled one. A gateway in a large site reads from
	// a given store only every few seconds at the peak, and every few minutes at night.
	idleTimeout     = time.Minute
	lastIdleTimeout = time.Hour
	// idleConnectionBytes is the memory of both ends of an idle connection, since a node serves as many as it dials.
	idleConnectionBytes = 80 << 10
	defaultIdleMemory   = 512 << 20
)

type peerKey struct {
	endpoint cluster.Endpoint
	role     cluster.Role
	// isBudgeted separates the connections of Budgeted calls across the link, whose budget bounds their number.
	isBudgeted bool
	// isAnyGeneration separates the connections whose server may be of any generation.
	isAnyGeneration bool
}

// peer holds the connections to one process. The peerTable's mutex guards all fields but peerKey.
type peer struct {
	peerKey
	callCount int
	// pooledCount includes the pooled connections that are being dialled, used or drained.
	pooledCount int
	nextDialAt  time.Time
	// idle holds elements of peerTable.idle, oldest first.
	idle        []*list.Element
	multiplexed *multiplexedConn
}

// hasMultiplexed reports whether the multiplexed connection is established or being dialled.
func (p *peer) hasMultiplexed() bool {
	return p.multiplexed != nil && p.multiplexed.lifetime.Err() == nil
}

type idleStream struct {
	owner  *peer
	stream *Stream
	since  time.Time
}

// peerTable tracks a client's connections.
type peerTable struct {
	mutex sync.Mutex
	peers map[peerKey]*peer
	// idle lists each idleStream, oldest first.
	idle         list.List
	maxIdleCount int
	sweeper      *time.Timer // set while peers is not empty
	isClosed     bool
}

// LimitIdleMemory lowers the number of idle pooled connections to what fits into byteCount.
func (c *Client) LimitIdleMemory(byteCount int64) {
	c.peers.mutex.Lock()
	defer c.peers.mutex.Unlock()
	c.peers.maxIdleCount = min(c.peers.maxIdleCount, int(byteCount/idleConnectionBytes))
}

// IsConnected reports whether a connection that can carry reads to a node exists, or is being dialled.
func (c *Client) IsConnected(endpoint cluster.Endpoint) bool {
	c.peers.mutex.Lock()
	defer c.peers.mutex.Unlock()
	target := c.peers.peers[peerKey{endpoint: endpoint, role: cluster.NodeRole}]
	return target != nil && (target.pooledCount > 0 || target.hasMultiplexed())
}

func (t *peerTable) beginCall(key peerKey) (*peer, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return nil, net.ErrClosed
	}
	target := t.peers[key]
	if target == nil {
		target = &peer{peerKey: key}
		t.peers[key] = target
		if t.sweeper == nil {
			t.sweeper = time.AfterFunc(idleTimeout/2, t.sweepIdle)
		}
	}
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

// takeIdle returns the most recently used idle connection, or else whether the caller has to dial one for the pool,
// and whether a multiplexed connection exists. Both kinds of pooled connection end in releasePooled.
func (t *peerTable) takeIdle(target *peer) (stream *Stream, mustDial, hasMultiplexed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(target.idle) > 0 {
		return t.unlinkIdleLocked(target, len(target.idle)-1), false, false
	}
	if now := time.Now(); target.isBudgeted || target.pooledCount < maxPooledPerPeer && !now.Before(target.nextDialAt) {
		target.pooledCount, target.nextDialAt, mustDial = target.pooledCount+1, now.Add(dialInterval), true
	}
	return nil, mustDial, target.hasMultiplexed()
}

// removeIdle takes a connection out of the pool for good. It returns nil if none is idle.
func (t *peerTable) removeIdle(target *peer) *Stream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(target.idle) == 0 {
		return nil
	}
	target.pooledCount--
	return t.unlinkIdleLocked(target, len(target.idle)-1)
}

func (t *peerTable) unlinkIdleLocked(target *peer, index int) *Stream {
	stream := t.idle.Remove(target.idle[index]).(idleStream).stream
	target.idle = slices.Delete(target.idle, index, index+1)
	return stream
}

func (t *peerTable) closeOldestIdleLocked(target *peer) {
	target.pooledCount--
	_ = t.unlinkIdleLocked(target, 0).Close()
}

// releasePooled keeps stream for a later call if err is nil. stream is nil after a failed dial.
func (t *peerTable) releasePooled(target *peer, stream *Stream, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil || t.isClosed {
		if target.pooledCount--; stream != nil {
			_ = stream.Close()
		}
		return
	}
	target.idle = append(target.idle, t.idle.PushBack(idleStream{target, stream, time.Now()}))
	if t.idle.Len() > t.maxIdleCount {
		t.closeOldestIdleLocked(t.idle.Front().Value.(idleStream).owner)
	}
}

// dropIdle closes a peer's idle pooled connections after one of its connections proved stale.
func (t *peerTable) dropIdle(target *peer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(target.idle) > 0 {
		t.closeOldestIdleLocked(target)
	}
}

func (t *peerTable) sweepIdle() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, target := range t.peers {
		for len(target.idle) > 0 {
			if age := time.Since(target.idle[0].Value.(idleStream).since); age < idleTimeout || age < lastIdleTimeout && len(target.idle) == 1 {
				break
			}
			t.closeOldestIdleLocked(target)
		}
		if shared := target.multiplexed; shared != nil && shared.callCount == 0 && time.Since(shared.idleSince) >= idleTimeout {
			shared.close()
			target.multiplexed = nil
		}
		if target.pooledCount == 0 && target.callCount == 0 && target.multiplexed == nil {
			delete(t.peers, key)
		}
	}
	if len(t.peers) == 0 || t.isClosed {
		t.sweeper = nil
		return
	}
	t.sweeper.Reset(idleTimeout / 2)
}

func (t *peerTable) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	for t.idle.Len() > 0 {
		t.closeOldestIdleLocked(t.idle.Front().Value.(idleStream).owner)
	}
}
