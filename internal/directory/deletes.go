package directory

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// maxMergedNeedles is the size up to which requests share a record.
	maxMergedNeedles = 2048
	// maxQueuedRecords bounds the records that wait for their commit.
	maxQueuedRecords = 64
	// commitInterval bounds the rate of records that are not full. See journal/delete-spacing.md.
	commitInterval = 5 * time.Millisecond
	// A call costs the leader far more than a needle in it. For a second after the calls have exceeded busyCallRate, it
	// asks each gateway to keep to its share of maxCallRate.
	busyCallRate = 2500
	maxCallRate  = 4000
)

// deleteQueue merges the requests that arrive during one commit into the next. Each gateway of a large site sees
// too few deletes to batch them, and a record costs several times as much as a tombstone.
type deleteQueue struct {
	limiter, callLimiter *rate.Limiter
	signal               wakeup.Signal

	mutex     sync.Mutex
	records   []*deleteRecord
	busyUntil time.Time
}

// deleteRecord is one DeleteNeedles command. err is valid once done is closed.
type deleteRecord struct {
	needles []cluster.NeedleKey
	done    chan struct{}
	err     error
}

func newDeleteQueue(needlesPerSecond int) *deleteQueue {
	return &deleteQueue{
		limiter: rate.NewLimiter(rate.Limit(needlesPerSecond), protocol.MaxDeleteBatch), callLimiter: rate.NewLimiter(busyCallRate, busyCallRate/10),
		signal: wakeup.NewSignal(),
	}
}

// recordCall returns protocol.DeleteNeedlesResponse.CallInterval.
func (q *deleteQueue) recordCall(now time.Time, nodeCount int) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.callLimiter.AllowN(now, 1) {
		q.busyUntil = now.Add(time.Second)
	}
	if now.After(q.busyUntil) {
		return 0
	}
	return time.Duration(nodeCount) * time.Second / maxCallRate
}

func (q *deleteQueue) addRequest(needles []cluster.NeedleKey) (*deleteRecord, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.records) == maxQueuedRecords {
		return nil, errcode.Errorf(errcode.Overloaded, "%d records of deletes wait for their commit", maxQueuedRecords)
	}
	if !q.limiter.AllowN(time.Now(), len(needles)) {
		return nil, errcode.Errorf(errcode.Overloaded, "deletes exceed %.0f needles per second", q.limiter.Limit())
	}
	if last := len(q.records) - 1; last < 0 || len(q.records[last].needles)+len(needles) > maxMergedNeedles {
		q.records = append(q.records, &deleteRecord{done: make(chan struct{})})
	}
	record := q.records[len(q.records)-1]
	record.needles = append(record.needles, needles...)
	q.signal.Notify()
	return record, nil
}

// takeRecord returns the oldest record, or nil, and whether another one waits.
func (q *deleteQueue) takeRecord() (_ *deleteRecord, hasMore bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.records) == 0 {
		return nil, false
	}
	record := q.records[0]
	q.records[0], q.records = nil, q.records[1:]
	return record, len(q.records) > 0
}

func (l *leader) deleteNeedles(ctx context.Context, request protocol.DeleteNeedlesRequest) (response protocol.DeleteNeedlesResponse, _ error) {
	if len(request.CopyLinks) > 0 {
		return response, l.commitCopyLinks(ctx, request)
	}
	if count := len(request.Needles); count == 0 || count > protocol.MaxDeleteBatch {
		return response, errcode.Errorf(errcode.Invalid, "request has %d needles, expected 1 to %d", count, protocol.MaxDeleteBatch)
	}
	if err := l.checkWritable(); err != nil {
		return response, err
	}
	var gateway state.Node
	l.state.ReadTopology(func(topology *replicated.Topology) {
		response.CallInterval = l.deletes.recordCall(time.Now(), len(topology.Nodes))
		gateway = topology.Nodes[request.Gateway]
	})
	if gateway.Removed && gateway.Node.Process == request.Process { // neither "admin recover" nor a restore reads its log
		return response, errcode.Errorf(errcode.Conflict, "gateway %q was removed from the site, and takes no deletes until its restart", request.Gateway)
	}
	if greater, err := l.listGreaterCounts(request.WriterCounts); err != nil || len(greater) > 0 {
		response.GreaterCounts = greater
		return response, err
	}
	record, err := l.deletes.addRequest(request.Needles)
	if err != nil {
		return response, err
	}
	select {
	case <-record.done:
		return response, record.err
	case <-ctx.Done():
		return response, context.Cause(ctx)
	}
}

// commitDeletes commits one record at a time until the term ends. Their confirmations overlap.
func (l *leader) commitDeletes() {
	var confirmations sync.WaitGroup
	defer confirmations.Wait()
	for l.term.Err() == nil {
		record, hasMore := l.deletes.takeRecord()
		if record == nil {
			l.deletes.signal.WaitIndefinitely(l.term)
			continue
		}
		takenAt := time.Now()
		outboxEnd, err := l.commitTombstones(record.needles)
		confirmations.Go(func() {
			if record.err = err; err == nil {
				record.err = l.sender.AwaitConfirmation(l.term, outboxEnd)
			}
			close(record.done)
		})
		if !hasMore {
			wakeup.Sleep(l.term, commitInterval-time.Since(takenAt))
		}
	}
}

func (l *leader) commitTombstones(needles []cluster.NeedleKey) (outboxEnd uint64, err error) {
	command := state.NewDeleteNeedles(needles)
	if volumeCount := len(command.Tombstones); volumeCount > protocol.MaxDeleteVolumes {
		return 0, errcode.Errorf(errcode.Overloaded, "request has needles of %d volumes, limit is %d", volumeCount, protocol.MaxDeleteVolumes)
	}
	result, err := l.state.Propose(l.term, command)
	if err == nil {
		l.metrics.deletedNeedles.Add(float64(len(needles)))
	}
	return result.OutboxEnd, err
}
