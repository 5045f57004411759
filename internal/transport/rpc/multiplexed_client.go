package rpc

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

// multiplexedConn is a client's end of the connection that its control calls to one peer share.
type multiplexedConn struct {
	// lifetime ends with the cause of the connection's failure.
	lifetime context.Context
	fail     context.CancelCauseFunc
	// dialled is closed once writer is set.
	dialled chan struct{}
	writer  *segmentWriter

	mutex      sync.Mutex
	lastCallID uint64
	// replies has a channel with room for one frame for each call that waits.
	replies map[uint64]chan frame

	// The peerTable's mutex guards these.
	callCount int
	idleSince time.Time
}

func (c *Client) callMultiplexed(ctx context.Context, target *peer, flags protocol.Flags, request frame) (reply frame, isReused bool, err error) {
	c.multiplexedCallCount.Add(1)
	c.peers.mutex.Lock()
	if isReused = target.hasMultiplexed(); !isReused {
		target.multiplexed = c.dialMultiplexed(target.peerKey)
	}
	shared := target.multiplexed
	shared.callCount++
	c.peers.mutex.Unlock()

	reply, err = shared.performCall(ctx, request, flags&protocol.OneWay != 0)

	c.peers.mutex.Lock()
	defer c.peers.mutex.Unlock()
	shared.callCount, shared.idleSince = shared.callCount-1, time.Now()
	return reply, isReused, err
}

// dialMultiplexed does not wait for the connection.
func (c *Client) dialMultiplexed(key peerKey) *multiplexedConn {
	m := &multiplexedConn{dialled: make(chan struct{}), replies: map[uint64]chan frame{}}
	m.lifetime, m.fail = context.WithCancelCause(c.lifetime)
	go func() {
		stream, err := c.dialStream(m.lifetime, key, protocol.Multiplexed)
		if err == nil {
			m.writer = newSegmentWriter(stream)
			context.AfterFunc(m.lifetime, m.writer.close)
			close(m.dialled)
			err = receiveFrames(stream, m.deliverReply, func(uint64) {})
		}
		m.fail(err)
	}()
	return m
}

func (m *multiplexedConn) close() { m.fail(net.ErrClosed) }

// performCall returns an empty reply to a one-way request once that has been written, or dropped with its connection.
func (m *multiplexedConn) performCall(ctx context.Context, request frame, isOneWay bool) (frame, error) {
	select {
	case <-m.dialled:
	case <-m.lifetime.Done():
		return frame{}, context.Cause(m.lifetime)
	case <-ctx.Done():
		return frame{}, ctx.Err()
	}
	callID, replies := m.registerCall()
	var onWritten func()
	if isOneWay {
		onWritten = func() { m.deliverReply(callID, frame{}) }
	}
	m.writer.sendFrame(newOutgoingFrame(callID, request, onWritten))
	var err error
	select {
	case reply := <-replies:
		return reply, nil
	case <-m.lifetime.Done():
		err = context.Cause(m.lifetime)
	case <-ctx.Done():
		err = ctx.Err()
	}
	if m.removeCall(callID) == nil {
		return <-replies, nil // it arrived at the same time
	}
	if !m.writer.withdrawFrame(callID) {
		m.writer.sendFrame(&outgoingFrame{callID: callID})
	}
	return frame{}, err
}

func (m *multiplexedConn) registerCall() (callID uint64, replies chan frame) {
	replies = make(chan frame, 1)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastCallID++
	m.replies[m.lastCallID] = replies
	return m.lastCallID, replies
}

// removeCall returns nil if the call has been removed before.
func (m *multiplexedConn) removeCall(callID uint64) chan frame {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	replies := m.replies[callID]
	delete(m.replies, callID)
	return replies
}

func (m *multiplexedConn) deliverReply(callID uint64, reply frame) {
	if replies := m.removeCall(callID); replies != nil {
		replies <- reply
	} else {
		reply.payload.Release()
	}
}
