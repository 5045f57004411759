package restorelog

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/format/objectid"
)

const (
	maxQueuedBytes = 4 << 20
	logSyncTimeout = time.Second
)

var errLogSyncTimeout = errors.New("a write to data_dir has timed out")

// entryQueue holds the encoded entries until they are durable. It has a goroutine only while it writes.
type entryQueue struct {
	mutex sync.Mutex
	lines []byte
	// gap covers the entries that were dropped from the full queue.
	gap Entry
	// nextWrite, unless nil, is closed after the next attempt to write the queue.
	nextWrite chan struct{}
	isWriting bool
	// failure is set from a write that fails or times out until one succeeds.
	failure error
}

func (q *entryQueue) getFailure() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.failure
}

// RecordDeletes adds one entry for each of ids, with the other fields from entry. Those of a successful delete are
// replicated, and it fails if no gateway has them.
func (l *Log) RecordDeletes(entry Entry, ids []objectid.ID) error {
	if entry.Site = l.Site; entry.Status == http.StatusNoContent {
		return l.writeReplicatedLines(entry.Time, encodeEntries(entry, ids))
	}
	l.recordLines(entry.Time, encodeEntries(entry, ids))
	return nil
}

func (l *Log) recordLines(entryTime time.Time, lines []byte) {
	_ = l.writeLines(entryTime, lines) // the queue repeats the write, and reads report the failure until then
}

// writeLines returns once lines are durable, or with an error at once while the disk fails or hangs.
func (l *Log) writeLines(entryTime time.Time, lines []byte) error {
	q := &l.queue
	q.mutex.Lock()
	if len(q.lines) < maxQueuedBytes || q.failure == nil { // waiting callers bound the queue of a working disk
		q.lines = append(q.lines, lines...)
	} else {
		q.gap = Entry{DroppedSince: cmp.Or(q.gap.DroppedSince, entryTime), Time: entryTime}
	}
	written, err := l.requestWriteLocked(), q.failure
	q.mutex.Unlock()
	if err == nil {
		err = q.awaitWrite(written, logSyncTimeout)
	}
	return err
}

// Flush waits for one attempt to write the queued entries, but at most for logSyncTimeout.
func (l *Log) Flush() { _ = l.flushWithin(logSyncTimeout) }

func (l *Log) flushWithin(timeout time.Duration) error {
	return l.queue.awaitWrite(l.requestWrite(), timeout)
}

func (l *Log) requestWrite() <-chan struct{} {
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	return l.requestWriteLocked()
}

func (l *Log) requestWriteLocked() <-chan struct{} {
	q := &l.queue
	if q.nextWrite == nil {
		q.nextWrite = make(chan struct{})
	}
	if !q.isWriting {
		q.isWriting = true
		go l.writeQueue()
	}
	return q.nextWrite
}

func (q *entryQueue) awaitWrite(written <-chan struct{}, timeout time.Duration) error {
	select {
	case <-written:
		return q.getFailure()
	case <-time.After(timeout):
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if q.isWriting {
			q.failure = cmp.Or(q.failure, errLogSyncTimeout)
		}
		return q.failure
	}
}

// writeQueue keeps the lines of a failed write for the next one.
func (l *Log) writeQueue() {
	q := &l.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.nextWrite != nil {
		lines, byteCount, gap, written := slices.Clip(q.lines), len(q.lines), q.gap, q.nextWrite
		q.nextWrite = nil
		q.mutex.Unlock()
		if gap != (Entry{}) {
			lines = appendEntry(lines, gap)
		}
		var err error
		if len(lines) > 0 {
			err = l.appendLines(lines)
		}
		q.mutex.Lock()
		if err == nil {
			if q.lines = slices.Clone(q.lines[byteCount:]); q.gap == gap {
				q.gap = Entry{}
			}
		} else if q.failure == nil {
			l.logger.Error("cannot write the delete log", "name", l.name, "error", err)
		}
		q.failure = err
		close(written)
	}
	q.isWriting = false
}
