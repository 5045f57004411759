package restorelog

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
	// replayedFileName has Replayer.replayedUnix.
	replayedFileName = "replayed"

	incompleteReplayWarning = "the replay of its logs after a restore skipped a corrupt line: repeat the deletes and takedowns since the backup, and then restart the node"
)

// Committer commits logged tombstones and links in the directories.
type Committer interface {
	CommitLoggedTombstones(context.Context, []cluster.NeedleKey) error
	CommitLoggedLinks(context.Context, []metadata.CopyLink) error
}

// Replayer commits the entries of Log after a restore that did not read it.
type Replayer struct {
	Log       *Log
	Committer Committer

	// interval is that of the latest such restore.
	interval atomic.Pointer[metadata.ReplayInterval]
	// replayedUnix is the end of the last interval that was replayed.
	replayedUnix atomic.Int64
	// isIncomplete is set if the replay has skipped a corrupt line.
	isIncomplete atomic.Bool
}

// FillHeartbeat reports the progress of the replay.
func (r *Replayer) FillHeartbeat(request *protocol.HeartbeatRequest) {
	if request.ReplayedRestoreUnix = r.replayedUnix.Load(); r.isIncomplete.Load() {
		request.Warnings = append(request.Warnings, protocol.Warning{Text: incompleteReplayWarning})
	}
}

// HandleHeartbeat learns whether a new log has replaced another, and whether a restore has skipped the logs.
func (r *Replayer) HandleHeartbeat(_ protocol.HeartbeatRequest, response protocol.HeartbeatResponse) {
	// An unverified leader sends no Mark. A gap without one would refuse the next hour's backups, so the log stays pending.
	endUnix, mark := response.PredecessorUnix, cmp.Or(response.PredecessorMark, response.Mark)
	if endUnix != nil && (*endUnix == 0 || mark.Incarnation != 0 || response.ClusterVersion < cluster.Version5) {
		r.Log.RecordPredecessor(*endUnix, mark)
	}
	if response.ClusterVersion >= cluster.Version5 {
		r.Log.requiresEntry.Store(true)
	}
	if response.IsRegistrationLogged || response.ClusterVersion < cluster.Version6 { // an earlier leader does not report it
		r.Log.registrationOnce.Do(func() { close(r.Log.registrationLogged) })
	}
	if response.SkippedRestoreUnix != 0 {
		r.interval.Store(&metadata.ReplayInterval{StartUnix: response.ReplayStartUnix, EndUnix: response.SkippedRestoreUnix})
	}
}

// Run calls replayLogs once for each restore that has skipped the logs, until ctx ends.
func (r *Replayer) Run(ctx context.Context) {
	path := filepath.Join(filepath.Dir(r.Log.directory), replayedFileName)
	for backoff := logReplayInterval; ctx.Err() == nil; wakeup.Sleep(ctx, logReplayInterval) {
		interval := r.interval.Load()
		if interval == nil || interval.EndUnix == r.replayedUnix.Load() {
			continue
		}
		encoded := strconv.AppendInt(nil, interval.EndUnix, 10)
		if saved, _ := vfs.ReadFile(r.Log.fileSystem, path); !slices.Equal(saved, encoded) { // without the file, the replay is repeated
			if err := r.replayLogs(ctx, *interval); err != nil {
				r.Log.logger.Warn("cannot replay the logs that a restore skipped", "error", err)
				wakeup.Sleep(ctx, backoff)
				backoff = min(2*backoff, logReplayBackoff)
				continue
			}
			r.isIncomplete.Store(r.Log.HasSkippedCorruptLine())
			r.Log.logger.Info("replayed copy links and tombstones that a restore skipped")
			if err := vfs.WriteFileAtomically(r.Log.fileSystem, path, encoded); err != nil {
				r.Log.logger.Warn("cannot record the replay", "path", path, "error", err)
			}
		}
		r.replayedUnix.Store(interval.EndUnix)
	}
}

// replayLogs commits the tombstones and links that were logged within interval. A repeated commit changes nothing.
func (r *Replayer) replayLogs(ctx context.Context, interval metadata.ReplayInterval) error {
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
			page, err := r.Log.ReadRestorePage(request)
			if err != nil {
				return err
			}
			if err := r.commitLogPage(ctx, page); err != nil {
				return err
			}
			request.Cursor = page.Next
		}
	}
	return nil
}

// commitLogPage waits while deletes are throttled, because a long log might otherwise never be replayed in full.
func (r *Replayer) commitLogPage(ctx context.Context, page protocol.GatewayRecords) error {
	for needles := range slices.Chunk(page.Deleted, replayBatchSize) {
		err := r.Committer.CommitLoggedTombstones(ctx, needles)
		for ; errcode.GetCode(err) == errcode.Overloaded && ctx.Err() == nil; err = r.Committer.CommitLoggedTombstones(ctx, needles) {
			wakeup.Sleep(ctx, logReplayBackoff)
		}
		if err != nil {
			return err
		}
	}
	return r.Committer.CommitLoggedLinks(ctx, page.CopyLinks)
}
