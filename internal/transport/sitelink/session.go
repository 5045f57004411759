package sitelink

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// maxConnections initial windows hold several images, and carry a typical clip in two round trips.
	maxConnections = 128
	minConnections = 4
	// maxConcurrentDials keeps the handshakes of a whole site from flooding the link.
	maxConcurrentDials = 16
)

// session is the pool of connections to one relay.
type session struct {
	sender *Sender
	relay  cluster.Node
	id     uint64
	// ctx ends with the session, and closes its connections.
	ctx    context.Context
	cancel context.CancelFunc

	connections   []*connection
	isGrowing     bool
	queues        [classCount]sendQueue
	inFlightBytes [classCount]int
	// frameCount frames await their reply, and no reply has arrived since waitingSince.
	frameCount   int
	waitingSince time.Time
	// answeredFrameSentAt is when the newest frame that has a reply was sent.
	answeredFrameSentAt time.Time
	// Any reply resets pingedAt and isSilent. silentAt is when isSilent was last set.
	pingedAt, silentAt time.Time
	isSilent, isClosed bool
	// largeReplyAt is the time of the latest reply to a large frame, which resets dataProbedAt.
	largeReplyAt, dataProbedAt time.Time
	largeRoundTrip             time.Duration
}

func (s *session) isUsable() bool { return s != nil && !s.isSilent && !s.isClosed }

// dialSession returns a session with minConnections. It then grows in the background until its initial windows hold
// maxConnections pieces, which takes fewer connections with large packets.
func (s *Sender) dialSession(ctx context.Context, relay cluster.Node) (dialed *session, isGrown <-chan struct{}, err error) {
	dialed = &session{sender: s, relay: relay, id: rand.Uint64(), isGrowing: true}
	dialed.ctx, dialed.cancel = context.WithCancel(ctx)
	if err := dialed.addConnections(minConnections); err != nil {
		dialed.cancel()
		return nil, nil, err
	}
	piecesPerWindow := max(dialed.connections[0].conn.GetSendState().IdleWindowBytes/maxPieceBytes, 1)
	return dialed, dialed.startGrowth(maxConnections/piecesPerWindow - minConnections), nil
}

// startGrowth expects isGrowing to be set. If a dial fails, the session grows again on demand.
func (s *session) startGrowth(count int) (isGrown <-chan struct{}) {
	finished := make(chan struct{})
	s.sender.running.Go(func() {
		defer close(finished)
		if s.addConnections(count) != nil {
			wakeup.Sleep(s.ctx, sessionTimeout)
		}
		s.sender.mutex.Lock()
		defer s.sender.mutex.Unlock()
		s.isGrowing = false
	})
	return finished
}

// addConnections starts no dial after the first failure.
func (s *session) addConnections(count int) error {
	dials, failed := errgroup.WithContext(s.ctx)
	dials.SetLimit(maxConcurrentDials)
	for ; count > 0 && failed.Err() == nil; count-- {
		dials.Go(s.addConnection)
	}
	return cmp.Or(dials.Wait(), s.ctx.Err())
}

func (s *session) addConnection() error {
	ctx, cancel := context.WithTimeout(s.ctx, sessionTimeout)
	defer cancel()
	conn, err := s.sender.options.Network.JoinSession(ctx, s.relay.Endpoint, s.id)
	if err != nil {
		return err
	}
	context.AfterFunc(s.ctx, func() { _ = conn.Close() })
	added, now := &connection{session: s, conn: conn, state: conn.GetSendState()}, time.Now()
	s.sender.mutex.Lock()
	defer s.sender.mutex.Unlock()
	if added.state.LossCount > 0 {
		s.sender.lossAt = now
	}
	s.connections = append(s.connections, added)
	s.sender.running.Go(added.readReplies)
	s.sender.dispatchLocked(now)
	return nil
}

// findConnectionLocked returns the connection for the next frame of m, or nil. It prefers an idle one, where no
// earlier loss can delay the frame, and of those always the same, whose windows then stay large.
func (s *session) findConnectionLocked(m *message, now time.Time) *connection {
	candidates := slices.All(s.connections)
	if m.stream.options.Class == Bulk {
		candidates = slices.Backward(s.connections[(len(s.connections)+6)/8:])
	}
	var best *connection
	bestRoom := -1
	for _, c := range candidates {
		room, isIdle := c.getRoom(now), len(c.inFlight) == 0
		if isIdle && room >= maxPieceBytes {
			return c
		}
		if (isIdle || room >= maxPieceBytes) && room > bestRoom {
			best, bestRoom = c, room
		}
	}
	if count := len(s.connections); (best == nil || m.layout.hasParity) && count < maxConnections && !s.isGrowing && !s.sender.window.isSaturated() {
		s.isGrowing = true
		s.startGrowth(min(count, maxConnections-count))
	}
	return best
}

// sendControlLocked sends a frame without content, whatever the windows say.
func (s *session) sendControlLocked(header frameHeader, now time.Time) {
	s.findLeastBusyConnectionLocked().sendFrameLocked(outboundFrame{header: header}, sentFrame{sentAt: now})
}

func (s *session) findLeastBusyConnectionLocked() *connection {
	return slices.MinFunc(s.connections, func(a, b *connection) int { return len(a.inFlight) - len(b.inFlight) })
}

// closeSessionLocked leaves it to the caller to route the streams. cause is nil for a session that is replaced.
func (s *Sender) closeSessionLocked(closed *session, cause error) {
	if cause != nil && closed.ctx.Err() == nil {
		s.options.Logger.Info("lost a relay", "relay", closed.relay.Name, "error", cause)
	}
	closed.isClosed = true
	closed.cancel()
	if index := slices.Index(s.sessions[:], closed); index >= 0 {
		s.sessions[index], s.relayNames[index] = nil, ""
		s.needsRelayCheck.Notify()
	}
}
