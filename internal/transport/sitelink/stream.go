package sitelink

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/sys/buffer"
)

// Class selects how a stream's messages share the link.
type Class int

const (
	// Interactive messages go first while they use less than half of the link, and get parity while it loses packets.
	Interactive Class = iota
	// Bulk messages leave an eighth of the connections free.
	Bulk
	classCount
)

// StreamOptions describe a stream. The callbacks may be called concurrently, but never from a method of Stream.
type StreamOptions struct {
	Class Class
	// RelayIndex, 0 or 1, selects the relay that the stream uses while both work.
	RelayIndex int
	// Header is the first message that each relay receives.
	Header []byte
	// OnStatus receives what the relay's handler sends, for the duration of the call. It returns how many messages the
	// status confirms, which no other relay then needs.
	OnStatus func(status []byte) (confirmedCount int)
	// OnDelivery receives the number of messages that a relay has received.
	OnDelivery func(messageCount int)
}

// Stream delivers messages in order, and at least once. If its relay fails or falls silent, it sends the header and
// the unconfirmed messages to the other one. The Sender's mutex guards it.
type Stream struct {
	sender  *Sender
	options StreamOptions
	// session is nil while there is no relay. id is new for each session, and nextIndex counts from the header.
	session   *session
	id        uint32
	nextIndex uint32
	// unconfirmed begins with message number confirmedCount.
	unconfirmed                    []*message
	confirmedCount, deliveredCount int
	isClosed                       bool
	// pausedUntil replaces that of the session's queue while the stream's own messages hold the relay's memory.
	pausedUntil time.Time
}

// message is one transmission of a message to one relay.
type message struct {
	stream          *Stream
	streamID, index uint32
	// serial orders all messages of a Sender.
	serial       uint64
	layout       layout
	data, parity buffer.Ref
	unsent       []pieceRange
	accepted     pieceSet
	isDelivered  bool
	// hasRepeats is set once an overdue piece has been queued again.
	hasRepeats bool
	// refusedAt is set from the relay's first refusal of a frame until it accepts one.
	refusedAt time.Time
}

func (m *message) isRefused() bool { return !m.refusedAt.IsZero() }

func (m *message) isPending() bool { return !m.isDelivered && m.streamID == m.stream.id }

// retainRange returns a reference to the bytes of pieces.
func (m *message) retainRange(pieces pieceRange) buffer.Ref {
	source, index := m.data, pieces.first
	if dataCount := m.layout.getDataCount(); index >= dataCount {
		source, index = m.parity, index-dataCount
	}
	offset := index * m.layout.getPieceSize()
	return source.Retain().Slice(offset, offset+m.layout.getRangeSize(pieces))
}

// OpenStream does not wait for the network.
func (s *Sender) OpenStream(options StreamOptions) *Stream {
	stream := &Stream{sender: s, options: options}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activateLocked()
	s.streams = append(s.streams, stream)
	s.routeStreamsLocked(time.Now())
	return stream
}

// Send queues 1 to MaxMessageBytes bytes, and takes over the reference. It never blocks, so the caller has to bound
// the unconfirmed bytes.
func (t *Stream) Send(data buffer.Ref) {
	s, now := t.sender, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t.isClosed {
		data.Release()
		return
	}
	t.routeLocked(now)
	t.unconfirmed = append(t.unconfirmed, t.queueMessageLocked(data, now))
	s.dispatchLocked(now)
}

// Close discards the unconfirmed messages, and finishes the stream at its relay. It may be repeated.
func (t *Stream) Close() { t.endWithFrame(frameFinish) }

// Detach is Close for a stream whose work another one continues.
func (t *Stream) Detach() { t.endWithFrame(frameDetach) }

func (t *Stream) endWithFrame(kind frameKind) {
	s := t.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t.isClosed {
		return
	}
	s.neededAt = time.Now()
	s.needsRelayCheck.Notify()
	t.confirmLocked(t.confirmedCount + len(t.unconfirmed))
	t.leaveSessionLocked(kind, time.Now())
	t.isClosed = true
	s.streams = slices.DeleteFunc(s.streams, func(other *Stream) bool { return other == t })
}

