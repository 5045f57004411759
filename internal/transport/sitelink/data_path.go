package sitelink

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// A path with a wrong MTU carries pings but no object, so only the reply to a large frame shows that a relay works.

const (
	// minLargeFrameBytes fill a jumbo packet.
	minLargeFrameBytes = 9216
	// dataStallTimeout leaves time to try several relays.
	dataStallTimeout = 3 * sessionTimeout
	// rejectionDuration is how long a relay that has failed a data probe is the last choice, and has to pass one first.
	rejectionDuration = 10 * time.Minute
)

// ErrDataStalled is the result of CheckDataPath.
var ErrDataStalled = &errcode.Error{Code: errcode.Unavailable, Message: "the other site answers pings, but no object data reaches it; check the MTU of the path"}

var errDataProbeFailed = errors.New("the relay answers no large frame; check the MTU of the path")

// CheckDataPath returns ErrDataStalled while no relay has taken data for dataStallTimeout, although the link is up.
func (s *Sender) CheckDataPath() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.dataStalledAt.IsZero() && time.Since(s.dataStalledAt) >= dataStallTimeout {
		return ErrDataStalled
	}
	return nil
}

// updateDataStall counts the lack of any session as a stall, since a handshake has large packets too. A link outage is none.
func (s *Sender) updateDataStall() {
	var outage error
	if s.getSessions() == [2]*session{} {
		outage = s.options.CheckLink()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if outage != nil {
		s.dataStalledAt = time.Time{}
	} else if s.sessions == [2]*session{} {
		s.dataStalledAt = cmp.Or(s.dataStalledAt, time.Now())
	}
	s.probeDataPathsLocked(time.Now())
}

// probeDataPathsLocked keeps a probe in flight to each relay while data is stalled.
func (s *Sender) probeDataPathsLocked(now time.Time) {
	for _, session := range s.sessions {
		if !s.dataStalledAt.IsZero() && session.isUsable() && session.dataProbedAt.IsZero() {
			session.sendDataProbeLocked(now)
		}
	}
}

// checkDataPathLocked probes both relays when the data of session is overdue. It closes session if only the other relay
// answers, or after sessionTimeout. A relay that answers nothing is left to checkSilenceLocked.
func (s *Sender) checkDataPathLocked(session, other *session, now time.Time) {
	if !session.isUsable() {
		return
	}
	timeout := s.getDataTimeoutLocked()
	if session.dataProbedAt.IsZero() {
		if !s.isDueLocked(session.largeReplyAt.Add(timeout), now) || !session.hasOverdueDataLocked(timeout, now) {
			return
		}
		s.dataStalledAt = cmp.Or(s.dataStalledAt, now)
		s.probeDataPathsLocked(now)
	}
	if other.isUsable() && other.largeReplyAt.After(session.dataProbedAt) {
		timeout = max(timeout, 6*(other.largeRoundTrip-s.window.base.value))
	} else {
		s.scheduleCheckLocked(now.Add(timeout))
		timeout += sessionTimeout
	}
	if s.isDueLocked(session.dataProbedAt.Add(timeout), now) {
		s.rejectRelayLocked(session)
	}
}

func (s *session) hasOverdueDataLocked(timeout time.Duration, now time.Time) bool {
	return slices.ContainsFunc(s.connections, func(c *connection) bool {
		return slices.ContainsFunc(c.inFlight, func(f sentFrame) bool {
			return f.message != nil && f.message.isPending() && s.sender.isDueLocked(f.sentAt.Add(timeout), now)
		})
	})
}

// sendDataProbeLocked sends a full piece for stream 0, which no Stream uses. The relay discards it, since it is detached first.
func (s *session) sendDataProbeLocked(now time.Time) {
	s.dataProbedAt = now
	carrier := s.findLeastBusyConnectionLocked()
	carrier.sendFrameLocked(outboundFrame{header: frameHeader{kind: frameDetach}}, sentFrame{sentAt: now})
	header := frameHeader{kind: frameData, layout: layout{length: maxPieceBytes}, pieces: pieceRange{count: 1}}
	carrier.sendFrameLocked(outboundFrame{header, buffer.Ref{Bytes: make([]byte, maxPieceBytes)}}, sentFrame{sentAt: now})
}

// moveRejectedPeersLast orders them by the time of their rejection.
func (s *Sender) moveRejectedPeersLast(peers []candidate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.rejectedAt, func(_ string, rejectedAt time.Time) bool { return time.Since(rejectedAt) > rejectionDuration })
	slices.SortStableFunc(peers, func(a, b candidate) int { return s.rejectedAt[a.node.Name].Compare(s.rejectedAt[b.node.Name]) })
}

// verifyRejectedRelay closes dialed if its relay has failed a data probe and fails another.
func (s *Sender) verifyRejectedRelay(dialed *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.rejectedAt[dialed.relay.Name].IsZero() {
		return
	}
	dialed.sendDataProbeLocked(time.Now())
	for !dialed.dataProbedAt.IsZero() {
		if time.Since(dialed.dataProbedAt) > 2*s.getDataTimeoutLocked() || dialed.ctx.Err() != nil {
			s.rejectRelayLocked(dialed)
			return
		}
		s.mutex.Unlock()
		wakeup.Sleep(dialed.ctx, minSilence)
		s.mutex.Lock()
	}
}

func (s *Sender) rejectRelayLocked(rejected *session) {
	s.rejectedAt[rejected.relay.Name] = time.Now()
	s.closeSessionLocked(rejected, errDataProbeFailed)
}

func (s *Sender) getDataTimeoutLocked() time.Duration {
	return s.window.getReplyTimeout() + backoffTimeout
}
