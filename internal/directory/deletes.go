package directory

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/deletebacklog"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// maxMergedNeedles is the size up to which requests share a record.
	maxMergedNeedles = 2048
	// maxQueuedRecords bounds the records that wait for their commit.
	maxQueuedRecords = 64
	// maxQueueDelay leaves 2 s of a gateway's timeout for the commit and its confirmation. Without it, a backlog would use
	// all commits for requests that have timed out.
	maxQueueDelay = 3 * time.Second
	// commitInterval bounds the rate of records that are not full. See journal/decisions/gateway/delete-spacing.md.
	commitInterval = 5 * time.Millisecond
	// A call costs the leader far more than a needle in it. For a second after the calls have exceeded busyCallRate, it
	// asks each gateway to keep to its share of maxCallRate.
	busyCallRate = 2500
	maxCallRate  = 4000
	// maxLowPriorityUnconfirmed bounds the needles of batch traffic that other deletes may wait behind in the outbox and at
	// the other site.
	maxLowPriorityUnconfirmed = 8192
	// ordinaryRateReserve is the part of the limiter's burst that batch traffic leaves to other deletes.
	ordinaryRateReserve = protocol.MaxDeleteBatch / 4
)

// deleteQueues has a queue for each priority. Each commits one record at a time, so that an ordinary delete waits for at most one
// record of batch traffic, and neither starves. See journal/decisions/directory/delete-priority.md.
type deleteQueues struct {
	ordinary, lowPriority *deleteQueue
	callLimiter           *rate.Limiter

	mutex     sync.Mutex
	busyUntil time.Time
}

// deleteQueue merges the requests that arrive during one commit into the next. Each gateway of a large site sees
// too few deletes to batch them, and a record costs several times as much as a tombstone.
type deleteQueue struct {
	// limiter is shared by the queues. This one leaves rateReserve of its tokens.
	limiter     *rate.Limiter
	rateReserve int
	// maxUnconfirmed bounds the needles that are committed here but not in the other site, unless one record has more.
	maxUnconfirmed int64
	signal         wakeup.Signal

	mutex   sync.Mutex
	records []*deleteRecord
}

// deleteBatch merges requests.
type deleteBatch struct {
	needles       []cluster.NeedleKey
	requests      []metadata.DeleteRequest
	lacksRequests bool
	links         []metadata.CopyLink
	// discardCount of needles are discard marks.
	discardCount int
}

func (b *deleteBatch) addRequest(request protocol.DeleteNeedlesRequest) {
	b.needles, b.requests = append(b.needles, request.Needles...), metadata.MergeDeleteRequests(b.requests, request.Requests...)
	for _, key := range request.Discards {
		b.needles, b.discardCount = append(b.needles, key.WithFlag(cluster.DiscardMark)), b.discardCount+1
	}
	b.lacksRequests = b.lacksRequests || request.IsFromStore || request.Gateway != "" && len(request.Requests) == 0 // a gateway of version 3 sends none
}

// validateRequests keeps a malformed record out of the delete history, where it would fail every search.
func validateRequests(request protocol.DeleteNeedlesRequest) error {
	for _, requested := range request.Requests {
		if _, err := objectid.ParseUnsignedList(requested.IDs); err != nil {
			return errcode.Errorf(errcode.Invalid, "IDs of token %q: %v", requested.TokenName, err)
		}
	}
	return nil
}

// deleteRecord is one DeleteNeedles command. err is valid once done is closed.
type deleteRecord struct {
	deleteBatch
	queuedAt time.Time
	done     chan struct{}
	err      error
}

func newDeleteQueues(needlesPerSecond int) *deleteQueues {
	limiter := rate.NewLimiter(rate.Limit(needlesPerSecond), protocol.MaxDeleteBatch)
	return &deleteQueues{
		ordinary:    &deleteQueue{limiter: limiter, maxUnconfirmed: math.MaxInt64, signal: wakeup.NewSignal()},
		lowPriority: &deleteQueue{limiter: limiter, rateReserve: ordinaryRateReserve, maxUnconfirmed: maxLowPriorityUnconfirmed, signal: wakeup.NewSignal()},
		callLimiter: rate.NewLimiter(busyCallRate, busyCallRate/10),
	}
}

