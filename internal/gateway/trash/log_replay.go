package trash

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	logReplayInterval = time.Second
	logReplayBackoff  = 10 * time.Second
	// logReplayClockSkew is how far the times in the log may be ahead of the restore's clock.
	logReplayClockSkew = time.Hour
	replayBatchSize    = 1000
	// replayedFileName has skippedRestore.replayedUnix.
	replayedFileName = "replayed"

	incompleteReplayWarning = "the replay of its logs after a restore skipped a corrupt line: repeat the deletes and takedowns since the backup, and then restart the node"
)

// skippedRestore describes the latest restore that did not read this gateway's logs.
type skippedRestore struct {
	interval atomic.Pointer[metadata.ReplayInterval]
	// replayedUnix is the end of the last interval that was replayed.
	replayedUnix atomic.Int64
	// isVersion3 is false while the restored directory still refuses links.
	isVersion3 atomic.Bool
	// isIncomplete is set if the replay has skipped a corrupt line.
	isIncomplete atomic.Bool
}

// FillHeartbeat reports the progress of the replay.
func (s *Service) FillHeartbeat(request *protocol.HeartbeatRequest) {
	r := &s.skippedRestore
	if request.ReplayedRestoreUnix = r.replayedUnix.Load(); r.isIncomplete.Load() {
		request.Warnings = append(request.Warnings, protocol.Warning{Text: incompleteReplayWarning})
	}
}

// HandleHeartbeat learns whether a new log has replaced another, and whether a restore has skipped the logs.
func (s *Service) HandleHeartbeat(_ protocol.HeartbeatRequest, response protocol.HeartbeatResponse) {
	// An unverified leader sends no Mark. A gap without one would refuse the next hour's backups, so the log stays pending.
	endUnix, mark := response.PredecessorUnix, cmp.Or(response.PredecessorMark, response.Mark)
	if endUnix != nil && (*endUnix == 0 || mark.Incarnation != 0 || response.ClusterVersion < cluster.Version5) {
		s.Log.RecordPredecessor(*endUnix, mark)
	}
	if response.ClusterVersion >= cluster.Version5 {
		s.Log.requiresEntry.Store(true)
	}
	s.skippedRestore.isVersion3.Store(response.ClusterVersion >= cluster.Version3)
	if response.SkippedRestoreUnix != 0 {
		s.skippedRestore.interval.Store(&metadata.ReplayInterval{StartUnix: response.ReplayStartUnix, EndUnix: response.SkippedRestoreUnix})
	}
}

// RunLogReplay calls replayLogs once for each skippedRestore, until ctx ends.
func (s *Service) RunLogReplay(ctx context.Context) {
	path := filepath.Join(filepath.Dir(s.Log.directory), replayedFileName)
	for backoff := logReplayInterval; ctx.Err() == nil; wakeup.Sleep(ctx, logReplayInterval) {
		interval := s.skippedRestore.interval.Load()
		if interval == nil || interval.EndUnix == s.skippedRestore.replayedUnix.Load() || !s.skippedRestore.isVersion3.Load() {
			continue
		}
		encoded := strconv.AppendInt(nil, interval.EndUnix, 10)
		if saved, _ := vfs.ReadFile(s.Log.fileSystem, path); !slices.Equal(saved, encoded) { // without the file, the replay is repeated
			if err := s.replayLogs(ctx, *interval); err != nil {
				s.Log.logger.Warn("cannot replay the logs that a restore skipped", "error", err)
				wakeup.Sleep(ctx, backoff)
				backoff = min(2*backoff, logReplayBackoff)
				continue
			}
			s.skippedRestore.isIncomplete.Store(s.Log.HasSkippedCorruptLine())
			s.Log.logger.Info("replayed copy links and tombstones that a restore skipped")
			if err := vfs.WriteFileAtomically(s.Log.fileSystem, path, encoded); err != nil {
				s.Log.logger.Warn("cannot record the replay", "path", path, "error", err)
			}
		}
		s.skippedRestore.replayedUnix.Store(interval.EndUnix)
	}
}

// replayLogs commits the tombstones and links that were logged within interval. A repeated commit changes nothing.
func (s *Service) replayLogs(ctx context.Context, interval metadata.ReplayInterval) error {
	var requests []protocol.ListGatewayRecordsRequest
	if interval.StartUnix != 0 { // otherwise every delete of the log would be repeated
		requests = []protocol.ListGatewayRecordsRequest{{IsTakedownLog: true}, {}}
	}
	for _, name := range protocol.CopyLinkLogNames {
		requests = append(requests, protocol.ListGatewayRecordsRequest{CopyLinkLogName: name})
	}
	for _, request := range requests {
		request.SinceUnixMilli, request.BeforeUnixMilli = interval.StartUnix*1000, time.Unix(interval.EndUnix, 0).Add(logReplayClockSkew).UnixMilli()
		for hasMore := true; hasMore; hasMore = request.Cursor != "" {
			page, err := s.Log.ReadRestorePage(request)
			if err != nil {
				return err
			}
			if err := s.commitLogPage(ctx, page); err != nil {
				return err
			}
			request.Cursor = page.Next
		}
	}
	return nil
}

// commitLogPage waits while deletes are throttled, because a long log might otherwise never be replayed in full.
func (s *Service) commitLogPage(ctx context.Context, page protocol.GatewayRecords) error {
	for needles := range slices.Chunk(page.Deleted, replayBatchSize) {
		err := s.Objects.Deletion.CommitLoggedTombstones(ctx, needles)
		for ; errcode.GetCode(err) == errcode.Overloaded && ctx.Err() == nil; err = s.Objects.Deletion.CommitLoggedTombstones(ctx, needles) {
			wakeup.Sleep(ctx, logReplayBackoff)
		}
		if err != nil {
			return err
		}
	}
	return s.Objects.Deletion.CommitLoggedLinks(ctx, page.CopyLinks)
}
