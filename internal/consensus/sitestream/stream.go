// Package sitestream pushes a group's outbox to its peer group in the other site, for the directory and the name table.
//
// The pushes are pipelined, may commit in any order, and are confirmed in the order of the outbox. The application
// supplies the messages, and checks the peer's history.
package sitestream

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	probeInterval = 300 * time.Millisecond
	retryDelay    = 100 * time.Millisecond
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

// Outbox is the application's replicated queue.
type Outbox interface {
	// GetOutboxBounds returns the sequence numbers of the first entry and of the next one to be appended.
	GetOutboxBounds() (start, end uint64)
	// TrimOutbox commits that the peer had the entries below end at confirmedBy, unless that is not its current history.
	TrimOutbox(ctx context.Context, end uint64, confirmedBy Position) error
}

// Push is a prepared request for the outbox entries below End. Send returns once the peer has committed them.
type Push struct {
	End  uint64
	Send func(context.Context) (Position, error)
}

// Stream pushes an outbox during one term of leadership.
type Stream struct {
	*Link
	// Signal has to be notified of new outbox entries.
	Signal wakeup.Signal
	outbox Outbox
	logger *slog.Logger
}

// NewStream returns a stream, which assumes that the link is up for the first LinkTimeout.
func NewStream(outbox Outbox, logger *slog.Logger) *Stream {
	start, _ := outbox.GetOutboxBounds()
	return &Stream{Link: newLink(start), Signal: wakeup.NewSignal(), outbox: outbox, logger: logger}
}

// RunSessions repeats runSession, which ends with PushOutbox, and trims the outbox until ctx ends.
func (s *Stream) RunSessions(ctx context.Context, runSession func(context.Context) error) {
	var trimmer sync.WaitGroup
	defer trimmer.Wait()
	trimmer.Go(func() { s.runTrimming(ctx) })
	for {
		err := runSession(ctx)
		if ctx.Err() != nil {
			return
		}
		if s.recordFailure(err) {
			s.logger.Warn("sync with the other site is interrupted", "error", err)
		}
		wakeup.Sleep(ctx, retryDelay)
	}
}

// PushOutbox pushes the entries from start on, until the first failure. prepare returns the request for some entries
// from its argument on, or a probe if there are none.
func (s *Stream) PushOutbox(ctx context.Context, start uint64, prepare func(start uint64) (Push, error)) error {
	group, ctx := errgroup.WithContext(ctx)
	pushes := make(chan *pendingPush, maxPushesInFlight-1)
	group.Go(func() error { return s.startPushes(ctx, group, start, prepare, pushes) })
	group.Go(func() error { return s.confirmPushes(ctx, pushes) })
	return group.Wait()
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
func (s *Stream) startPushes(ctx context.Context, group *errgroup.Group, next uint64, prepare func(uint64) (Push, error), pushes chan<- *pendingPush) error {
	for sentAt := (time.Time{}); ctx.Err() == nil; {
		_, end := s.outbox.GetOutboxBounds()
		if delay := probeInterval - time.Since(sentAt); end <= next && delay > 0 {
			s.Signal.Wait(ctx, delay)
			continue
		}
		push, err := prepare(next)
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
func (s *Stream) confirmPushes(ctx context.Context, pushes <-chan *pendingPush) error {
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
func (s *Stream) runTrimming(ctx context.Context) {
	for trimmedAt := (time.Time{}); ctx.Err() == nil; wakeup.Sleep(ctx, trimInterval) {
		start, _ := s.outbox.GetOutboxBounds()
		status := s.GetStatus()
		if end := status.ConfirmedEnd; end >= start+minTrimEntries || end > start && time.Since(trimmedAt) >= maxTrimInterval {
			if err := s.outbox.TrimOutbox(ctx, end, status.ConfirmedBy); err != nil {
				s.logger.Debug("cannot trim the outbox", "error", err)
			} else {
				trimmedAt = time.Now()
			}
		}
	}
}
