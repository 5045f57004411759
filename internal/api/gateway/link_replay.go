package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	linkReplayInterval = time.Second
	linkReplayBackoff  = 10 * time.Second
	// linkReplayClockSkew is how far the times in the log may be ahead of the directory's clock.
	linkReplayClockSkew = time.Hour
)

// skippedRestore describes the latest restore that did not read this gateway's logs.
type skippedRestore struct {
	endUnix atomic.Int64
	// isVersion3 is false while the restored directory still refuses links.
	isVersion3 atomic.Bool
}

// RecordSkippedRestore takes each heartbeat's response.
func (g *Gateway) RecordSkippedRestore(_ protocol.HeartbeatRequest, response protocol.HeartbeatResponse) {
	g.skippedRestore.isVersion3.Store(response.ClusterVersion >= cluster.Version3)
	if response.SkippedRestoreUnix != 0 {
		g.skippedRestore.endUnix.Store(response.SkippedRestoreUnix)
	}
}

// runLinkReplay calls replayCopyLinks once for each skippedRestore, until ctx ends.
func (g *Gateway) runLinkReplay(ctx context.Context) {
	for replayedUnix := int64(0); ctx.Err() == nil; wakeup.Sleep(ctx, linkReplayInterval) {
		endUnix := g.skippedRestore.endUnix.Load()
		if endUnix == replayedUnix || !g.skippedRestore.isVersion3.Load() {
			continue
		}
		if err := g.replayCopyLinks(ctx, time.Unix(endUnix, 0).Add(linkReplayClockSkew)); err != nil {
			g.options.Logger.Warn("cannot replay the copy links that a restore skipped", "error", err)
			wakeup.Sleep(ctx, linkReplayBackoff)
			continue
		}
		replayedUnix = endUnix
		g.options.Logger.Info("replayed copy links that a restore skipped")
	}
}

// replayCopyLinks commits the links that were logged before end. A repeated commit changes nothing.
func (g *Gateway) replayCopyLinks(ctx context.Context, end time.Time) error {
	var request protocol.ListGatewayRecordsRequest
	request.BeforeUnixMilli = end.UnixMilli()
	for _, request.CopyLinkLogName = range protocol.CopyLinkLogNames {
		for {
			page, err := g.listLoggedCopyLinks(request)
			if err != nil {
				return err
			}
			if err := g.deletion.CommitLoggedLinks(ctx, page.CopyLinks); err != nil {
				return err
			}
			if request.Cursor = page.Next; page.Next == "" {
				break
			}
		}
	}
	return nil
}
