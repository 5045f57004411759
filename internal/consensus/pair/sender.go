package pair

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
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
}

// NewSender returns a sender, which assumes that the link is up for the first LinkTimeout.
func NewSender(source Source, logger *slog.Logger) *Sender {
	start, _ := source.GetOutboxBounds()
	return &Sender{Link: newLink(start), Signal: wakeup.NewSignal(), source: source, logger: logger}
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
		wakeup.Sleep(ctx, delay)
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
	group, ctx := errgroup.WithContext(ctx)
	pushes := make(chan *pendingPush, maxPushesInFlight-1)
	group.Go(func() error { return s.startPushes(ctx, group, session, pushes) })
	group.Go(func() error { return s.confirmPushes(ctx, pushes) })
	if session.RunComparison != nil {
		group.Go(func() error {
			session.RunComparison(ctx)
			return nil
		})
	}
	return group.Wait()
}
