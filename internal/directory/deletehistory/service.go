package deletehistory

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"time"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	trimInterval      = 5 * time.Second
	smallArchivePause = time.Second
	// maxDroppedBytes bounds how long one command occupies the Raft goroutine.
	maxDroppedBytes = 2 << 20
)

// Service serves the delete history at a directory's leader.
type Service struct {
	State    *replicated.State
	Archives *Archives
	Index    *FeedIndex
	// MaxBytes is the size beyond which records leave the state.
	MaxBytes int64
	Logger   *slog.Logger
}

// SearchHistory serves protocol.SearchDeleteHistory.
func (s Service) SearchHistory(ctx context.Context, request protocol.HistorySearch) (page protocol.HistoryPage, err error) {
	if _, err := s.State.AwaitImportedBarrier(ctx); err != nil {
		return page, err
	}
	err = s.State.View(func(view state.View) (err error) {
		page, err = SearchPage(ctx, view, s.Archives, request, s.State.GetLatestTime())
		return err
	})
	return page, err
}

// RunTrimming keeps the history within state.MaxTrashRetention, and the part in the state within MaxBytes, until term ends.
func (s Service) RunTrimming(term context.Context) {
	warnings := rate.Sometimes{Interval: 10 * time.Minute}
	for term.Err() == nil {
		now := s.State.Clock.GetWallTime()
		earlier, _ := s.State.GetClockCorrection(now)
		trim := state.TrimHistory{BeforeUnixMilli: now.Add(earlier - state.MaxTrashRetention).UnixMilli(), MaxBytes: s.MaxBytes, MaxDroppedBytes: maxDroppedBytes}
		var hasArchived bool
		var err error
		if s.State.GetMeta().ClusterVersion >= cluster.Version6 {
			trim.MaxBytes = math.MaxInt64
			if hasArchived, err = s.archiveRecords(term); err != nil && term.Err() == nil {
				warnings.Do(func() {
					s.Logger.Warn("cannot archive the delete history, so it grows beyond delete_history_size", "error", err)
				})
			}
		}
		hasMore, err := s.dropExpired(term, trim)
		if err != nil {
			s.Logger.Debug("cannot trim the delete history", "error", err)
		}
		if !hasArchived && !hasMore {
			wakeup.Sleep(term, trimInterval)
		}
	}
}

// archiveRecords writes one archive if the records in the state exceed MaxBytes.
func (s Service) archiveRecords(ctx context.Context) (hasArchived bool, _ error) {
	var records []metadata.DeleteRecord
	err := s.State.View(func(view state.View) error {
		meta, metaErr := view.GetMeta()
		summary, err := view.GetHistorySummary()
		// A scan brings records in the order of their times, so their positions may have holes until its end.
		if err = errors.Join(metaErr, err); err == nil && meta.IsImported() && summary.ByteCount > s.MaxBytes {
			records, err = readOldestRecords(view)
		}
		return err
	})
	if err != nil || len(records) == 0 {
		return false, err
	}
	command, err := s.Archives.storeRecords(ctx, records)
	if err == nil {
		_, err = s.State.Propose(ctx, command)
	}
	if !isArchiveFull(records) { // a small MaxBytes would otherwise make an archive of every few deletes
		wakeup.Sleep(ctx, smallArchivePause)
	}
	return err == nil, err
}

// dropExpired commits trim, and the end of the archives that precede it, if they have an effect.
func (s Service) dropExpired(ctx context.Context, trim state.TrimHistory) (hasMore bool, _ error) {
	drop := state.DropHistoryArchives{BeforeUnixMilli: trim.BeforeUnixMilli}
	var byteCount int64
	var dropped []metadata.HistoryArchive
	err := s.State.View(func(view state.View) (err error) {
		if dropped, err = drop.ListDropped(view); err == nil {
			_, byteCount, err = trim.FindTrimmedRange(view)
		}
		return err
	})
	if err == nil && len(dropped) > 0 {
		_, err = s.State.Propose(ctx, drop)
	}
	if err == nil && byteCount > 0 {
		_, err = s.State.Propose(ctx, trim)
	}
	return err == nil && (len(dropped) > 0 || byteCount >= maxDroppedBytes), err
}
