package trash

import (
	"bytes"
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// recordTimeout bounds the forwarding of entries, together with the further wait for a slow disk.
const recordTimeout = 5 * time.Second

// ForwardFunc calls protocol.AppendLogLines on another gateway.
type ForwardFunc func(context.Context, protocol.LogLines) error

// SetForwarding makes l and its other logs pass to forward the entries that they cannot write. It precedes their use.
func (l *Log) SetForwarding(forward ForwardFunc) {
	for _, log := range l.listLogs() {
		log.forward = forward
	}
}

// recordLines returns nil once lines, whose entries have entryTime, are durable here or at another gateway.
func (l *Log) recordLines(entryTime time.Time, lines []byte) error {
	isQueued, err := l.writeLines(entryTime, lines)
	if err == nil {
		return nil
	}
	deadline := time.Now().Add(recordTimeout)
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	if l.forward != nil && l.forward(ctx, protocol.LogLines{LogName: l.name, Lines: lines}) == nil {
		return nil
	}
	if isQueued && l.flushWithin(time.Until(deadline)) == nil {
		return nil
	}
	return errcode.Errorf(errcode.Unavailable, "neither this gateway nor another can write the log %q: %v", l.name, err)
}

// AppendForwardedLines serves protocol.AppendLogLines.
func (l *Log) AppendForwardedLines(_ context.Context, request protocol.LogLines) (protocol.Empty, error) {
	log := l.FindLog(request.LogName)
	if log == nil || len(request.Lines) > maxQueuedBytes || !bytes.HasSuffix(request.Lines, []byte("\n")) {
		return protocol.Empty{}, errcode.Errorf(errcode.Invalid, "LogName %q is unknown, or Lines exceeds %d bytes or lacks its final newline", request.LogName, maxQueuedBytes)
	}
	err := log.queue.getFailure()
	if err == nil {
		_, err = log.writeLines(time.Now().UTC(), request.Lines)
	} else {
		log.requestWrite() // only a write ends the failure
	}
	return protocol.Empty{}, err
}
