package register

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// maxPendingBytes bounds the records that wait for a slow disk. A snapshot replaces further ones.
	maxPendingBytes = 4 << 20
	// minSnapshotBytes keeps a small file from being rewritten often.
	minSnapshotBytes = 1 << 20
	// writeRetryDelay follows a failed write.
	writeRetryDelay = time.Second
	// previousFileSuffix names the older of the two files that builds of cluster version 2 write.
	previousFileSuffix = ".previous"
)

var errLogFailing = errors.New("the holder cannot sync its registers")

// logBatch is one write of the log. Batches are numbered from 1.
type logBatch struct {
	number uint64
	ended  chan struct{}
}

// acceptLog keeps a table's votes for the next process. A snapshot of the table replaces the file at the start and after
// a failed write, and a compaction does once most of the file is superseded.
type acceptLog struct {
	fileSystem vfs.FS
	path       string
	fileBytes  int
	hasPending wakeup.Signal
	// compaction is nil unless one is in progress. Only the writer uses it.
	compaction *compaction
	// syncedNumber is that of the last batch that is durable, with all before it.
	syncedNumber atomic.Uint64
	// isFailing is set after a failed write, and during one that exceeds CallTimeout.
	isFailing atomic.Bool
	// loadedLogID is the ID at OpenLog.
	loadedLogID uint64

	// The table's mutex guards the fields below.
	pending       []byte
	next          *logBatch
	needsSnapshot bool
	// positionListeners are notified when synced changes.
	synced            protocol.RegisterLogPosition
	positionListeners []wakeup.Signal
}

// OpenLog loads the votes of earlier processes, and logs further ones to path until closeLog is called. It must
// precede the first request.
func (t *Table) OpenLog(fileSystem vfs.FS, path string, logger *slog.Logger) (closeLog func()) {
	l := &acceptLog{fileSystem: fileSystem, path: path, hasPending: wakeup.NewSignal(), next: &logBatch{1, make(chan struct{})}, needsSnapshot: true}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	newLogID := t.logID.Load()
	if err := errors.Join(t.loadFileLocked(fileSystem, path+previousFileSuffix), t.loadFileLocked(fileSystem, path)); err != nil {
		logger.Warn("cannot load all registers; their other holders will transfer them", "error", err)
		t.logID.Store(cluster.NewRandomID[uint64]())
	}
	if t.startedAt = time.Now(); t.epoch > 0 {
		t.silence = 0
	}
	// The previous process may not have synced what it wrote.
	firstBatch := l.addRecords(nil)
	for _, loaded := range t.entries {
		loaded.batch = firstBatch
	}
	t.log, l.loadedLogID = l, t.logID.Load()
	t.hasRestarted = l.loadedLogID != newLogID
	t.isRejoining.Store(t.hasRestarted)
	for index := range t.uncheckedUnix {
		t.uncheckedUnix[index].CompareAndSwap(0, t.startUnix)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() { t.flushRecords(ctx, logger) })
	return func() { cancel(); writer.Wait() }
}

// FillHeartbeat adds a warning while the log cannot be written. It must follow OpenLog.
func (t *Table) FillHeartbeat(request *protocol.HeartbeatRequest) {
	if t.log.isFailing.Load() {
		request.Warnings = append(request.Warnings, protocol.Warning{Path: t.log.path, Text: "a write to data_dir has failed or timed out"})
	}
}

func (t *Table) loadFileLocked(fileSystem vfs.FS, path string) error {
	encoded, err := vfs.ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if validBytes := parseRecords(encoded, t.loadRecordLocked); hasHeaderRecord(encoded[validBytes:]) {
		return fmt.Errorf("%s is damaged at offset %d", path, validBytes)
	}
	return err
}

// addRecords returns the batch that will write records and the table's epoch. The caller holds the table's mutex.
func (l *acceptLog) addRecords(records []byte) *logBatch {
	if l == nil {
		return nil
	}
	if l.needsSnapshot = l.needsSnapshot || len(l.pending) >= maxPendingBytes; !l.needsSnapshot {
		l.pending = append(l.pending, records...)
	}
	l.hasPending.Notify()
	return l.next
}

