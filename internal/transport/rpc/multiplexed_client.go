package rpc

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

func (c *Client) callMultiplexed(ctx context.Context, target *peer, flags protocol.Flags, request frame) (reply frame, isReused bool, err error) {
	c.multiplexedCallCount.Add(1)
	m, isReused := c.acquireMultiplexed(target)
	if !m.isOpen() {
		if flags&protocol.BulkData != 0 {
			c.handshakeWaitCount.Add(1)
		}
		select {
		case <-m.opened:
		case <-m.lifetime.Done():
			return frame{}, isReused, context.Cause(m.lifetime)
		case <-ctx.Done():
			return frame{}, isReused, ctx.Err()
		}
	}
	call := m.startCall(request, flags&protocol.OneWay != 0)
	if reply, err = call.awaitReply(ctx); err == nil && flags&protocol.BulkData != 0 {
		c.recordTraffic(target, reply, time.Since(call.startedAt))
	}
	return reply, isReused, err
}

// acquireMultiplexed does not wait for a dial.
func (c *Client) acquireMultiplexed(target *peer) (m *multiplexedConn, isReused bool) {
	c.peers.mutex.Lock()
	defer c.peers.mutex.Unlock()
	if target.multiplexed.isAlive() {
		target.multiplexed.markUsed()
		return target.multiplexed, true
	}
	target.multiplexed = c.dialMultiplexed(target.peerKey)
	return target.multiplexed, false
}

func (c *Client) dialMultiplexed(key peerKey) *multiplexedConn {
	m, own := newMultiplexedConn(c.lifetime, 0), c.getOwnServer(key)
	m.isProvisional = own == nil
	go func() {
		stream, err := c.dialStream(m.lifetime, key, protocol.Multiplexed, own.listProtocols(key)...)
		switch {
		case err != nil:
			m.fail(err)
		case own != nil && stream.getProtocol() == protocolQuiet && key.isLocalNode(c.GetIdentity()):
			own.serveDialled(m, stream)
		default:
			m.runConnection(stream, nil)
		}
	}()
	return m
}

// multiplexedCall is a call whose request has been queued. Its owner must call awaitReply, unless it has received from replies.
type multiplexedCall struct {
	conn      *multiplexedConn
	id        uint64
	replies   chan frame
	startedAt time.Time
}

// startCall does not block. A one-way request gets an empty reply once it has been written, or dropped with its connection.
func (m *multiplexedConn) startCall(request frame, isOneWay bool) multiplexedCall {
	call := multiplexedCall{conn: m, replies: make(chan frame, 1), startedAt: time.Now()}
	m.mutex.Lock()
	m.lastCallID++
	call.id, m.replies[m.lastCallID] = m.lastCallID, call.replies
	if !m.hasReadDeadline {
		m.setReadDeadlineLocked(true)
	}
	m.mutex.Unlock()
	var onWritten func()
	if callID := call.id; isOneWay {
		onWritten = func() { m.deliverReply(callID, frame{}) }
	}
	m.writer.sendFrame(newOutgoingFrame(call.id, request, onWritten))
	return call
}

// awaitReply aborts the call if ctx ends first.
func (c multiplexedCall) awaitReply(ctx context.Context) (_ frame, err error) {
	m := c.conn
	select {
	case reply := <-c.replies:
		return reply, nil
	case <-m.lifetime.Done():
		err = context.Cause(m.lifetime)
	case <-ctx.Done():
		err = ctx.Err()
	}
	if m.removeCall(c.id) == nil {
		return <-c.replies, nil // it arrived at the same time
	}
	// On a quiet connection, the peer's answer to the abort ends the silence timeout.
	if !m.writer.withdrawFrame(c.id) || m.isQuiet {
		m.writer.sendFrame(&outgoingFrame{callID: c.id})
	}
	return frame{}, err
}

// removeCall returns nil if the call has been removed before.
func (m *multiplexedConn) removeCall(callID uint64) chan frame {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	replies := m.replies[callID]
	delete(m.replies, callID)
	m.usedAt = time.Now()
	return replies
}

func (m *multiplexedConn) deliverReply(callID uint64, reply frame) {
	if replies := m.removeCall(callID); replies != nil {
		replies <- reply
	} else {
		reply.payload.Release()
	}
}
