package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// maxBatchBytes ends a group commit, so that the first record of a backlog does not wait for all the others.
const maxBatchBytes = 8 << 20

// errSinkClosed is the only cause that is not passed to the observer, whose owner has closed the sink.
var errSinkClosed = errors.New("append sink is closed")

// appender is the protocol.AppendSink of one write replica. Its goroutine creates the shard, and then writes and syncs
// whatever has been queued during the previous sync.
type appender struct {
	disk    *Disk
	info    cluster.ShardInfo
	observe protocol.AppendObserver
	wakeup  wakeup.Signal
	// dataPath is set once the shard exists.
	dataPath string
	seal     sealRequest

	// mutex is never held during I/O or a call of observe.
	mutex sync.Mutex
	queue []buffer.Ref
	// backlogBytes covers queue and the batch being written.
	backlogBytes int
	// acknowledgedCount bounds every count passed to observe. It does not change once cause is set.
	acknowledgedCount cluster.Sequence
	// receivedCount is the number of records that have entered queue.
	receivedCount cluster.Sequence
	cause         error
	// headerChecksums is a ring, indexed by sequence number. progress, unless nil, is closed by the next batch or the end.
	headerChecksums [recentRecordCount]uint32
	progress        chan struct{}
}

// OpenAppend implements protocol.LocalStore. It returns when ctx ends even if the disk is hung.
func (s *Store) OpenAppend(ctx context.Context, request protocol.OpenAppendRequest, observe protocol.AppendObserver) (protocol.AppendSink, error) {
	writeReplica := request.WriteReplica
	if writeReplica.Process != s.node.Process {
		return nil, errcode.Errorf(errcode.Conflict, "copy %s belongs to process %s, this is process %s", writeReplica.Shard, writeReplica.Process, s.node.Process)
	}
	info := cluster.ShardInfo{Volume: request.Volume, Shard: writeReplica.Shard, Salt: request.Salt, Form: cluster.Replica, WriteReplica: true, ExpiresUnix: request.ExpiresUnix}
	info.StoredWriter = request.StoredWriter
	disk, err := s.findWritableDisk(ctx, writeReplica.Disk, info)
	if err != nil {
		return nil, err
	}
	if !disk.openVolumes.TryAcquire(1) {
		return nil, errcode.Errorf(errcode.Overloaded, "disk %s has reached max_open_volumes (%d)", disk.Path, disk.openVolumes.Limit)
	}
	a := &appender{disk: disk, info: info, observe: observe, wakeup: wakeup.NewSignal()}
	a.initializeSealRequest(request.NewVolumeBytes)
	if err := s.claims.beginClaim(info, a); err != nil {
		disk.openVolumes.Release(1)
		return nil, err
	}
	created := make(chan error, 1)
	go func() {
		a.serveShard(created)
		disk.openVolumes.Release(1)
		s.claims.endClaim(volume.Name{Volume: info.Volume, Shard: info.Shard}, a.stopWrites(errSinkClosed))
	}()
	select {
	case err = <-created:
	case <-ctx.Done():
		a.Close()
		err = context.Cause(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("create copy %s of volume %s: %w", writeReplica.Shard, request.Volume, err)
	}
	return a, nil
}

// Append implements protocol.AppendSink.
func (a *appender) Append(records ...buffer.Ref) (isQueued bool) {
	defer a.wakeup.Notify()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, record := range records {
		a.queueLocked(record)
	}
	return a.cause == nil
}

func (a *appender) queueLocked(record buffer.Ref) {
	length := len(record.Bytes)
	if a.cause == nil && (a.backlogBytes+length > protocol.MaxAppendBacklog || !a.disk.pendingAppendBytes.TryAcquire(length)) {
		a.stopLocked(errcode.Errorf(errcode.Overloaded, "copy has %d unsynced bytes and disk %s has %d", a.backlogBytes, a.disk.Path, a.disk.pendingAppendBytes.GetUsed()))
	}
	if a.cause != nil {
		record.Release()
		return
	}
	a.backlogBytes += length
	a.headerChecksums[a.receivedCount%recentRecordCount] = needle.GetHeaderChecksum(record.Bytes)
	a.queue, a.receivedCount = append(a.queue, record), a.receivedCount+1
}

// Close implements protocol.AppendSink. Records that have not been acknowledged may be discarded.
func (a *appender) Close() { a.stopWrites(errSinkClosed) }

func (a *appender) stopWrites(cause error) cluster.Sequence {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.stopLocked(cause)
	return a.acknowledgedCount
}

func (a *appender) getAcknowledgedCount() cluster.Sequence {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.acknowledgedCount
}

// stopLocked frees the queue at once, because the goroutine may be waiting for a hung disk.
func (a *appender) stopLocked(cause error) {
	if a.cause == nil {
		a.cause = cause
		a.releaseLocked(a.queue)
		a.queue = nil
		a.notifyProgressLocked()
		a.wakeup.Notify()
	}
}

func (a *appender) releaseLocked(records []buffer.Ref) {
	for _, record := range records {
		a.backlogBytes -= len(record.Bytes)
		a.disk.pendingAppendBytes.Release(len(record.Bytes))
		record.Release()
	}
	clear(records)
}

// serveShard creates the shard, appends until the first failure, and closes the shard permanently.
func (a *appender) serveShard(created chan<- error) {
	shard, err := a.createShard()
	if err != nil {
		created <- addErrorCode(err)
		return
	}
	a.dataPath = shard.getDataPath()
	a.mutex.Lock()
	cause := a.cause
	a.mutex.Unlock()
	created <- cause
	if cause == nil {
		defer a.disk.watchAppender(a, shard)()
		if cause = a.commitBatches(shard); !errors.Is(cause, errSinkClosed) {
			a.disk.logger.Info("copy takes no more appends", "volume", a.info.Volume, "error", cause)
			a.observe(a.stopWrites(cause), cause)
		}
	}
	if err := shard.EndAppendsPaced(a.disk.paceFinalIndex); err != nil {
		a.disk.recordWriteError(err)
		a.disk.logger.Warn("cannot write the final index; the next start scans the tail", "volume", a.info.Volume, "error", err)
	}
	a.disk.reporter.queueChange(shard)
}

// paceFinalIndex has the priority of a repair, because the report of a closed write replica waits for it.
func (d *Disk) paceFinalIndex(ctx context.Context, access iosched.Access, length int, transfer func(start, end int) error) error {
	return d.Scheduler.Transfer(ctx, metadata.PriorityRepair, access, length, func(start, end int) error {
		return d.trackPending(func() error { return transfer(start, end) })
	})
}

func (a *appender) createShard() (*Shard, error) {
	var created *volume.Shard
	err := a.disk.runWithSpace(needle.Alignment, false, func() error {
		return a.disk.trackWrite(func() (err error) {
			created, err = a.disk.files.CreateWriteReplica(a.info)
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	return a.disk.mountShard(created), nil
}

// commitBatches returns the reason for which the appends ended.
func (a *appender) commitBatches(shard *Shard) error {
	var batch []buffer.Ref
	for durableCount := cluster.Sequence(0); ; {
		var err error
		if batch, err = a.awaitBatch(batch[:0]); err != nil {
			return err
		}
		if len(batch) > 0 {
			if durableCount, err = a.finishBatch(batch, a.writeBatch(shard, durableCount, batch)); err != nil {
				return err
			}
		}
		a.observe(durableCount, a.takeSealRequest())
		if shard.NeedsExtent() && a.isQueueEmpty() {
			if err := a.disk.trackWrite(shard.AddExtent); err != nil {
				return addErrorCode(err)
			}
		}
	}
}

func (a *appender) isQueueEmpty() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.queue) == 0
}

// awaitBatch moves at least one record from the queue to batch, unless a seal request has yet to be reported.
func (a *appender) awaitBatch(batch []buffer.Ref) ([]buffer.Ref, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for len(a.queue) == 0 && a.cause == nil && !a.seal.isUnreported() {
		a.mutex.Unlock()
		<-a.wakeup
		a.mutex.Lock()
	}
	for byteCount := 0; len(batch) < len(a.queue) && byteCount < maxBatchBytes; {
		record := a.queue[len(batch)]
		batch, byteCount = append(batch, record), byteCount+len(record.Bytes)
	}
	a.queue = slices.Delete(a.queue, 0, len(batch))
	return batch, a.cause
}

// writeBatch verifies the records, whose sequence numbers must count up from first, and makes them durable.
func (a *appender) writeBatch(shard *Shard, first cluster.Sequence, batch []buffer.Ref) error {
	byteCount := 0
	for index, record := range batch {
		key := cluster.NeedleKey{Volume: a.info.Volume, Sequence: first + cluster.Sequence(index)}
		header, err := needle.VerifyRecord(record.Bytes, key, a.info.Salt)
		if err != nil {
			return err
		}
		if expected := header.Layout.GetRecordLength(); len(record.Bytes) != expected {
			return fmt.Errorf("%w: %s has %d bytes, expected %d", needle.ErrCorrupt, key, len(record.Bytes), expected)
		}
		byteCount += len(record.Bytes)
	}
	disk := a.disk
	if err := disk.checkWritable(); err != nil {
		return err
	}
	err := disk.runWithSpace(int64(byteCount), false, func() error {
		defer disk.Scheduler.BeginWrite().End()
		return disk.measureSync(func() error { return shard.appendToLinkedFile(a.dataPath, batch) })
	})
	if err != nil {
		return err
	}
	shard.queueAttemptReport()
	disk.store.metrics.appends.Add(float64(len(batch)))
	disk.store.metrics.appendBytes.Add(float64(byteCount))
	disk.appendedBytes.Add(int64(byteCount))
	return nil
}

// appendToLinkedFile fails if the data file is unlinked or truncated, although writes to its descriptor still succeed.
// The check also precedes the append, which would extend a truncated file again.
func (s *Shard) appendToLinkedFile(dataPath string, batch []buffer.Ref) error {
	err := s.checkFileSize(dataPath)
	if err == nil {
		if err := s.Append(batch); err != nil {
			return err
		}
		err = s.checkFileSize(dataPath)
	}
	if err != nil && !isResourceShortage(err) {
		s.MarkDamaged(err)
	}
	return err
}

// finishBatch acknowledges a written batch, unless the shard was fenced or closed in the meantime.
func (a *appender) finishBatch(batch []buffer.Ref, writeErr error) (cluster.Sequence, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if writeErr != nil {
		a.stopLocked(addErrorCode(writeErr))
	}
	if a.cause == nil {
		a.acknowledgedCount += cluster.Sequence(len(batch))
		a.notifyProgressLocked()
	}
	a.releaseLocked(batch)
	return a.acknowledgedCount, a.cause
}