// recordCall returns protocol.DeleteNeedlesResponse.CallInterval.
func (q *deleteQueues) recordCall(now time.Time, nodeCount int) time.Duration {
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

func (q *deleteQueue) addRequest(request protocol.DeleteNeedlesRequest) (*deleteRecord, error) {
	needles := request.Needles
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.records) == maxQueuedRecords {
		return nil, errcode.Errorf(errcode.Overloaded, "%d records of deletes wait for their commit", maxQueuedRecords)
	}
	if now := time.Now(); q.rateReserve > 0 && q.limiter.TokensAt(now) < float64(q.rateReserve+len(needles)) || !q.limiter.AllowN(now, len(needles)) {
		return nil, errcode.Errorf(errcode.Overloaded, "deletes exceed %.0f needles per second", q.limiter.Limit())
	}
	if last := len(q.records) - 1; last < 0 || len(q.records[last].needles)+len(needles) > maxMergedNeedles {
		q.records = append(q.records, &deleteRecord{queuedAt: time.Now(), done: make(chan struct{})})
	}
	record := q.records[len(q.records)-1]
	record.addRequest(request)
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
	if err := cmp.Or(validateRequests(request), l.checkWritable(), l.checkDeleteFence(request)); err != nil {
		return response, err
	}
	var gateway state.Node
	l.state.ReadTopology(func(topology *replicated.Topology) {
		response.CallInterval = l.deletes.recordCall(time.Now(), len(topology.Nodes))
		gateway = topology.Nodes[request.Gateway]
	})
	if gateway.Removed && gateway.Node.Process == request.Process { // no restore reads its log
		return response, errcode.Errorf(errcode.Conflict, "gateway %q was removed from the site, and takes no deletes until its restart", request.Gateway)
	}
	if greater, err := l.listGreaterCounts(request.WriterCounts); err != nil || len(greater) > 0 {
		response.GreaterCounts = greater
		return response, err
	}
	if request.IsFromStore { // a tombstone that this directory has is no evidence of a lost record
		missing, err := l.state.SelectNewSyncRecords(metadata.SyncRecords{Tombstones: state.NewDeleteNeedles(request.Needles).Tombstones})
		if err != nil {
			return response, err
		}
		request.IsFromStore = !missing.IsEmpty()
	}
	if l.deleteBacklog.IsFull() || l.sender.IsPeerDeleteBacklogFull() {
		return response, errcode.Errorf(errcode.Overloaded, "a directory has yet to count %d bytes of deleted IDs", deletebacklog.MaxUncountedBytes)
	}
	queue := l.deletes.ordinary
	if request.IsLowPriority {
		queue = l.deletes.lowPriority
	}
	record, err := queue.addRequest(request)
	if err != nil {
		return response, err
	}
	select {
	case <-record.done:
		return response, cmp.Or(record.err, l.checkDeleteFence(request))
	case <-ctx.Done():
		return response, context.Cause(ctx)
	}
}

// commitDeletes commits one record at a time until the term ends. Their confirmations overlap.
func (l *leader) commitDeletes(queue *deleteQueue) {
	unconfirmed := semaphore.NewWeighted(queue.maxUnconfirmed)
	var confirmations sync.WaitGroup
	defer confirmations.Wait()
	for l.term.Err() == nil {
		record, hasMore := queue.takeRecord()
		if record == nil {
			queue.signal.WaitIndefinitely(l.term)
			continue
		}
		takenAt := time.Now()
		if delay := takenAt.Sub(record.queuedAt); hasMore && delay > maxQueueDelay {
			record.err = errcode.Errorf(errcode.Overloaded, "deletes have waited %s for their commit, limit is %s", delay.Round(time.Millisecond), maxQueueDelay)
			close(record.done)
			continue
		}
		needleCount := min(int64(len(record.needles)), queue.maxUnconfirmed)
		if unconfirmed.Acquire(l.term, needleCount) != nil {
			return
		}
		startedAt := time.Now()
		outboxEnd, err := l.commitTombstones(record.deleteBatch)
		confirmations.Go(func() {
			defer unconfirmed.Release(needleCount)
			if record.err = err; err == nil {
				record.err = l.sender.AwaitConfirmation(l.term, outboxEnd)
			}
			close(record.done)
		})
		if queue == l.deletes.lowPriority { // leaves half of the members' time to other commands, in both sites
			wakeup.Sleep(l.term, time.Since(startedAt))
		}
		if !hasMore {
			wakeup.Sleep(l.term, commitInterval-time.Since(takenAt))
		}
	}
}

func (l *leader) commitTombstones(batch deleteBatch) (outboxEnd uint64, err error) {
	command := state.NewDeleteNeedles(batch.needles)
	command.CopyLinks = batch.links
	command.Requests, command.LacksRequests, command.WallUnixMilli = batch.requests, batch.lacksRequests, l.state.GetSiteTime().UnixMilli()
	if volumeCount := len(command.Tombstones); volumeCount > protocol.MaxDeleteVolumes {
		return 0, errcode.Errorf(errcode.Overloaded, "request has needles of %d volumes, limit is %d", volumeCount, protocol.MaxDeleteVolumes)
	}
	result, err := l.state.Propose(l.term, command)
	if err == nil {
		l.metrics.deletedNeedles.Add(float64(len(batch.needles) - batch.discardCount))
	}
	return result.OutboxEnd, err
}
