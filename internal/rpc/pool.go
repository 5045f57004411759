package rpc

import (
	"net"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/identity"
)

const (
	// maxCallsPerPeer bounds the sockets and goroutines that one stalled peer can hold.
	maxCallsPerPeer = 1024
	maxIdlePerPeer  = 128
	maxIdleTotal    = 2048
	idleTimeout     = time.Minute
)

// poolKey identifies interchangeable connections.
type poolKey struct {
	endpoint   cluster.Endpoint
	role       identity.Role
	allowPlain bool
	isUnpaced  bool
}

type idleStream struct {
	stream *Stream
	since  time.Time
}

type peerPool struct {
	idle      []idleStream // oldest first
	callCount int
	// dialing holds an element for each dialTurn.
	dialing chan struct{}
	// waiters are the calls that await a dialTurn, oldest first. Each has room for a connection that a call frees.
	waiters []chan *Stream
}

// pool holds idle connections and counts the calls in progress.
type pool struct {
	mutex     sync.Mutex
	peers     map[poolKey]*peerPool
	idleCount int
	sweeper   *time.Timer // set while peers is not empty
	closed    bool
}

// beginCall returns the most recently used idle connection, or nil if the caller has to dial.
func (p *pool) beginCall(key poolKey) (*Stream, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.closed {
		return nil, net.ErrClosed
	}
	peer := p.peers[key]
	if peer == nil {
		peer = &peerPool{}
		p.peers[key] = peer
		if p.sweeper == nil {
			p.sweeper = time.AfterFunc(idleTimeout/2, p.sweepIdle)
		}
	}
	if peer.callCount >= maxCallsPerPeer {
		return nil, Errorf(CodeOverloaded, "%d calls are in progress", peer.callCount)
	}
	peer.callCount++
	return p.takeIdleLocked(peer), nil
}

func (p *pool) takeIdleLocked(peer *peerPool) *Stream {
	last := len(peer.idle) - 1
	if last < 0 {
		return nil
	}
	stream := peer.idle[last].stream
	peer.idle = slices.Delete(peer.idle, last, last+1)
	p.idleCount--
	return stream
}

// endCall passes reusable, which may be nil, to a waiting call, or keeps it for a later one.
func (p *pool) endCall(key poolKey, reusable *Stream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	peer := p.peers[key]
	peer.callCount--
	switch {
	case reusable == nil:
	case len(peer.waiters) > 0:
		peer.waiters[0] <- reusable
		peer.waiters = slices.Delete(peer.waiters, 0, 1)
	case p.closed || len(peer.idle) >= maxIdlePerPeer || p.idleCount >= maxIdleTotal:
		_ = reusable.Close()
	default:
		peer.idle = append(peer.idle, idleStream{reusable, time.Now()})
		p.idleCount++
	}
}

// dropIdle closes a peer's idle connections. It is called during a call, after one of them proved stale.
func (p *pool) dropIdle(key poolKey) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closeIdleLocked(p.peers[key], 0)
}

func (p *pool) sweepIdle() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for key, peer := range p.peers {
		p.closeIdleLocked(peer, idleTimeout)
		if len(peer.idle) == 0 && peer.callCount == 0 {
			delete(p.peers, key)
		}
	}
	if len(p.peers) == 0 || p.closed {
		p.sweeper = nil
		return
	}
	p.sweeper.Reset(idleTimeout / 2)
}

func (p *pool) closeIdleLocked(peer *peerPool, minimumAge time.Duration) {
	peer.idle = slices.DeleteFunc(peer.idle, func(idle idleStream) bool {
		if time.Since(idle.since) < minimumAge {
			return false
		}
		_ = idle.stream.Close()
		p.idleCount--
		return true
	})
}

func (p *pool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closed = true
	for _, peer := range p.peers {
		p.closeIdleLocked(peer, 0)
	}
}
