package directory

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/wakeup"
)

const (
	// maxDeleteVolumes keeps one record from occupying the Raft goroutine for as long as an election timeout.
	// A request cannot be split, because a manifest and its parts have to stay in one record.
	maxDeleteVolumes = 1 << 14
	// maxMergedNeedles is the size up to which requests share a record.
	maxMergedNeedles = 2048
	// maxQueuedRecords bounds the records that wait for their commit.
	maxQueuedRecords = 64
	// A record with n requests is followed by a delay of n times this, up to maxMergeDelay. A lone delete is then
	// committed at once, and a stream of them in few records.
	mergeDelayPerRequest = 500 * time.Microsecond
	maxMergeDelay        = 10 * time.Millisecond
	// While requests overlap, a record with fewer than minEagerNeedles waits until sparseInterval after the previous
	// one. That bounds the commits that a trickle of deletes causes. See journal/delete-spacing.md.
	minEagerNeedles = 64
	sparseInterval  = 200 * time.Millisecond
	overlapMemory   = time.Second
	// Above busyCallRate calls per second, gateways are asked for fewer and larger ones.
	busyCallRate = 2500
)

// deleteQueue merges the requests that arrive during one commit into the next. Each gateway of a large site sees
// too few deletes to batch them, and a record costs several times as much as a tombstone.
type deleteQueue struct {
	limiter, callLimiter *rate.Limiter
	signal               wakeup.Signal

	mutex   sync.Mutex
	records []*deleteRecord
	// overlapAt is when a request last arrived while another was waiting, which one sequential client never causes.
	overlapAt time.Time
	// waitingCount requests have no answer yet.
	waitingCount atomic.Int32
}

// deleteRecord is one DeleteNeedles command. err is valid once done is closed.
type deleteRecord struct {
	needles      []cluster.NeedleKey
	requestCount int
	isBusy       bool
	done         chan struct{}
	err          error
}

func newDeleteQueue(needlesPerSecond int) *deleteQueue {
	return &deleteQueue{
		limiter:     rate.NewLimiter(rate.Limit(needlesPerSecond), rpc.MaxDeleteBatch),
		callLimiter: rate.NewLimiter(busyCallRate, busyCallRate/2), signal: wakeup.NewSignal(),
	}
}

func (q *deleteQueue) addRequest(needles []cluster.NeedleKey) (*deleteRecord, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.records) == maxQueuedRecords {
		return nil, rpc.Errorf(rpc.CodeOverloaded, "%d records of deletes wait for their commit", maxQueuedRecords)
	}
	if !q.limiter.AllowN(time.Now(), len(needles)) {
		return nil, rpc.Errorf(rpc.CodeOverloaded, "deletes exceed %.0f needles per second", q.limiter.Limit())
	}
	if last := len(q.records) - 1; last < 0 || len(q.records[last].needles)+len(needles) > maxMergedNeedles {
		q.records = append(q.records, &deleteRecord{done: make(chan struct{})})
	}
	record := q.records[len(q.records)-1]
	record.needles = append(record.needles, needles...)
	record.requestCount++
	record.isBusy = !q.callLimiter.Allow() || record.isBusy
	if q.waitingCount.Add(1) > 1 {
		q.overlapAt = time.Now()
	}
	if record.requestCount == 1 || len(record.needles) >= minEagerNeedles {
		q.signal.Notify()
	}
	return record, nil
}

// takeRecord returns the record to commit now, or else how long to wait for a signal. elapsed is the time since the
// previous record.
func (q *deleteQueue) takeRecord(elapsed time.Duration) (_ *deleteRecord, delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.records) == 0 {
		return nil, time.Hour
	}
	record := q.records[0]
	isSparse := time.Since(q.overlapAt) < overlapMemory && len(q.records) == 1 && len(record.needles) < minEagerNeedles
	if isSparse && elapsed < sparseInterval {
		return nil, sparseInterval - elapsed
	}
	q.records[0], q.records = nil, q.records[1:]
	return record, 0
}

func (l *leader) deleteNeedles(ctx context.Context, request rpc.DeleteNeedlesRequest) (rpc.DeleteNeedlesResponse, error) {
	if count := len(request.Needles); count == 0 || count > rpc.MaxDeleteBatch {
		return rpc.DeleteNeedlesResponse{}, rpc.Errorf(rpc.CodeInvalid, "request has %d needles, expected 1 to %d", count, rpc.MaxDeleteBatch)
	}
	if err := l.checkWritable(); err != nil {
		return rpc.DeleteNeedlesResponse{}, err
	}
	record, err := l.deletes.addRequest(request.Needles)
	if err != nil {
		return rpc.DeleteNeedlesResponse{}, err
	}
	defer l.deletes.waitingCount.Add(-1)
	select {
	case <-record.done:
		return rpc.DeleteNeedlesResponse{IsBusy: record.isBusy}, record.err
	case <-ctx.Done():
		return rpc.DeleteNeedlesResponse{}, context.Cause(ctx)
	}
}

// commitDeletes commits one record at a time until the term ends. Their confirmations overlap.
func (l *leader) commitDeletes() {
	var confirmations sync.WaitGroup
	defer confirmations.Wait()
	for takenAt := (time.Time{}); l.term.Err() == nil; {
		record, delay := l.deletes.takeRecord(time.Since(takenAt))
		if record == nil {
			l.deletes.signal.Wait(l.term, delay)
			continue
		}
		takenAt = time.Now()
		nextAt := takenAt.Add(min(time.Duration(record.requestCount-1)*mergeDelayPerRequest, maxMergeDelay))
		outboxEnd, err := l.commitTombstones(record.needles)
		confirmations.Go(func() {
			if record.err = err; err == nil {
				record.err = l.sender.AwaitConfirmation(l.term, outboxEnd)
			}
			close(record.done)
		})
		wakeup.Sleep(l.term, time.Until(nextAt))
	}
}

func (l *leader) commitTombstones(needles []cluster.NeedleKey) (outboxEnd uint64, err error) {
	command := state.NewDeleteNeedles(needles)
	if volumeCount := len(command.Tombstones); volumeCount > maxDeleteVolumes {
		return 0, rpc.Errorf(rpc.CodeOverloaded, "request has needles of %d volumes, limit is %d", volumeCount, maxDeleteVolumes)
	}
	result, err := l.state.Propose(l.term, command)
	if err == nil {
		l.metrics.deletedNeedles.Add(float64(len(needles)))
	}
	return result.OutboxEnd, err
}
