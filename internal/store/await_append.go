package store

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// recentRecordCount is the number of records whose header checksums an appender keeps.
const recentRecordCount = 1024

// awaitAppend serves protocol.AwaitAppend, for a write replica that is open.
func (s *Store) awaitAppend(ctx context.Context, request protocol.AwaitedAppend) (none protocol.Empty, _ error) {
	a, disk := s.claims.findAppender(request.WriteReplica.Shard), s.FindDisk(request.WriteReplica.Disk)
	if a == nil || a.info.Volume != request.Needle.Volume || request.WriteReplica.Process != s.node.Process || disk == nil || disk.isClone.Load() {
		return none, errcode.Errorf(errcode.NotHeld, "copy %s of volume %s is not open in this process", request.WriteReplica.Shard, request.Needle.Volume)
	}
	for {
		progress, err := a.checkAppend(request.Needle.Sequence, request.HeaderChecksum)
		if progress == nil {
			return none, err
		}
		select {
		case <-progress:
		case <-ctx.Done():
			return none, context.Cause(ctx)
		}
	}
}

// checkAppend returns a channel that is closed when the result may have changed, or nil and the final result.
func (a *appender) checkAppend(sequence cluster.Sequence, headerChecksum uint32) (progress <-chan struct{}, _ error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case sequence >= a.acknowledgedCount && a.cause != nil:
		return nil, errcode.Errorf(errcode.Conflict, "the copy has ended at %d needles: %v", a.acknowledgedCount, a.cause)
	case sequence >= a.acknowledgedCount:
		if a.progress == nil {
			a.progress = make(chan struct{})
		}
		return a.progress, nil
	case a.receivedCount-sequence > recentRecordCount || a.headerChecksums[sequence%recentRecordCount] != headerChecksum:
		return nil, errcode.Errorf(errcode.Conflict, "needle %d is not among the last %d, or has another header", sequence, recentRecordCount)
	}
	return nil, nil
}

func (a *appender) notifyProgressLocked() {
	if a.progress != nil {
		close(a.progress)
		a.progress = nil
	}
}
