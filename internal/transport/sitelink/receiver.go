package sitelink

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/sys/buffer"
)

// Handler is the receiving end of a Stream on one relay. Its methods are called one at a time, and must not block.
type Handler interface {
	// ReserveMemory precedes the allocation of each message. If it returns false, which it must not if isRequired,
	// the sender tries again later.
	ReserveMemory(byteCount int, isRequired bool) bool
	// HandleMessage takes over the stream's header, and then its messages in order, from the first that was
	// unconfirmed when the stream came to this relay.
	HandleMessage(message buffer.Ref)
	// Close is the last call. Unless isFinished, the stream may continue on another relay.
	Close(isFinished bool)
}

// AcceptFunc returns the handler of a new stream. Each status must supersede the previous ones, because they may arrive
// late, out of order or twice. One that is not urgent may wait for maxReplyDelay.
type AcceptFunc func(sendStatus func(status []byte, isUrgent bool)) Handler

// isolatedSessionCount exceeds any real count, so that senders of every build prefer another relay.
const isolatedSessionCount = 1 << 20

// Receiver is a relay's end of all sessions.
type Receiver struct {
	// IsIsolated, if set, reports whether the relay reaches no other store of its site.
	IsIsolated func() bool

	accept AcceptFunc
	logger *slog.Logger

	// mutex also guards the fields of the sessions. It is never held while another is acquired.
	mutex    sync.Mutex
	sessions map[uint64]*inboundSession
}

type inboundSession struct {
	conns           []*inboundConn
	streams         map[uint32]*inboundStream
	closedStreamIDs roaring.Bitmap
}

type inboundStream struct {
	// statusConn has delivered the latest frame, and isLossy tells whether that had parity. Receiver.mutex guards
	// them, lastStatus, which is encoded, and replies.
	statusConn *inboundConn
	isLossy    bool
	lastStatus []byte
	replies    replyPolicy

	mutex      sync.Mutex
	handler    Handler // nil once the stream is closed
	nextIndex  uint32
	assemblies map[uint32]*assembly
}

// NewReceiver returns a receiver without sessions.
func NewReceiver(accept AcceptFunc, logger *slog.Logger) *Receiver {
	return &Receiver{accept: accept, logger: logger, sessions: map[uint64]*inboundSession{}}
}

// CountSessions returns the number of senders that use this relay, or isolatedSessionCount.
func (r *Receiver) CountSessions() int {
	if r.IsIsolated != nil && r.IsIsolated() {
		return isolatedSessionCount
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.sessions)
}

// ServeConn reads frames until conn fails. A session ends with its last connection.
func (r *Receiver) ServeConn(sessionID uint64, conn Conn) {
	joined := &inboundConn{Conn: conn}
	session := r.addConn(sessionID, joined)
	defer r.removeConn(sessionID, joined)
	for scratch := new([frameHeaderSize]byte); ; {
		if err := r.serveFrame(session, joined, scratch); err != nil {
			r.logger.Debug("link connection ended", "error", err)
			return
		}
	}
}

func (r *Receiver) addConn(sessionID uint64, conn *inboundConn) *inboundSession {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	session := r.sessions[sessionID]
	if session == nil {
		session = &inboundSession{streams: map[uint32]*inboundStream{}}
		r.sessions[sessionID] = session
	}
	session.conns = append(session.conns, conn)
	return session
}

func (r *Receiver) removeConn(sessionID uint64, conn *inboundConn) {
	_ = conn.Close()
	r.mutex.Lock()
	session := r.sessions[sessionID]
	session.conns = slices.DeleteFunc(session.conns, func(other *inboundConn) bool { return other == conn })
	var orphans map[uint32]*inboundStream
	if len(session.conns) == 0 {
		orphans = session.streams
		delete(r.sessions, sessionID)
	}
	r.mutex.Unlock()
	for _, stream := range orphans {
		stream.close(false)
	}
}

