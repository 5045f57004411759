package pair

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

// Pushes are pipelined, may commit in any order, and are confirmed in the order of the outbox.

const (
	probeInterval = 300 * time.Millisecond
	// The outbox is trimmed every trimInterval if it has minTrimEntries that are confirmed, and otherwise after
	// maxTrimInterval. The next leader sends the untrimmed ones again.
	trimInterval    = time.Second
	maxTrimInterval = 5 * time.Second
	minTrimEntries  = 32
	// A push may take baseTimeout plus the time for its size at minBytesPerSecond.
	baseTimeout       = 2 * time.Second
	minBytesPerSecond = 256 << 10
	// maxPushesInFlight covers a record every 5 ms over a round trip of 160 ms.
	maxPushesInFlight = 32

	// MaxPushBytes bounds how long one import occupies the receiver's Raft goroutine. One outbox entry may exceed it.
	MaxPushBytes = 128 << 10
	// MaxPageBytes is the same for a page of a full scan.
	MaxPageBytes = 512 << 10
)

// GetPushTimeout returns the timeout for a push of byteCount bytes.
func GetPushTimeout(byteCount int) time.Duration {
	return baseTimeout + time.Duration(byteCount)*time.Second/minBytesPerSecond
}

// Push is a prepared request for the outbox entries below End. Send returns once the peer has committed them.
type Push struct {
	End  uint64
	Send func(context.Context) (Position, error)
}

// pendingPush is a Push in flight. done is closed once it has succeeded.
type pendingPush struct {
	end         uint64
	confirmedBy Position
	roundTrip   time.Duration
	done        chan struct{}
}

// startPushes sends new outbox entries at once, and a probe when there are none. Entries that arrive while the
// pipeline is full share a request.
func (s *Sender) startPushes(ctx context.Context, group *errgroup.Group, session Session, pushes chan<- *pendingPush) error {
	for next, sentAt := session.FirstSequence, (time.Time{}); ctx.Err() == nil; {
		_, end := s.source.GetOutboxBounds()
		if delay := probeInterval - time.Since(sentAt); end <= next && delay > 0 {
			s.Signal.Wait(ctx, delay)
			continue
		}
		push, err := session.PreparePush(next)
		if err != nil {
			return err
		}
		next, sentAt = push.End, time.Now()
		started, startedAt := &pendingPush{end: next, done: make(chan struct{})}, sentAt
		group.Go(func() (err error) {
			if started.confirmedBy, err = push.Send(ctx); err == nil {
				started.roundTrip = time.Since(startedAt)
				close(started.done)
			}
			return err
		})
		select {
		case pushes <- started:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// confirmPushes advances the confirmed position in the order of sending.
func (s *Sender) confirmPushes(ctx context.Context, pushes <-chan *pendingPush) error {
	for {
		var oldest *pendingPush
		select {
		case oldest = <-pushes:
		case <-ctx.Done():
			return ctx.Err()
		}
		select {
		case <-oldest.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if s.recordProgress(oldest.end, oldest.confirmedBy, oldest.roundTrip) {
			s.logger.Info("in sync with the other site", "round_trip", oldest.roundTrip)
		}
	}
}

// runTrimming also commits the mark of the confirmations, so it continues while the link is down.
func (s *Sender) runTrimming(ctx context.Context) {
	for trimmedAt := (time.Time{}); ctx.Err() == nil; wakeup.Sleep(ctx, trimInterval) {
		start, _ := s.source.GetOutboxBounds()
		status := s.GetStatus()
		if end := status.ConfirmedEnd; end >= start+minTrimEntries || end > start && time.Since(trimmedAt) >= maxTrimInterval {
			if err := s.source.TrimOutbox(ctx, end, status.ConfirmedBy); err != nil {
				s.logger.Debug("cannot trim the outbox", "error", err)
			} else {
				trimmedAt = time.Now()
			}
		}
	}
}
