package pair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	retryDelay = 100 * time.Millisecond
	// PollInterval separates the checks of whether either group has finished its merge.
	PollInterval = 50 * time.Millisecond
)

// Source is the leader of a group, with its replicated outbox.
type Source interface {
	// OpenSession returns once each group has checked the other's marks.
	OpenSession(context.Context) (Session, error)
	// GetOutboxBounds returns the sequence numbers of the first entry and of the next one to be appended.
	GetOutboxBounds() (start, end uint64)
	// TrimOutbox commits that the peer had the entries below end at confirmedBy, unless that is not its current history.
	TrimOutbox(ctx context.Context, end uint64, confirmedBy Position) error
}

// Session is what one epoch of the peer accepts. The Sender uses its fields in order, until the first failure.
type Session struct {
	// SendPage, unless nil, sends the next page of the full scan. What changes meanwhile stays in the outbox.
	SendPage func(context.Context) (isLast bool, _ error)
	// PreparePush returns the request for some entries from start on, or a probe if there are none. It is nil while the
	// outbox has to wait, and the Sender then opens another session.
	PreparePush func(start uint64) (Push, error)
	// PeerHistory is the Position.History that the pushes expect. Only RecordPeerHistory needs it.
	PeerHistory uint64
	// FirstSequence is the start of the first push.
	FirstSequence uint64
	// RunComparison, unless nil, runs beside the pushes until its context ends.
	RunComparison func(context.Context)
}

// Sender pushes a group's state to its peer during one epoch of leadership.
type Sender struct {
	*Link
	// Signal has to be notified of new outbox entries.
	Signal wakeup.Signal
	source Source
	logger *slog.Logger
	// peerChanged ends the delay between two sessions.
	peerChanged wakeup.Signal
	// active is nil before the first session with pushes.
	active atomic.Pointer[activeSession]
}

type activeSession struct {
	peerHistory uint64
	cancel      context.CancelCauseFunc
}

var errPeerChanged = errors.New("the other site's group has begun another epoch")

// NewSender returns a sender, which assumes that the link is up for the first LinkTimeout.
func NewSender(source Source, logger *slog.Logger) *Sender {
	start, _ := source.GetOutboxBounds()
	return &Sender{Link: newLink(start), Signal: wakeup.NewSignal(), source: source, logger: logger, peerChanged: wakeup.NewSignal()}
}

// RecordPeerHistory replaces a session with another history at once. Its pushes would first have to find the new leader, and fail.
func (s *Sender) RecordPeerHistory(history uint64) {
	if active := s.active.Load(); active != nil && active.peerHistory != history {
		active.cancel(errPeerChanged)
	}
	s.peerChanged.Notify()
}

// Run opens sessions and trims the outbox until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	var trimmer sync.WaitGroup
	defer trimmer.Wait()
	trimmer.Go(func() { s.runTrimming(ctx) })
	for ctx.Err() == nil {
		delay := PollInterval
		if err := s.runSession(ctx); err != nil && ctx.Err() == nil {
			if delay = retryDelay; s.recordFailure(err) {
				s.logger.Warn("sync with the other site is interrupted", "error", err)
			}
		}
		s.peerChanged.Wait(ctx, delay)
	}
}

// runSession returns nil only if the outbox has to wait.
func (s *Sender) runSession(ctx context.Context) error {
	session, err := s.source.OpenSession(ctx)
	if err != nil {
		return err
	}
	if session.SendPage != nil {
		s.logger.Info("sending a full scan to the other site")
		s.recordScan()
		for isLast := false; !isLast; {
			if isLast, err = session.SendPage(ctx); err != nil {
				return fmt.Errorf("send full scan: %w", err)
			}
		}
	}
	if session.PreparePush == nil {
		return nil
	}
	sessionCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.active.Store(&activeSession{peerHistory: session.PeerHistory, cancel: cancel})
	group, ctx := errgroup.WithContext(sessionCtx)
	pushes := make(chan *pendingPush, maxPushesInFlight-1)
	group.Go(func() error { return s.startPushes(ctx, group, session, pushes) })
	group.Go(func() error { return s.confirmPushes(ctx, pushes) })
	if session.RunComparison != nil {
		group.Go(func() error {
			session.RunComparison(ctx)
			return nil
		})
	}
	err = group.Wait()
	return cmp.Or(context.Cause(sessionCtx), err)
}
