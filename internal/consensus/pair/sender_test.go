package pair_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// scriptedSource has three pages and three outbox entries. The second of each fails once, and the outbox waits for one session.
type scriptedSource struct {
	mutex                 sync.Mutex
	events                []string
	nextPage, outboxStart uint64
	hasWaited             bool
	hasFailedByName       map[string]bool
	sender                *pair.Sender
}

const scriptedCount = 3

func (s *scriptedSource) recordRequest(kind string, index uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	name := fmt.Sprint(kind, index)
	s.events = append(s.events, name)
	if index != 1 || s.hasFailedByName[name] {
		return nil
	}
	s.hasFailedByName[name] = true
	return errors.New("injected failure")
}

func (s *scriptedSource) OpenSession(context.Context) (session pair.Session, _ error) {
	switch {
	case s.nextPage < scriptedCount:
		session.SendPage = func(context.Context) (bool, error) {
			err := s.recordRequest("page", s.nextPage)
			if err == nil {
				s.nextPage++
			}
			return s.nextPage == scriptedCount, err
		}
	case !s.hasWaited:
		s.hasWaited = true
	default:
		session.FirstSequence, session.PreparePush = s.sender.GetStatus().ConfirmedEnd, s.preparePush
	}
	return session, nil
}

// preparePush lets the last entry commit first.
func (s *scriptedSource) preparePush(start uint64) (pair.Push, error) {
	return pair.Push{End: min(start+1, scriptedCount), Send: func(context.Context) (_ pair.Position, err error) {
		if start < scriptedCount {
			time.Sleep([]time.Duration{2, 3, 1}[start] * time.Millisecond)
			err = s.recordRequest("entry", start)
		}
		return pair.Position{History: 1}, err
	}}, nil
}

func (s *scriptedSource) GetOutboxBounds() (start, end uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.outboxStart, scriptedCount
}

func (s *scriptedSource) TrimOutbox(_ context.Context, end uint64, _ pair.Position) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outboxStart, s.events = end, append(s.events, fmt.Sprint("trim", end))
	return nil
}

func TestSenderScansThenConfirmsTheOutboxInOrder(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		source := &scriptedSource{hasFailedByName: map[string]bool{}}
		source.sender = pair.NewSender(source, slog.New(slog.DiscardHandler))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		source.sender.Run(ctx)
		require.Equal(t, []string{"page0", "page1", "page1", "page2", "entry2", "entry0", "entry1", "entry2", "entry1", "trim3"}, source.events)
		require.NoError(t, source.sender.CheckLink(), "probes keep an idle link up")
	})
}
