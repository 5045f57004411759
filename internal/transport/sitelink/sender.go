package sitelink

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// lossWindow is how long messages get parity after a lost packet.
	lossWindow = 20 * time.Second
	// interactiveBurstBytes is how far interactive messages may get ahead of bulk messages that wait.
	interactiveBurstBytes = 2 << 20
	// pacingBurst exceeds the resolution of timers.
	pacingBurst = 3 * time.Millisecond
	// burstDuration is the age below which a queue counts as a burst. The connections are then still in slow start, so
	// their rate predicts little.
	burstDuration = 500 * time.Millisecond
)

// Options are a Sender's dependencies.
type Options struct {
	Network Network
	// ListPeers returns a small random sample of the other site's nodes, among which the relays are chosen.
	ListPeers func() []cluster.Node
	// OnRoundTrip receives the time at which each answered frame was sent. It must not block.
	OnRoundTrip func(sentAt time.Time)
	// CheckLink returns an error while the other site does not even answer pings.
	CheckLink  func() error
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Sender is a gateway's end of the link. It has relays while Run runs and it has streams.
type Sender struct {
	options         Options
	metrics         *metrics
	needsRelayCheck wakeup.Signal
	needsIdleCheck  wakeup.Signal
	// activations has the first relays of a sender that was idle, until Run takes them.
	activations chan []cluster.Node
	running     sync.WaitGroup

	// mutex guards the rest, and all streams, sessions, connections and messages. It is never held during I/O or a callback.
	mutex sync.Mutex
	// sessions is indexed by StreamOptions.RelayIndex, and has nil for a missing relay.
	sessions [2]*session
	// relayNames parallels sessions, but already has the first relays while they are dialled.
	relayNames [2]string
	// neededAt is when a stream was last prepared, opened or closed. It is zero while the sender is idle.
	neededAt               time.Time
	probeRequestedAt       time.Time
	streams                []*Stream
	window                 congestionWindow
	lastSentAt, pacedUntil time.Time
	// interactiveLead is by how many bytes the interactive messages are ahead of the bulk messages.
	interactiveLead int
	lossAt          time.Time
	progressAt      [classCount]time.Time
	lastSerial      uint64
	lastStreamID    uint32
	// dataStalledAt is when the sender began to wait for any relay to answer a large frame, or zero.
	dataStalledAt time.Time
	// rejectedAt has, by name, the relays that have failed a data probe.
	rejectedAt map[string]time.Time
	// timer runs checkTimeouts at timerDeadline, which is zero while it is stopped.
	timer         *time.Timer
	timerDeadline time.Time
}

// NewSender returns a sender without relays.
func NewSender(options Options) *Sender {
	s := &Sender{options: options, needsRelayCheck: wakeup.NewSignal(), activations: make(chan []cluster.Node, 1), window: newCongestionWindow()}
	s.metrics, s.rejectedAt, s.needsIdleCheck = newMetrics(s), map[string]time.Time{}, wakeup.NewSignal()
	return s
}

// EstimateQueueDelay returns how long a new message of class would wait for those before it, or zero during a burst.
func (s *Sender) EstimateQueueDelay(class Class) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queuedBytes, inFlightBytes := 0, 0
	for _, session := range s.sessions {
		if session.isUsable() && time.Since(session.queues[class].nonemptySince) > burstDuration {
			queuedBytes += session.queues[class].countBytes()
			inFlightBytes += session.inFlightBytes[class]
		}
	}
	return time.Duration(float64(s.window.smoothedRoundTrip) * float64(queuedBytes) / float64(max(inFlightBytes, maxPieceBytes)))
}

// GetProgressTime returns when a relay last accepted bytes of class, other than those of a header.
func (s *Sender) GetProgressTime(class Class) time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progressAt[class]
}

// GetClearRoundTrip returns the least round trip. isClear means that both relays work, and that the link is not full and has lost
// no packet lately, so that a late reply is likely to be due to its relay.
func (s *Sender) GetClearRoundTrip() (_ time.Duration, isClear bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.window.base.value == noRoundTrip {
		return 0, false
	}
	return s.window.base.value, s.sessions[0].isUsable() && s.sessions[1].isUsable() && !s.window.isSaturated() && time.Since(s.lossAt) >= lossWindow
}