// awaitSync returns nil once batch is durable, or if it is nil.
func (l *acceptLog) awaitSync(ctx context.Context, batch *logBatch) error {
	if batch == nil || batch.number <= l.syncedNumber.Load() {
		return nil
	}
	if !l.isFailing.Load() {
		wakeup.Signal(batch.ended).Wait(ctx, CallTimeout)
	}
	if batch.number > l.syncedNumber.Load() {
		return errLogFailing
	}
	return nil
}

func (t *Table) flushRecords(ctx context.Context, logger *slog.Logger) {
	l := t.log
	defer l.abandonCompaction()
	for isLast := false; !isLast; {
		l.hasPending.WaitIndefinitely(ctx)
		isLast = ctx.Err() != nil
		overdue := time.AfterFunc(CallTimeout, func() { l.isFailing.Store(true) })
		position := protocol.RegisterLogPosition{LogID: t.logID.Load(), SyncedUnix: t.getUnixTime()} // at most that of the batch's header
		batch, err := t.writeBatch()
		if overdue.Stop(); err == nil {
			l.syncedNumber.Store(batch.number)
			t.recordSyncedPosition(position)
		}
		wasFailing := l.isFailing.Swap(err != nil)
		if close(batch.ended); err == nil {
			continue
		}
		if !wasFailing {
			logger.Warn("cannot save the registers; this node abstains from their changes", "error", err)
		}
		t.mutex.Lock()
		l.needsSnapshot = true // a later sync of the same file would prove nothing
		t.mutex.Unlock()
		l.hasPending.Notify()
		wakeup.Sleep(ctx, writeRetryDelay)
	}
}

// writeBatch appends the pending records, or replaces the file with a snapshot.
func (t *Table) writeBatch() (*logBatch, error) {
	l := t.log
	t.mutex.Lock()
	batch, header, records, needsSnapshot := l.next, t.encodeHeaderLocked(), l.pending, l.needsSnapshot
	l.next, l.pending, l.needsSnapshot = &logBatch{batch.number + 1, make(chan struct{})}, nil, false
	var encodeSnapshot func() []byte
	// An entry's records take less than twice its memory, and less than its memory after epoch 0.
	if needsSnapshot || l.compaction == nil && l.fileBytes > 3*t.usedBytes+minSnapshotBytes {
		encodeSnapshot = t.captureSnapshotLocked(header)
	}
	t.mutex.Unlock()
	switch records = slices.Concat(header, records); {
	case needsSnapshot:
		l.abandonCompaction()
		snapshot := encodeSnapshot()
		l.fileBytes = len(snapshot)
		if err := vfs.WriteFileAtomically(l.fileSystem, l.path, snapshot); err != nil {
			return batch, err
		}
		return batch, vfs.RemoveIfExists(l.fileSystem, l.path+previousFileSuffix)
	case encodeSnapshot != nil:
		l.startCompaction(encodeSnapshot)
	case l.compaction != nil && l.compaction.addRecords(records):
		return batch, l.finishCompaction()
	}
	l.fileBytes += len(records)
	return batch, l.writeRecords(l.path, l.fileBytes-len(records), records)
}

// captureSnapshotLocked returns a function that encodes the present state, to which header belongs, without the mutex.
func (t *Table) captureSnapshotLocked(header []byte) (encode func() []byte) {
	entries, layout := t.listEntriesLocked(), t.GetLayout()
	snapshot := t.appendVersion2Time(t.appendUncheckedPositions(bytes.Clone(header)))
	return func() []byte {
		if layout != nil {
			snapshot = appendLayout(snapshot, layout)
		}
		for _, saved := range entries {
			snapshot = appendEntry(snapshot, *saved)
		}
		return append(snapshot, header...)
	}
}

func (l *acceptLog) writeRecords(path string, offset int, records []byte) error {
	file, err := l.fileSystem.Open(path, vfs.ReadWrite|vfs.Queued)
	if err != nil {
		return err
	}
	return errors.Join(file.WriteAt(int64(offset), records), file.Sync(), file.Close())
}
