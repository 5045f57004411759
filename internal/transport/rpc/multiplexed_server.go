package rpc

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/protocol"
)

// permitTimeout is ample for a handler to return once its context has ended.
const permitTimeout = 3 * time.Second

// multiplexedSession is a server's end of a multiplexed connection.
type multiplexedSession struct {
	server *Server
	caller remoteCaller
	writer *segmentWriter
	// close ends the connection and the contexts of its calls.
	close func()
	// A call holds one of permits until its reply has been written or dropped.
	permits *semaphore.Weighted

	mutex sync.Mutex
	// cancels has an element for each call whose handler runs and has not been cancelled.
	cancels map[uint64]context.CancelFunc
}

// serveMultiplexed returns once the connection has ended and its handlers have returned.
func (s *Server) serveMultiplexed(ctx context.Context, stream *Stream, caller remoteCaller) {
	session := &multiplexedSession{
		server: s, caller: caller, writer: newSegmentWriter(stream),
		permits: semaphore.NewWeighted(maxCallsPerPeer), cancels: map[uint64]context.CancelFunc{},
	}
	ctx, cancel := context.WithCancel(ctx)
	session.close = func() {
		session.writer.close()
		cancel()
	}
	err := receiveFrames(stream, func(callID uint64, request frame) { session.startCall(ctx, callID, request) }, session.abortCall)
	s.logger.Debug("multiplexed connection ended", "caller", caller, "error", err)
	session.close()
	_ = session.permits.Acquire(context.Background(), maxCallsPerPeer)
}

// acquirePermit blocks the connection, aborts included, while the handlers of cancelled calls hold all permits. After
// permitTimeout it closes the connection, so that handlers which wait for one hung disk do not stop all other calls.
func (s *multiplexedSession) acquirePermit(ctx context.Context) bool {
	if s.permits.TryAcquire(1) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, permitTimeout)
	defer cancel()
	err := s.permits.Acquire(ctx, 1)
	if err != nil {
		s.close()
	}
	return err == nil
}

func (s *multiplexedSession) startCall(ctx context.Context, callID uint64, request frame) {
	if s.server.handlers[request.name].Flags&protocol.OneWay != 0 {
		reply, _ := s.server.dispatchCall(ctx, request, s.caller, nil)
		if err := reply.getError(); err != nil {
			s.server.logger.Debug("one-way call failed", "method", request.name, "error", err)
		}
		return
	}
	if !s.acquirePermit(ctx) {
		request.payload.Release()
		return
	}
	callCtx, cancel := context.WithCancel(ctx)
	s.mutex.Lock()
	s.cancels[callID] = cancel
	s.mutex.Unlock()
	go func() {
		endWatch := s.server.hungHandlers.watchHandler(callCtx, request.name)
		reply, _ := s.server.dispatchCall(callCtx, request, s.caller, nil)
		endWatch()
		outgoing := newOutgoingFrame(callID, reply, func() {
			reply.payload.Release()
			s.permits.Release(1)
		})
		if !s.cancelHandler(callID) {
			finishFrames(outgoing)
		} else if s.writer.enqueueFrame(outgoing) {
			s.writer.drainQueue()
		}
	}()
}

// cancelHandler reports whether it was the first to end the call's context.
func (s *multiplexedSession) cancelHandler(callID uint64) bool {
	s.mutex.Lock()
	cancel, isRunning := s.cancels[callID]
	delete(s.cancels, callID)
	s.mutex.Unlock()
	if isRunning {
		cancel()
	}
	return isRunning
}

func (s *multiplexedSession) abortCall(callID uint64) {
	if callID != keepAliveID && !s.cancelHandler(callID) {
		s.writer.withdrawFrame(callID)
	}
}
