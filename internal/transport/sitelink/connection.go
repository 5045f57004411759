package sitelink

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/socket"
)

// connection is the sender's end of one TCP connection.
type connection struct {
	session *session
	conn    Conn
	// state is as of the latest reply.
	state socket.SendState
	// suspectedLossCount, unless zero, is the LossCount that shows an interactive frame to have lost a packet.
	suspectedLossCount int
	lastSentAt         time.Time
	// inFlight holds the frames that await their reply, and unwritten those of them that writeFrames has yet to take.
	inFlight      []sentFrame
	inFlightBytes int
	unwritten     []outboundFrame
	isWriting     bool
	// receiverDelay belongs to readReplies. It is the host delay that the receiver has reported for the next reply.
	receiverDelay time.Duration
}

type outboundFrame struct {
	header  frameHeader
	content buffer.Ref
}

type sentFrame struct {
	// message is nil unless the frame has data.
	message   *message
	pieces    pieceRange
	byteCount int
	sentAt    time.Time
	// writeDelay is the time from sentAt until writeFrames took the frame.
	writeDelay time.Duration
	// inFlightBytes is the total of the Sender at sentAt, with this frame.
	inFlightBytes int
	// isUrgent marks the first transmission of a piece of a message with parity.
	isUrgent, isRepeated bool
	// isDelayed means that the frame has waited for its own connection, so its round trip is not that of the link.
	isDelayed bool
	// isLarge means that the frame has at least minLargeFrameBytes.
	isLarge bool
}

// getRoom returns how many more bytes the kernel would send without waiting for an acknowledgement.
func (c *connection) getRoom(now time.Time) int {
	if now.Sub(c.lastSentAt) >= c.state.IdleTimeout {
		c.state.WindowBytes = c.state.IdleWindowBytes
	}
	return c.state.WindowBytes - c.inFlightBytes
}

func (c *connection) sendPiecesLocked(m *message, pieces pieceRange, now time.Time) (byteCount int) {
	content := m.retainRange(pieces)
	byteCount = len(content.Bytes)
	c.inFlightBytes += byteCount
	c.session.inFlightBytes[m.stream.options.Class] += byteCount
	c.session.sender.metrics.countSentBytes(byteCount, m.hasRepeats || pieces.first >= m.layout.getDataCount())
	c.sendFrameLocked(
		outboundFrame{frameHeader{kind: frameData, streamID: m.streamID, messageIndex: m.index, layout: m.layout, pieces: pieces}, content},
		sentFrame{
			message: m, pieces: pieces, byteCount: byteCount, sentAt: now, inFlightBytes: c.session.sender.countInFlightBytesLocked(),
			isUrgent: m.layout.hasParity && !m.hasRepeats, isDelayed: c.getRoom(now) < 0,
		},
	)
	return byteCount
}

func (c *connection) sendFrameLocked(outbound outboundFrame, sent sentFrame) {
	session, s := c.session, c.session.sender
	sent.isLarge = len(outbound.content.Bytes) >= minLargeFrameBytes
	if session.frameCount++; session.frameCount == 1 {
		session.waitingSince = sent.sentAt
	}
	c.inFlight, c.unwritten, c.lastSentAt = append(c.inFlight, sent), append(c.unwritten, outbound), sent.sentAt
	if s.lastSentAt = sent.sentAt; !c.isWriting {
		c.isWriting = true
		go c.writeFrames()
	}
	s.scheduleCheckLocked(sent.sentAt.Add(min(s.getCheckInterval(), maxQueueDelay)))
}

func (c *connection) writeFrames() {
	for s, isFirstBatch := c.session.sender, true; ; isFirstBatch = false {
		s.mutex.Lock()
		frames := c.unwritten
		c.unwritten, c.isWriting = nil, len(frames) > 0
		if isFirstBatch { // a later one may have waited for the connection
			for index := max(len(c.inFlight)-len(frames), 0); index < len(c.inFlight); index++ {
				c.inFlight[index].writeDelay = time.Since(c.inFlight[index].sentAt)
			}
		}
		s.mutex.Unlock()
		if len(frames) == 0 {
			return
		}
		for _, frame := range frames {
			if c.conn.WriteBuffers(frame.header.encode(), frame.content.Bytes) != nil {
				_ = c.conn.Close() // readReplies ends the session
			}
			frame.content.Release()
		}
	}
}

// readReplies ends the whole session when the connection fails.
func (c *connection) readReplies() {
	scratch := make([]byte, MaxStatusBytes)
	var err error
	for err == nil {
		err = c.readReply(scratch)
	}
	s := c.session.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeSessionLocked(c.session, err)
	s.routeStreamsLocked(time.Now())
}