func (t *Stream) confirmLocked(messageCount int) {
	count := min(max(messageCount-t.confirmedCount, 0), len(t.unconfirmed))
	for _, m := range t.unconfirmed[:count] {
		m.isDelivered = true
		m.data.Release()
		m.parity.Release()
	}
	t.unconfirmed, t.confirmedCount = slices.Delete(t.unconfirmed, 0, count), t.confirmedCount+count
}

// advanceDeliveryLocked reports whether deliveredCount has grown.
func (t *Stream) advanceDeliveryLocked() bool {
	previousCount := t.deliveredCount
	t.deliveredCount = max(t.deliveredCount, t.confirmedCount)
	for _, m := range t.unconfirmed[t.deliveredCount-t.confirmedCount:] {
		if !m.isDelivered {
			break
		}
		t.deliveredCount++
	}
	return t.deliveredCount > previousCount && !t.isClosed
}

func (t *Stream) queueMessageLocked(data buffer.Ref, now time.Time) *message {
	s := t.sender
	s.lastSerial++
	m := &message{stream: t, streamID: t.id, index: t.nextIndex, serial: s.lastSerial, data: data, layout: layout{length: len(data.Bytes)}}
	if t.nextIndex++; m.index == 0 {
		m.serial = 0 // the header does not wait for other streams
	}
	if t.options.Class == Interactive && m.layout.getDataCount() <= maxProtectedPieces && s.needsRedundancyLocked(now) {
		m.layout.hasParity = true
		m.parity = m.layout.computeParity(data.Bytes)
	}
	m.accepted = newPieceSet(m.layout)
	if t.session != nil {
		t.session.queues[t.options.Class].addPieces(m, pieceRange{count: m.layout.getPieceCount()}, now)
	}
	return m
}

// routeLocked moves the stream off a relay that has failed, is silent or has no memory. It returns to the preferred relay only
// while it has nothing to send again.
func (t *Stream) routeLocked(now time.Time) {
	preferred, other := t.sender.sessions[t.options.RelayIndex], t.sender.sessions[1-t.options.RelayIndex]
	target := t.session
	switch {
	case t.isBlockedLocked(now) && preferred.isUsable() && other.isUsable():
		if target = other; t.session == other {
			target = preferred
		}
	case t.session.isUsable():
		if len(t.unconfirmed) == 0 && preferred.isUsable() && now.Sub(preferred.silentAt) > sessionTimeout {
			target = preferred
		}
	case preferred.isUsable():
		target = preferred
	case other.isUsable():
		target = other
	}
	if target == t.session {
		return
	}
	if t.session != nil {
		t.sender.metrics.reroutedStreams.Inc()
	}
	t.leaveSessionLocked(frameDetach, now)
	t.sender.lastStreamID++
	t.session, t.id, t.nextIndex, t.pausedUntil = target, t.sender.lastStreamID, 0, time.Time{}
	t.queueMessageLocked(buffer.Ref{Bytes: t.options.Header}, now)
	for position, previous := range t.unconfirmed {
		previous.parity.Release()
		if t.unconfirmed[position] = t.queueMessageLocked(previous.data, now); previous.isRefused() {
			t.unconfirmed[position].refusedAt = now
		}
	}
}

// isBlockedLocked reports whether other streams hold the relay's memory, as those of a paused gateway do.
func (t *Stream) isBlockedLocked(now time.Time) bool {
	return len(t.unconfirmed) > 0 && t.unconfirmed[0].isRefused() && now.Sub(t.unconfirmed[0].refusedAt) > burstDuration
}

// isWaitingForHandlerLocked reports whether the relay has a message that its handler has not confirmed.
func (t *Stream) isWaitingForHandlerLocked() bool {
	return len(t.unconfirmed) > 0 && t.unconfirmed[0].isDelivered
}

func (t *Stream) leaveSessionLocked(kind frameKind, now time.Time) {
	if t.session != nil && !t.session.isClosed {
		t.session.sendControlLocked(frameHeader{kind: kind, streamID: t.id}, now)
	}
	t.session, t.id = nil, 0
}
