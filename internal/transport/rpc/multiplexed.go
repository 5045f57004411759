package rpc

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	// acceptorIDBit is set in the IDs of the calls that the accepting end makes. So a frame's ID tells a reply from a request.
	acceptorIDBit = 1 << 63

	// An end that has written nothing for keepAliveInterval sends a keepalive. One that has read nothing for
	// silenceTimeout closes the connection.
	silenceTimeout    = 30 * time.Second
	keepAliveInterval = silenceTimeout / 2
)

// multiplexedConn is one end of a connection that concurrent calls share.
type multiplexedConn struct {
	// lifetime ends with the cause of the connection's failure.
	lifetime context.Context
	fail     context.CancelCauseFunc
	// ownIDBit is acceptorIDBit or zero.
	ownIDBit uint64
	// isProvisional means that the connection was dialled without an offer of protocolQuiet.
	isProvisional bool

	// opened is closed once the next three fields are set.
	opened chan struct{}
	writer *segmentWriter
	// session is nil if this end serves no call.
	session *multiplexedSession
	// isQuiet limits keepalives and the silence timeout to the time during which a call runs.
	isQuiet bool

	mutex      sync.Mutex
	lastCallID uint64
	// replies has a channel with room for one frame for each call that waits.
	replies map[uint64]chan frame
	// cancels has an element for each call whose handler runs and has not been cancelled.
	cancels         map[uint64]context.CancelFunc
	usedAt          time.Time
	hasReadDeadline bool
}

func newMultiplexedConn(ctx context.Context, ownIDBit uint64) *multiplexedConn {
	m := &multiplexedConn{
		ownIDBit: ownIDBit, lastCallID: ownIDBit, opened: make(chan struct{}), usedAt: time.Now(),
		replies: map[uint64]chan frame{}, cancels: map[uint64]context.CancelFunc{},
	}
	m.lifetime, m.fail = context.WithCancelCause(ctx)
	return m
}

// runConnection returns once the connection has failed, and the handlers of session, which may be nil, have returned.
func (m *multiplexedConn) runConnection(stream *Stream, session *multiplexedSession) {
	m.session, m.isQuiet = session, stream.getProtocol() == protocolQuiet
	m.writer = newSegmentWriter(stream, m.needsKeepAlive)
	context.AfterFunc(m.lifetime, m.writer.close)
	close(m.opened)

	reader := segmentReader{source: stream, incomplete: map[uint64]*incomingFrame{}, handleFrame: m.handleFrame, handleAbort: m.handleAbort}
	var err error
	for err == nil {
		m.mutex.Lock()
		m.setReadDeadlineLocked(!m.isQuiet || len(m.replies) > 0)
		m.mutex.Unlock()
		err = reader.readSegment()
	}
	reader.releaseIncomplete()
	if m.fail(err); session != nil {
		session.waitForHandlers()
	}
}

func (m *multiplexedConn) setReadDeadlineLocked(expectsInput bool) {
	if expectsInput {
		_ = m.writer.stream.socket.SetReadDeadline(time.Now().Add(silenceTimeout))
	} else if m.hasReadDeadline {
		_ = m.writer.stream.socket.SetReadDeadline(time.Time{})
	}
	m.hasReadDeadline = expectsInput
}

func (m *multiplexedConn) handleFrame(callID uint64, received frame) {
	switch {
	case callID&acceptorIDBit == m.ownIDBit:
		m.deliverReply(callID, received)
	case m.session != nil:
		m.serveCall(callID, received)
	default:
		received.payload.Release()
	}
}

func (m *multiplexedConn) handleAbort(callID uint64) {
	if callID == keepAliveID || callID&acceptorIDBit == m.ownIDBit {
		return
	}
	if !m.cancelHandler(callID) {
		m.writer.withdrawFrame(callID)
	}
	if m.isQuiet { // the caller's silence timeout runs since its request
		m.writer.sendFrame(&outgoingFrame{callID: keepAliveID})
	}
}

func (m *multiplexedConn) needsKeepAlive() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.isQuiet || len(m.cancels) > 0
}

func (m *multiplexedConn) markUsed() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.usedAt = time.Now()
}

// getIdleTime returns zero during the dial, and while a call of either end runs.
func (m *multiplexedConn) getIdleTime() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isOpen() || len(m.replies)+len(m.cancels) > 0 {
		return 0
	}
	return max(time.Since(m.usedAt), 1)
}

func (m *multiplexedConn) isOpen() bool {
	select {
	case <-m.opened:
		return true
	default:
		return false
	}
}

// isAlive reports whether m, which may be nil, is established or being dialled.
func (m *multiplexedConn) isAlive() bool { return m != nil && m.lifetime.Err() == nil }

func (m *multiplexedConn) close() { m.fail(net.ErrClosed) }
