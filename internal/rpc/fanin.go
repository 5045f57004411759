package rpc

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/identity"
)

// Thousands of nodes call a few directory members. If each timeout closed a connection, a slow member would get
// more handshakes, which cost far more than calls, and so stay slow. See journal/handshake-storm.md.

const (
	// drainTimeout is how long a call that its caller has abandoned may take to leave a reusable connection.
	drainTimeout = 10 * time.Second
	// A dial keeps a node's other calls to the member from dialing until its own call ends, but for no longer than
	// maxDialTurn, or than firstReplyTimeout after the handshake. A member that is not the leader answers at once,
	// so a search for the leader needs one connection to each member.
	maxDialTurn       = 2 * time.Second
	firstReplyTimeout = 100 * time.Millisecond
)

// isFanIn reports whether a call goes from a node to a directory member.
func (c *Client) isFanIn(key poolKey) bool {
	return key.role == identity.Directory && c.GetIdentity().Role == identity.Node
}

// dialPolicy bounds the concurrent handshakes with one peer. A zero turnCount is no bound.
type dialPolicy struct {
	turnCount int
	// replyTimeout is how long a turn lasts once its call has a connection. If it is zero, getDialPause applies.
	replyTimeout time.Duration
}

// getDialPolicy bounds the handshakes between nodes too. Each concurrent call needs a connection, so a node that
// falls behind would otherwise get a handshake with every call, and fall further behind.
func (c *Client) getDialPolicy(key poolKey) dialPolicy {
	switch self := c.GetIdentity(); {
	case self.Role != identity.Node:
		return dialPolicy{}
	case c.isFanIn(key):
		return dialPolicy{turnCount: 1, replyTimeout: firstReplyTimeout}
	case key.endpoint.Site == self.Site:
		return dialPolicy{turnCount: 1}
	default:
		return dialPolicy{turnCount: 8} // a handshake across the link mostly waits
	}
}

// dialTurn is the right to dial a peer.
type dialTurn struct {
	// release may be called repeatedly.
	release func()
	timer   *time.Timer
}

// awaitDialTurn is called during a call. It returns a turn or a connection, whichever is free first.
func (p *pool) awaitDialTurn(ctx context.Context, key poolKey, turnCount int) (turn *dialTurn, stream *Stream, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	peer := p.peers[key]
	if stream = p.takeIdleLocked(peer); stream != nil {
		return nil, stream, nil
	}
	if peer.dialing == nil {
		peer.dialing = make(chan struct{}, turnCount)
	}
	freed := make(chan *Stream, 1)
	peer.waiters = append(peer.waiters, freed)
	p.mutex.Unlock()
	select {
	case stream = <-freed:
	case peer.dialing <- struct{}{}:
		turn = &dialTurn{release: sync.OnceFunc(func() { <-peer.dialing })}
		turn.timer = time.AfterFunc(maxDialTurn, turn.release)
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	p.mutex.Lock()
	peer.waiters = slices.DeleteFunc(peer.waiters, func(waiter chan *Stream) bool { return waiter == freed })
	if len(freed) > 0 {
		stream = <-freed
	}
	return turn, stream, err
}

// getDialPause returns how long a turn outlasts a handshake between nodes. Calls that queue for the CPU gain nothing
// from more connections, and their handshakes are slow, so dials become rare exactly when they would do harm.
func (p *pool) getDialPause(key poolKey, turnCount int, handshakeTime time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	peer := p.peers[key]
	otherConnectionCount := peer.callCount - len(peer.waiters) - 1
	return min(handshakeTime*time.Duration(otherConnectionCount/turnCount), maxDialTurn)
}

// limitTurn releases the turn after remaining. It does nothing if t is nil.
func (t *dialTurn) limitTurn(remaining time.Duration) {
	if t != nil {
		t.timer.Reset(remaining)
	}
}

// exchangeFramesDetached is exchangeFrames for a node's call to a directory member. The end of ctx returns control
// and cancels a request that has not been sent, but interrupts neither a handshake nor the wait for a reply.
func (c *Client) exchangeFramesDetached(ctx context.Context, key poolKey, request frame) (frame, error) {
	type outcome struct {
		reply frame
		err   error
	}
	connectionCtx, cancel := context.WithCancel(c.lifetime)
	done := make(chan outcome)
	go func() {
		defer cancel()
		reply, _, err := c.exchangeFrames(ctx, connectionCtx, key, request, false)
		select {
		case done <- outcome{reply, err}:
		case <-ctx.Done():
			reply.payload.Release()
		}
	}()
	select {
	case result := <-done:
		return result.reply, result.err
	case <-ctx.Done():
		time.AfterFunc(drainTimeout, cancel)
		return frame{}, context.Cause(ctx)
	}
}

// gatedConn lets a handshake compute only while it holds a slot, and frees the slot while it waits for the peer.
// Waiting handshakes are then not runnable, so they do not delay the calls on established connections.
type gatedConn struct {
	net.Conn
	// slots is nil while the connection is not gated.
	slots  *semaphore.Weighted
	isHeld bool
}

func (g *gatedConn) Read(destination []byte) (int, error) {
	g.releaseSlot()
	count, err := g.Conn.Read(destination)
	if g.slots != nil && err == nil {
		g.acquireSlot()
	}
	return count, err
}

// Write frees the slot too, because the peer decides how long a write takes.
func (g *gatedConn) Write(source []byte) (int, error) {
	if g.slots != nil {
		g.releaseSlot()
	}
	return g.Conn.Write(source)
}

func (g *gatedConn) acquireSlot() { g.isHeld = g.slots.Acquire(context.Background(), 1) == nil }

func (g *gatedConn) releaseSlot() {
	if g.isHeld {
		g.slots.Release(1)
		g.isHeld = false
	}
}

// removeGate ends the handshake. It precedes any concurrent use of the connection.
func (g *gatedConn) removeGate() {
	g.releaseSlot()
	g.slots = nil
}