// needsRedundancyLocked is false on a full link, where parity would displace data.
func (s *Sender) needsRedundancyLocked(now time.Time) bool {
	return now.Sub(s.lossAt) < lossWindow && !s.window.isSaturated()
}

// dispatchLocked sends frames until the queues are empty, or the window or the connections are full.
func (s *Sender) dispatchLocked(now time.Time) {
	for {
		first, second := Interactive, Bulk
		if s.interactiveLead >= interactiveBurstBytes {
			first, second = Bulk, Interactive
		}
		if !s.sendNextFrameLocked(first, now) && !s.sendNextFrameLocked(second, now) {
			return
		}
	}
}

// sendNextFrameLocked sends a frame of the oldest message of class for which a connection has room.
func (s *Sender) sendNextFrameLocked(class Class, now time.Time) (isSent bool) {
	var next *message
	var carrier *connection
	for _, session := range s.sessions {
		if !session.isUsable() {
			continue
		}
		queue := &session.queues[class]
		if m := queue.findSendableMessage(now); m == nil || next != nil && next.serial < m.serial {
			continue
		} else if now.Before(queue.pausedUntil) {
			s.scheduleCheckLocked(queue.pausedUntil)
		} else if found := session.findConnectionLocked(m, now); found != nil {
			next, carrier = m, found
		}
	}
	if next == nil {
		return false
	}
	// Unless the link is full, an image does not wait for a clip that has taken the window.
	mayBurst := class == Interactive && !s.window.isSaturated()
	if float64(s.countInFlightBytesLocked()) >= s.window.size {
		if s.window.limitedAt = now; !mayBurst || float64(s.countInFlightBytesLocked()) >= 1.5*s.window.size {
			return false
		}
	}
	if !mayBurst && !s.isDueLocked(s.pacedUntil, now) {
		return false
	}
	// A frame of many pieces saves system calls. But one lost packet delays them all, and a small window needs small steps.
	maxBytes := min(carrier.getRoom(now), int(s.window.size)/maxPiecesPerFrame, cmp.Or(carrier.state.ReceiveWindowBytes, math.MaxInt))
	maxCount := min(max((maxBytes-packetBytes/2)/maxPieceBytes, 1), maxPiecesPerFrame) // leaves room for the headers
	if next.layout.hasParity || next.isRefused() {
		maxCount = 1
	} else if class == Interactive && s.window.previous.minRoundTrip > s.window.base.value+minTargetDelay*3/4 {
		// A queue may serve each connection in turn, so an image then uses several.
		maxCount = min(maxCount, next.layout.getDataCount()/minConnections+1)
	}
	queue := &carrier.session.queues[class]
	if next.isRefused() && next.stream.isWaitingForHandlerLocked() {
		next.stream.pausedUntil = now.Add(s.window.getReplyTimeout())
	} else if next.isRefused() {
		queue.pausedUntil = now.Add(s.window.getReplyTimeout())
	}
	byteCount := carrier.sendPiecesLocked(next, queue.takePieces(next, maxCount), now)
	s.pacedUntil = now.Add(max(s.pacedUntil.Sub(now), -pacingBurst) + s.window.getPacingTime(byteCount))
	if class == Bulk {
		s.interactiveLead = max(s.interactiveLead-byteCount, 0)
	} else {
		s.interactiveLead = min(s.interactiveLead, interactiveBurstBytes) + byteCount
	}
	return true
}

// countInFlightBytesLocked leaves out a silent relay's frames, which have probably left the link.
func (s *Sender) countInFlightBytesLocked() (byteCount int) {
	for _, session := range s.sessions {
		if session.isUsable() {
			byteCount += session.inFlightBytes[Interactive] + session.inFlightBytes[Bulk]
		}
	}
	return byteCount
}

// routeStreamsLocked follows a change of the sessions.
func (s *Sender) routeStreamsLocked(now time.Time) {
	for _, stream := range s.streams {
		stream.routeLocked(now)
	}
	s.dispatchLocked(now)
}

func (s *Sender) deliverStatus(streamID uint32, status []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.streams, func(stream *Stream) bool { return stream.id == streamID }); index >= 0 {
		stream := s.streams[index]
		s.mutex.Unlock()
		confirmedCount := stream.options.OnStatus(status)
		s.mutex.Lock()
		stream.confirmLocked(confirmedCount)
		s.cancelCheckIfIdleLocked()
	}
}