func (r *Receiver) serveFrame(session *inboundSession, conn *inboundConn, scratch *[frameHeaderSize]byte) error {
	if _, err := io.ReadFull(conn, scratch[:]); err != nil {
		return err
	}
	header, err := parseFrameHeader(scratch)
	if err != nil {
		return err
	}
	reply, isDelayed := replyAccepted, false
	switch header.kind {
	case framePing:
		conn.writeReply(append(r.encodeStatuses(session), reply))
		return nil
	case frameDetach, frameFinish:
		r.closeStream(session, header.streamID, header.kind == frameFinish)
	case frameData:
		// The content cannot go straight into its message, which parity may complete while this read waits.
		content := buffer.Get(header.layout.getRangeSize(header.pieces))
		defer content.Release()
		if _, err := io.ReadFull(conn, content.Bytes); err != nil {
			return err
		}
		if stream := r.findStream(session, conn, header); stream != nil {
			onComplete := func() { isDelayed = r.delayReply(stream, conn) }
			if reply, err = stream.addFrame(header, content.Bytes, onComplete); err != nil || isDelayed {
				return err
			}
		}
	}
	conn.writeReply(append(encodeHostDelay(getInputDelay(conn.GetSendState().InputAge)), reply))
	return nil
}

// findStream creates the stream of a data frame if it is new, and returns nil if it is closed.
func (r *Receiver) findStream(session *inboundSession, conn *inboundConn, header frameHeader) *inboundStream {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	streamID := header.streamID
	if session.closedStreamIDs.Contains(streamID) {
		return nil
	}
	stream := session.streams[streamID]
	if stream == nil {
		stream = &inboundStream{assemblies: map[uint32]*assembly{}}
		stream.handler = r.accept(func(status []byte, isUrgent bool) { r.sendStatus(session, streamID, status, isUrgent) })
		session.streams[streamID] = stream
	}
	stream.statusConn, stream.isLossy = conn, header.layout.hasParity
	return stream
}

// sendStatus uses a second connection if the link loses packets.
func (r *Receiver) sendStatus(session *inboundSession, streamID uint32, status []byte, isUrgent bool) {
	conns, encoded := make([]*inboundConn, 0, 2), encodeStatus(streamID, status)
	r.mutex.Lock()
	if stream := session.streams[streamID]; stream != nil {
		stream.lastStatus = encoded
		if conns = append(conns, cmp.Or(stream.replies.delayedConn, stream.statusConn)); stream.isLossy && len(session.conns) > 1 {
			offset := slices.Index(session.conns, conns[0]) + 1 + rand.IntN(len(session.conns)-1)
			conns = append(conns, session.conns[offset%len(session.conns)])
		}
		if isUrgent {
			stream.replies.recordUrgentStatus()
		}
	}
	r.mutex.Unlock()
	for _, conn := range conns {
		conn.writeStatus(encoded, isUrgent)
	}
}

func (r *Receiver) encodeStatuses(session *inboundSession) (encoded []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, stream := range session.streams {
		encoded = append(encoded, stream.lastStatus...)
	}
	return encoded
}

func (r *Receiver) closeStream(session *inboundSession, streamID uint32, isFinished bool) {
	r.mutex.Lock()
	stream := session.streams[streamID]
	delete(session.streams, streamID)
	session.closedStreamIDs.Add(streamID)
	r.mutex.Unlock()
	if stream != nil {
		stream.close(isFinished)
	}
}

// addFrame passes the messages that the frame completes to the handler, after a call of onComplete.
func (s *inboundStream) addFrame(header frameHeader, content []byte, onComplete func()) (reply byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.handler == nil || header.messageIndex < s.nextIndex {
		return replyAccepted, nil
	}
	target := s.assemblies[header.messageIndex]
	if target == nil {
		// The memory of later messages is not freed before the next one has been delivered.
		isRequired := header.messageIndex == s.nextIndex && len(s.assemblies) > 0
		if !s.handler.ReserveMemory(header.layout.length, isRequired) {
			return replyRefused, nil
		}
		target = newAssembly(header.layout)
		s.assemblies[header.messageIndex] = target
	}
	if target.layout != header.layout {
		return 0, fmt.Errorf("frame of message %d has layout %+v, expected %+v", header.messageIndex, header.layout, target.layout)
	}
	if target.addPieces(header.pieces, content); header.messageIndex == s.nextIndex && target.isComplete() {
		onComplete()
	}
	for next := s.assemblies[s.nextIndex]; next != nil && next.isComplete(); next = s.assemblies[s.nextIndex] {
		delete(s.assemblies, s.nextIndex)
		s.nextIndex++
		s.handler.HandleMessage(next.restoreMessage())
	}
	return replyAccepted, nil
}

func (s *inboundStream) close(isFinished bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, incomplete := range s.assemblies {
		incomplete.memory.Release()
	}
	s.handler.Close(isFinished)
	s.handler, s.assemblies = nil, nil
}
