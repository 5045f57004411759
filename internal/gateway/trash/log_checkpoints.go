package trash

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	checkpointInterval = time.Second
	// checkpointFlushTimeout bounds the delay of a shutdown.
	checkpointFlushTimeout = time.Second
	// checkpointRetention is less than logRetention, so that an entry outlasts its checkpoint.
	checkpointRetention = logRetention - 2*24*time.Hour
)

// logTail has the last entry that this process has made durable.
type logTail struct {
	entry   atomic.Pointer[LogEntry]
	changed wakeup.Signal
}

func (t *logTail) recordWrite(lines []byte) {
	lines = bytes.TrimSuffix(lines, []byte("\n"))
	var entry LogEntry
	if json.Unmarshal(lines[bytes.LastIndexByte(lines, '\n')+1:], &entry) == nil && entry.Object != "" {
		t.entry.Store(&entry)
		t.changed.Notify()
	}
}

// SendCheckpoints passes a checkpoint of the last entry to send after each write, at most one per checkpointInterval,
// until ctx ends. node is the log's own.
func (l *Log) SendCheckpoints(ctx context.Context, node cluster.Node, send ForwardFunc) {
	sent := protocol.LogPosition{Site: node.Endpoint.Site, Node: node.Name}
	sendTail := func(ctx context.Context) {
		entry := l.tail.entry.Load()
		if entry == nil || entry.Time.UnixMilli() == sent.UnixMilli {
			return
		}
		checkpoint := protocol.LogCheckpoint{Position: sent, PreviousUnixMilli: sent.UnixMilli}
		checkpoint.Position.UnixMilli = entry.Time.UnixMilli()
		line := appendEntry(nil, LogEntry{Time: entry.Time, Object: entry.Object, Checkpoint: checkpoint})
		if err := send(ctx, protocol.LogLines{LogName: l.checkpoints.name, Lines: line}); err != nil {
			l.logger.Debug("no gateway has taken a checkpoint of the delete log", "error", err)
			l.tail.changed.Notify()
			return
		}
		sent = checkpoint.Position
	}
	for l.tail.changed.WaitIndefinitely(ctx); ctx.Err() == nil; l.tail.changed.WaitIndefinitely(ctx) {
		sendTail(ctx)
		wakeup.Sleep(ctx, checkpointInterval)
	}
	flushCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), checkpointFlushTimeout)
	defer cancel()
	sendTail(flushCtx)
}

// ListCheckpoints returns a page of the checkpoints of other gateways' logs. It merges each run of successive ones.
func (l *Log) ListCheckpoints(request protocol.ListDeletesRequest) (response protocol.ListDeletesResponse, err error) {
	request.SinceUnixMilli = max(request.SinceUnixMilli, l.GetTime().Add(-checkpointRetention).UnixMilli())
	runs := map[protocol.LogPosition]protocol.LogCheckpoint{}
	response.Next, err = l.checkpoints.visitEntries(request, func(entry LogEntry, _ objectid.ID) {
		checkpoint := entry.Checkpoint
		if _, isRepeat := runs[checkpoint.Position]; isRepeat {
			return
		}
		if run, exists := runs[checkpoint.GetPrevious()]; exists {
			delete(runs, run.Position)
			checkpoint.PreviousUnixMilli = run.PreviousUnixMilli
		}
		runs[checkpoint.Position] = checkpoint
	})
	for _, run := range runs {
		response.Checkpoints = append(response.Checkpoints, run)
	}
	if errors.Is(err, ErrLogIncomplete) { // the sender repeats a checkpoint that was not written
		err = nil
	}
	return response, err
}

// FindMissingEntries returns those of expectedUnixMillis for which a page has no entry, and the cursor of the next page.
// It omits the times of a removed node of the same name.
func (l *Log) FindMissingEntries(request protocol.ListDeletesRequest, expectedUnixMillis []int64) (missingUnixMillis []int64, next string, err error) {
	isMissing, rejoinedUnixMilli := map[int64]bool{}, l.GetRejoinedUnixMilli()
	for _, unixMilli := range expectedUnixMillis {
		if unixMilli >= rejoinedUnixMilli {
			isMissing[unixMilli] = true
		}
	}
	next, err = l.visitEntries(request, func(entry LogEntry, _ objectid.ID) { delete(isMissing, entry.Time.UnixMilli()) })
	if errors.Is(err, ErrLogIncomplete) { // ListDeletes reports that
		err = nil
	}
	return slices.Sorted(maps.Keys(isMissing)), next, err
}
