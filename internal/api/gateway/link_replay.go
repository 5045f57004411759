package gateway

import (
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
	linkReplayInterval = time.Second
	linkReplayBackoff  = 10 * time.Second
	// linkReplayClockSkew is how far the times in the log may be ahead of the restore's clock.
	linkReplayClockSkew = time.Hour
	replayBatchSize     = 1000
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

func (r *skippedRestore) fillHeartbeat(request *protocol.HeartbeatRequest) {
	if request.ReplayedRestoreUnix = r.replayedUnix.Load(); r.isIncomplete.Load() {
		request.Warnings = append(request.Warnings, protocol.Warning{Text: incompleteReplayWarning})
	}
}

// RecordSkippedRestore takes each heartbeat's response.
func (g *Gateway) RecordSkippedRestore(_ protocol.HeartbeatRequest, response protocol.HeartbeatResponse) {
	g.skippedRestore.isVersion3.Store(response.ClusterVersion >= cluster.Version3)
	if response.SkippedRestoreUnix != 0 {
		g.skippedRestore.interval.Store(&metadata.ReplayInterval{StartUnix: response.ReplayStartUnix, EndUnix: response.SkippedRestoreUnix})
	}
}

// runLinkReplay calls replayLogs once for each skippedRestore, until ctx ends.
func (g *Gateway) runLinkReplay(ctx context.Context) {
	path := filepath.Join(g.options.DataDirectory, replayedFileName)
	for backoff := linkReplayInterval; ctx.Err() == nil; wakeup.Sleep(ctx, linkReplayInterval) {
		interval := g.skippedRestore.interval.Load()
		if interval == nil || interval.EndUnix == g.skippedRestore.replayedUnix.Load() || !g.skippedRestore.isVersion3.Load() {
			continue
		}
		encoded := strconv.AppendInt(nil, interval.EndUnix, 10)
		if saved, _ := vfs.ReadFile(g.options.FS, path); !slices.Equal(saved, encoded) { // without the file, the replay is repeated
			if err := g.replayLogs(ctx, *interval); err != nil {
				g.options.Logger.Warn("cannot replay the logs that a restore skipped", "error", err)
				wakeup.Sleep(ctx, backoff)
				backoff = min(2*backoff, linkReplayBackoff)
				continue
			}
			g.skippedRestore.isIncomplete.Store(g.deleteLog.HasSkippedCorruptLine())
			g.options.Logger.Info("replayed copy links and tombstones that a restore skipped")
			if err := vfs.WriteFileAtomically(g.options.FS, path, encoded); err != nil {
				g.options.Logger.Warn("cannot record the replay", "path", path, "error", err)
			}
		}
		g.skippedRestore.replayedUnix.Store(interval.EndUnix)
	}
}

// replayLogs commits the tombstones and links that were logged within interval. A repeated commit changes nothing.
func (g *Gateway) replayLogs(ctx context.Context, interval metadata.ReplayInterval) error {
	var requests []protocol.ListGatewayRecordsRequest
	if interval.StartUnix != 0 { // otherwise every delete of the log would be repeated
		requests = []protocol.ListGatewayRecordsRequest{{IsTakedownLog: true}, {}}
	}
	for _, name := range protocol.CopyLinkLogNames {
		requests = append(requests, protocol.ListGatewayRecordsRequest{CopyLinkLogName: name})
	}
	for _, request := range requests {
		request.SinceUnixMilli, request.BeforeUnixMilli = interval.StartUnix*1000, time.Unix(interval.EndUnix, 0).Add(linkReplayClockSkew).UnixMilli()
		for hasMore := true; hasMore; hasMore = request.Cursor != "" {
			page, err := g.listGatewayRecords(ctx, request)
			if err != nil {
				return err
			}
			if err := g.commitLogPage(ctx, page); err != nil {
				return err
			}
			request.Cursor = page.Next
		}
	}
	return nil
}

// commitLogPage waits while deletes are throttled, because a long log might otherwise never be replayed in full.
func (g *Gateway) commitLogPage(ctx context.Context, page protocol.GatewayRecords) error {
	for needles := range slices.Chunk(page.Deleted, replayBatchSize) {
		err := g.deletion.DeleteRequestedNeedles(ctx, needles...)
		for ; errcode.GetCode(err) == errcode.Overloaded && ctx.Err() == nil; err = g.deletion.DeleteRequestedNeedles(ctx, needles...) {
			wakeup.Sleep(ctx, linkReplayBackoff)
		}
		if err != nil {
			return err
		}
	}
	return g.deletion.CommitLoggedLinks(ctx, page.CopyLinks)
}
