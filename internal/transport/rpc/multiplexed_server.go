package rpc

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/protocol"
)

// permitTimeout is ample for a handler to return once its context has ended.
const permitTimeout = 3 * time.Second

// multiplexedSession is what an end of a multiplexed connection needs to serve calls.
type multiplexedSession struct {
	server *Server
	caller remoteCaller
	// A call holds one of permits until its reply has been written or dropped.
	permits *semaphore.Weighted
}

// serveMultiplexed returns once the connection has ended and its handlers have returned.
func (s *Server) serveMultiplexed(m *multiplexedConn, stream *Stream, caller remoteCaller) {
	m.runConnection(stream, &multiplexedSession{server: s, caller: caller, permits: semaphore.NewWeighted(maxCallsPerPeer)})
	s.logger.Debug("multiplexed connection ended", "caller", caller, "error", context.Cause(m.lifetime))
}

func (s *multiplexedSession) waitForHandlers() {
	_ = s.permits.Acquire(context.Background(), maxCallsPerPeer)
}

// acquirePermit blocks the connection, aborts included, while the handlers of cancelled calls hold all permits. After
// permitTimeout it closes the connection, so that handlers which wait for one hung disk do not stop all other calls.
func (m *multiplexedConn) acquirePermit() bool {
	if m.session.permits.TryAcquire(1) {
		return true
	}
	ctx, cancel := context.WithTimeout(m.lifetime, permitTimeout)
	defer cancel()
	err := m.session.permits.Acquire(ctx, 1)
	if err != nil {
		m.close()
	}
	return err == nil
}

func (m *multiplexedConn) serveCall(callID uint64, request frame) {
	server, caller := m.session.server, m.session.caller
	if server.handlers[request.name].Flags&protocol.OneWay != 0 {
		reply, _ := server.dispatchCall(m.lifetime, request, caller, nil)
		if err := reply.getError(); err != nil {
			server.logger.Debug("one-way call failed", "method", request.name, "error", err)
		}
		if m.isQuiet { // as for an abort
			m.writer.sendFrame(&outgoingFrame{callID: keepAliveID})
		}
		return
	}
	if !m.acquirePermit() {
		request.payload.Release()
		return
	}
	ctx, cancel := context.WithCancel(m.lifetime)
	m.mutex.Lock()
	m.cancels[callID] = cancel
	m.mutex.Unlock()
	m.writer.scheduleKeepAlive()
	go func() {
		endWatch := server.hungHandlers.watchHandler(ctx, request.name)
		reply, _ := server.dispatchCall(ctx, request, caller, nil)
		endWatch()
		outgoing := newOutgoingFrame(callID, reply, func() {
			reply.payload.Release()
			m.session.permits.Release(1)
		})
		if !m.cancelHandler(callID) {
			finishFrames(outgoing)
		} else if m.writer.enqueueFrame(outgoing) {
			m.writer.drainQueue()
		}
	}()
}

// cancelHandler reports whether it was the first to end the call's context.
func (m *multiplexedConn) cancelHandler(callID uint64) bool {
	m.mutex.Lock()
	cancel, isRunning := m.cancels[callID]
	delete(m.cancels, callID)
	m.usedAt = time.Now()
	m.mutex.Unlock()
	if isRunning {
		cancel()
	}
	return isRunning
}
