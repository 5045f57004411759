package sitelink

import (
	"fmt"
	"slices"
	"time"
)

const (
	// minSilence keeps a relay's scheduling delays from rerouting streams when the round trip is short.
	minSilence     = 50 * time.Millisecond
	backoffTimeout = 500 * time.Millisecond
	// sessionTimeout closes a session without replies. After a longer cut, TCP would not retransmit for many seconds.
	sessionTimeout = 5 * time.Second
)

// getCheckInterval returns the reply timeout, bounded by the base round trip, which no slow relay can raise.
func (s *Sender) getCheckInterval() time.Duration {
	return min(s.window.getReplyTimeout(), max(2*s.window.base.value, minSilence))
}

// scheduleCheckLocked makes checkTimeouts run no later than deadline.
func (s *Sender) scheduleCheckLocked(deadline time.Time) {
	switch {
	case s.timer == nil:
		s.timer = time.AfterFunc(time.Until(deadline), s.checkTimeouts)
	case s.timerDeadline.IsZero() || deadline.Before(s.timerDeadline):
		s.timer.Reset(time.Until(deadline))
	default:
		return
	}
	s.timerDeadline = deadline
}

// cancelCheckIfIdleLocked saves a wake-up for each upload that no other one overlaps.
func (s *Sender) cancelCheckIfIdleLocked() {
	isBusy := func(session *session) bool {
		return session != nil && (session.frameCount > 0 || session.queues[Interactive].peekMessage() != nil || session.queues[Bulk].peekMessage() != nil)
	}
	needsCheck := func(stream *Stream) bool {
		return len(stream.unconfirmed) > 0 || stream.session != s.sessions[stream.options.RelayIndex]
	}
	if s.timer != nil && !slices.ContainsFunc(s.sessions[:], isBusy) && !slices.ContainsFunc(s.streams, needsCheck) && s.timer.Stop() {
		s.timerDeadline = time.Time{}
	}
}

// isDueLocked reports whether deadline has passed, and otherwise schedules a check for it.
func (s *Sender) isDueLocked(deadline, now time.Time) bool {
	if now.Before(deadline) {
		s.scheduleCheckLocked(deadline)
		return false
	}
	return true
}

func (s *Sender) checkTimeouts() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.timerDeadline = time.Time{}
	for index, session := range s.sessions {
		if session != nil && session.frameCount > 0 {
			s.repeatOverduePiecesLocked(session, now)
			s.checkSilenceLocked(session, s.sessions[1-index], now)
			s.checkDataPathLocked(session, s.sessions[1-index], now)
		}
	}
	// After a burst of losses, the busy connections and the link monitor's may all wait for a retransmission, and so may
	// a status. A ping on an idle connection shows that the link is up, and makes the relay repeat its statuses.
	isWaiting := slices.ContainsFunc(s.streams, func(stream *Stream) bool { return len(stream.unconfirmed) > 0 })
	if isWaiting && s.isDueLocked(s.lastSentAt.Add(maxQueueDelay), now) {
		s.pingRelaysLocked(now)
	}
	s.routeStreamsLocked(now)
}

// repeatOverduePiecesLocked covers the messages that have lost more pieces than they have parity: TCP takes three round
// trips or more to retransmit the last packet of a frame, and two for the others. Any other frame is repeated only when its connection has
// lost a retransmission too.
func (s *Sender) repeatOverduePiecesLocked(session *session, now time.Time) {
	timeout := s.window.getReplyTimeout()
	for _, c := range session.connections {
		for index := range c.inFlight {
			f := &c.inFlight[index]
			if f.message == nil || f.isRepeated || !f.message.isPending() {
				continue
			}
			if f.isUrgent && s.isDueLocked(f.sentAt.Add(timeout+s.window.smoothedRoundTrip), now) || now.Sub(f.sentAt) > timeout+backoffTimeout && c.conn.GetSendState().IsBackingOff {
				f.isRepeated, f.message.hasRepeats = true, true
				session.queues[f.message.stream.options.Class].addPieces(f.message, f.pieces, now)
			}
		}
	}
}

// checkSilenceLocked pings both relays when one has stopped answering. If only the other one answers, the fault lies
// with this relay, rather than with one connection, the link or this process.
func (s *Sender) checkSilenceLocked(session, other *session, now time.Time) {
	timeout := max(s.getCheckInterval(), minSilence)
	if session.pingedAt.IsZero() {
		if !s.isDueLocked(session.waitingSince.Add(timeout), now) {
			return
		}
		session.pingedAt = now
		s.pingRelaysLocked(now)
	}
	switch {
	case s.isDueLocked(session.pingedAt.Add(sessionTimeout), now):
		s.closeSessionLocked(session, fmt.Errorf("no reply for %s", sessionTimeout))
	case other == nil || other.answeredFrameSentAt.Before(session.pingedAt):
		if s.scheduleCheckLocked(now.Add(timeout)); s.areRelaysUnansweredLocked(now) {
			s.needsRelayCheck.Notify()
		}
	// A late reply of the other relay shows a congested link or busy nodes, which have no room for a second transmission.
	case s.isDueLocked(session.pingedAt.Add(max(timeout, 6*max(other.waitingSince.Sub(other.answeredFrameSentAt)-s.window.base.value, 0))), now):
		session.isSilent, session.silentAt = true, now
	}
}

// areRelaysUnansweredLocked reports whether every relay has left a ping unanswered for maxQueueDelay. They may be in one rack.
func (s *Sender) areRelaysUnansweredLocked(now time.Time) bool {
	return !slices.ContainsFunc(s.sessions[:], func(relay *session) bool {
		return relay != nil && (relay.pingedAt.IsZero() || now.Sub(relay.pingedAt) < maxQueueDelay)
	})
}

func (s *Sender) pingRelaysLocked(now time.Time) {
	for _, session := range s.sessions {
		if session != nil {
			session.sendControlLocked(frameHeader{kind: framePing}, now)
		}
	}
}
