package rpc

import (
	"context"
	"net"
	"time"

	"golang.org/x/sync/semaphore"
)

// Thousands of nodes call a few directory members. If each timeout closed a connection, a slow member would get
// more handshakes, which cost far more than calls, and so stay slow. See journal/handshake-storm.md.

// drainTimeout is how long a call that its caller has abandoned may take to leave a reusable connection.
const drainTimeout = 10 * time.Second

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
	slots  *semaphore.Weighted
	isHeld bool
}

func (g *gatedConn) Read(destination []byte) (int, error) {
	g.releaseSlot()
	count, err := g.Conn.Read(destination)
	if g.slots != nil && err == nil {
		g.isHeld = g.slots.Acquire(context.Background(), 1) == nil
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
