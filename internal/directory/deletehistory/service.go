package deletehistory

import (
	"context"
	"log/slog"
	"time"

	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	trimInterval = 5 * time.Second
	// maxDroppedBytes bounds how long one command occupies the Raft goroutine.
	maxDroppedBytes = 2 << 20
)

// Service serves the delete history at a directory's leader.
type Service struct {
	State    *replicated.State
	MaxBytes int64
	Logger   *slog.Logger
}

// SearchHistory serves protocol.SearchDeleteHistory.
func (s Service) SearchHistory(ctx context.Context, request protocol.HistorySearch) (page protocol.HistoryPage, err error) {
	if _, err := s.State.AwaitImportedBarrier(ctx); err != nil {
		return page, err
	}
	err = s.State.View(func(view state.View) (err error) {
		page, err = SearchPage(view, request, s.State.GetLatestTime())
		return err
	})
	return page, err
}

// RunTrimming keeps the history within MaxBytes and state.MaxTrashRetention, until term ends.
func (s Service) RunTrimming(term context.Context) {
	for term.Err() == nil {
		now := s.State.Clock.GetWallTime()
		earlier, _ := s.State.GetClockCorrection(now)
		command := state.TrimHistory{BeforeUnixMilli: now.Add(earlier - state.MaxTrashRetention).UnixMilli(), MaxBytes: s.MaxBytes, MaxDroppedBytes: maxDroppedBytes}
		var byteCount int64
		err := s.State.View(func(view state.View) (err error) {
			_, byteCount, err = command.FindTrimmedRange(view)
			return err
		})
		if err == nil && byteCount > 0 {
			if _, err = s.State.Propose(term, command); err == nil && byteCount >= maxDroppedBytes {
				continue
			}
		}
		if err != nil {
			s.Logger.Debug("cannot trim the delete history", "error", err)
		}
		wakeup.Sleep(term, trimInterval)
	}
}
