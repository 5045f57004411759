package restorelog

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// soleReplicaTimeout bounds the replication of entries that this gateway has failed to write.
const soleReplicaTimeout = 5 * time.Second

// ReplicateFunc calls protocol.ReplicateLogLines on another gateway.
type ReplicateFunc func(context.Context, protocol.LogLines) error

// SetReplication gives each delete and takedown a second entry, so that a restore finds it although one data_dir is
// lost or old. It precedes the log's use.
func (l *Log) SetReplication(replicate ReplicateFunc) {
	l.replicate, l.Takedowns.replicate = replicate, replicate
}

// writeReplicatedLines waits for both copies. After logSyncTimeout one suffices, but the own one only if a restore
// would look for it.
func (l *Log) writeReplicatedLines(entryTime time.Time, lines []byte) error {
	if l.replicate == nil {
		return l.writeLines(entryTime, lines)
	}
	ctx, cancel := context.WithTimeout(context.Background(), soleReplicaTimeout)
	defer cancel()
	var replicaErr error
	replicaDone, replicaDeadline := make(chan struct{}), time.After(logSyncTimeout)
	go func(done chan struct{}) {
		defer close(done)
		replicaErr = l.replicate(ctx, protocol.LogLines{LogName: l.name, Lines: lines})
	}(replicaDone)
	localErr := l.writeLines(entryTime, lines)
	if localErr != nil && l.requiresEntry.Load() {
		if <-replicaDone; replicaErr != nil {
			deadline, _ := ctx.Deadline()
			if l.flushWithin(time.Until(deadline)) != nil { // the disk may only be slow
				return errcode.Errorf(errcode.Unavailable, "no gateway can write the delete log: %v", errors.Join(localErr, replicaErr))
			}
		}
		return nil
	}
	select {
	case <-replicaDone:
	case <-replicaDeadline:
	}
	for {
		select {
		case <-l.registrationLogged:
			return nil
		case <-replicaDone:
			if replicaErr == nil {
				return nil
			}
			replicaDone = nil
		case <-ctx.Done():
			return errcode.Errorf(errcode.Unavailable, "no other gateway has logged this delete, or the registration of this gateway, within %v", soleReplicaTimeout)
		}
	}
}

// AppendReplicatedLines serves protocol.ReplicateLogLines.
func (l *Log) AppendReplicatedLines(_ context.Context, request protocol.LogLines) (protocol.Empty, error) {
	log := l.FindLog(request.LogName)
	if log == nil || len(request.Lines) > maxQueuedBytes || !bytes.HasSuffix(request.Lines, []byte("\n")) {
		return protocol.Empty{}, errcode.Errorf(errcode.Invalid, "LogName %q is unknown, or Lines exceeds %d bytes or lacks its final newline", request.LogName, maxQueuedBytes)
	}
	return protocol.Empty{}, log.writeUnlessFailing(request.Lines)
}

// writeUnlessFailing is writeLines for a caller that turns to another gateway after an error.
func (l *Log) writeUnlessFailing(lines []byte) error {
	if err := l.queue.getFailure(); err != nil {
		l.requestWrite() // only a write ends the failure
		return err
	}
	return l.writeLines(l.GetTime(), lines)
}