func (c *connection) readReply(scratch []byte) error {
	if _, err := io.ReadFull(c.conn, scratch[:1]); err != nil {
		return err
	}
	if scratch[0] != replyStatus {
		stream, deliveredCount, err := c.completeFrame(scratch[0])
		if stream != nil {
			stream.options.OnDelivery(deliveredCount)
		}
		return err
	}
	if _, err := io.ReadFull(c.conn, scratch[:statusHeaderSize]); err != nil {
		return err
	}
	streamID, status := binary.LittleEndian.Uint32(scratch), scratch[:scratch[statusHeaderSize-1]]
	if _, err := io.ReadFull(c.conn, status); err != nil {
		return err
	}
	if streamID == hostDelayStreamID {
		c.receiverDelay = parseHostDelay(status)
	} else {
		c.session.sender.deliverStatus(streamID, status)
	}
	return nil
}

// completeFrame handles the reply to the oldest frame. It returns that frame's stream if its deliveredCount has grown.
func (c *connection) completeFrame(reply byte) (advanced *Stream, deliveredCount int, err error) {
	session, s := c.session, c.session.sender
	state, readAt := c.conn.GetSendState(), time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if reply > replyAccepted || len(c.inFlight) == 0 {
		return nil, 0, fmt.Errorf("unexpected reply %d with %d frames in flight", reply, len(c.inFlight))
	}
	frame, now := c.inFlight[0], time.Now()
	lossCount := max(state.LossCount-c.state.LossCount, 0)
	c.recordLossesLocked(frame, state, now)
	c.inFlight, c.inFlightBytes, c.state = slices.Delete(c.inFlight, 0, 1), c.inFlightBytes-frame.byteCount, state
	session.frameCount--
	session.waitingSince, session.pingedAt, session.isSilent = now, time.Time{}, false
	if frame.isLarge {
		session.largeReplyAt, session.dataProbedAt, s.dataStalledAt = now, time.Time{}, time.Time{}
		session.largeRoundTrip = now.Sub(frame.sentAt)
	}
	if frame.sentAt.After(session.answeredFrameSentAt) {
		session.answeredFrameSentAt = frame.sentAt
	}
	if session.frameCount > 0 {
		s.scheduleCheckLocked(now.Add(s.getCheckInterval()))
	}
	if lossCount > 0 {
		for index := range c.inFlight {
			c.inFlight[index].isDelayed = true
		}
	}
	s.options.OnRoundTrip(frame.sentAt)
	hostDelay := frame.writeDelay + c.receiverDelay + getInputDelay(state.InputAge) + now.Sub(readAt)
	c.receiverDelay = 0
	if lossCount == 0 && !frame.isDelayed && s.window.canMeasureQueue(frame.byteCount, now) {
		s.window.smoothRoundTrip(now.Sub(frame.sentAt))
		roundTrip := s.window.getLinkRoundTrip(now.Sub(frame.sentAt), hostDelay)
		s.window.limitBurst(roundTrip, frame.inFlightBytes)
		s.window.recordBurstReply(roundTrip, frame.inFlightBytes, frame.byteCount)
	}
	s.window.recordReply(frame.sentAt, now, hostDelay, frame.byteCount, lossCount)
	s.requestProbeLocked(now.Sub(frame.sentAt), now)
	if m := frame.message; m != nil {
		session.inFlightBytes[m.stream.options.Class] -= frame.byteCount
		if m.isPending() {
			session.recordOutcomeLocked(frame, reply == replyAccepted, now)
		}
		if m.stream.advanceDeliveryLocked() {
			advanced, deliveredCount = m.stream, m.stream.deliveredCount
		}
	}
	s.dispatchLocked(now)
	return advanced, deliveredCount, nil
}

// recordLossesLocked turns parity on. The losses of clips do not, since their own bursts may cause them. Nor does a
// needless retransmission, which the kernel takes back a round trip later.
func (c *connection) recordLossesLocked(frame sentFrame, state socket.SendState, now time.Time) {
	s, lossCount := c.session.sender, max(state.LossCount-c.state.LossCount, 0)
	s.metrics.lostPackets.Add(float64(lossCount))
	switch {
	case frame.message == nil:
		if c.suspectedLossCount > 0 && state.LossCount >= c.suspectedLossCount {
			s.lossAt = now
		}
		c.suspectedLossCount = 0
	case lossCount > 0 && frame.message.stream.options.Class == Interactive && now.Sub(s.lossAt) > lossWindow/10:
		c.suspectedLossCount = c.state.LossCount + 1
		c.sendFrameLocked(outboundFrame{header: frameHeader{kind: framePing}}, sentFrame{sentAt: now})
	}
}

func (s *session) recordOutcomeLocked(frame sentFrame, isAccepted bool, now time.Time) {
	m := frame.message
	queue := &s.queues[m.stream.options.Class]
	if !isAccepted {
		m.refusedAt = cmp.Or(m.refusedAt, now)
		queue.addPieces(m, frame.pieces, now)
		return
	}
	if m.isRefused() {
		m.refusedAt, queue.pausedUntil, m.stream.pausedUntil = time.Time{}, time.Time{}, time.Time{}
	}
	m.accepted.addRange(frame.pieces)
	m.isDelivered = m.accepted.count >= m.layout.getDataCount()
	if m.index > 0 {
		s.sender.progressAt[m.stream.options.Class] = now
	}
}
