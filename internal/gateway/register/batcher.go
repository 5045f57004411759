package register

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	// A request waits for the end of an earlier call to its node, but only until that call is this old. Across the link
	// each call takes a round trip, which no request should wait for.
	maxLocalBatchDelay, maxRemoteBatchDelay = 50 * time.Millisecond, 5 * time.Millisecond
	// maxBatchCount requests of the largest size take about 600 KiB.
	maxBatchCount = 256
)

// Batcher sends the requests that arise during one call to a node in the next, so that they share its sync too. An idle
// node is called at once. It also knows which nodes are silent. It is safe for concurrent use.
type Batcher[Reply any] struct {
	// Site is the caller's.
	Site     cluster.Site
	CallOne  func(context.Context, cluster.Endpoint, protocol.RegisterRequest) (Reply, error)
	CallMany func(context.Context, cluster.Endpoint, []protocol.RegisterRequest) ([]protocol.RegisterReply[Reply], error)
	// CanBatch reports whether all nodes serve CallMany.
	CanBatch func() bool

	mutex sync.Mutex
	// queues has the nodes that have a call in progress, or have not answered the last one.
	queues map[cluster.Endpoint]*nodeQueue[Reply]
}

// HolderBatcher sends protocol.AccessRegister and protocol.AccessRegisters.
type HolderBatcher = Batcher[protocol.RegisterState]

// RelayBatcher sends protocol.RelayRegister and protocol.RelayRegisters.
type RelayBatcher = Batcher[protocol.RelayedAnswers]

type nodeQueue[Reply any] struct {
	node    cluster.Endpoint
	waiting requestBatch[Reply]
	// timer, unless nil, sends waiting.
	timer     *time.Timer
	callCount int
	// calledAt is the start of the last call. The node has given no reply since silentSince, although one was due.
	calledAt, silentSince time.Time
}

// requestBatch has one callback for each request.
type requestBatch[Reply any] struct {
	requests  []protocol.RegisterRequest
	callbacks []func(Reply, error)
}

// StartCall passes the reply to callback, which must not block, within CallTimeout of the call's start.
func (b *Batcher[Reply]) StartCall(node cluster.Endpoint, request protocol.RegisterRequest, callback func(Reply, error)) {
	maxDelay := maxLocalBatchDelay
	if !b.CanBatch() {
		maxDelay = 0
	} else if node.Site != b.Site {
		maxDelay = maxRemoteBatchDelay
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := b.queues[node]
	if queue == nil {
		if b.queues == nil {
			b.queues = map[cluster.Endpoint]*nodeQueue[Reply]{}
		}
		queue = &nodeQueue[Reply]{node: node, silentSince: time.Now()}
		b.queues[node] = queue
	}
	queue.waiting.requests, queue.waiting.callbacks = append(queue.waiting.requests, request), append(queue.waiting.callbacks, callback)
	if delay := maxDelay - time.Since(queue.calledAt); queue.callCount == 0 || delay <= 0 || len(queue.waiting.requests) == maxBatchCount {
		go b.sendBatches(queue, queue.takeBatch())
	} else if queue.timer == nil {
		queue.timer = time.AfterFunc(delay, func() {
			b.mutex.Lock()
			batch := queue.takeBatch()
			b.mutex.Unlock()
			b.sendBatches(queue, batch)
		})
	}
}

// Call is StartCall for a caller that waits.
func (b *Batcher[Reply]) Call(ctx context.Context, node cluster.Endpoint, request protocol.RegisterRequest) (none Reply, _ error) {
	var reply Reply
	ended := make(chan error, 1)
	b.StartCall(node, request, func(received Reply, err error) {
		reply = received
		ended <- err
	})
	select {
	case err := <-ended:
		return reply, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

// MeasureSilence returns for how long before until the node had owed a reply without giving any.
func (b *Batcher[Reply]) MeasureSilence(node cluster.Endpoint, until time.Time) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if queue := b.queues[node]; queue != nil {
		return max(until.Sub(queue.silentSince), 0)
	}
	return 0
}

// takeBatch counts a call for the waiting requests, if there are any. The caller holds the batcher's mutex.
func (q *nodeQueue[Reply]) takeBatch() requestBatch[Reply] {
	batch := q.waiting
	if len(batch.requests) > 0 {
		q.waiting, q.callCount, q.calledAt = requestBatch[Reply]{}, q.callCount+1, time.Now()
	}
	if q.timer != nil {
		q.timer.Stop()
		q.timer = nil
	}
	return batch
}

// sendBatches continues with the requests that wait when the node's last call ends.
func (b *Batcher[Reply]) sendBatches(queue *nodeQueue[Reply], batch requestBatch[Reply]) {
	for len(batch.requests) > 0 {
		replies, err := b.callNode(queue.node, batch.requests)
		callbacks := batch.callbacks
		batch = b.endCall(queue, err == nil || errcode.GetCode(err) == errcode.Conflict)
		for index, callback := range callbacks {
			var none Reply
			if err != nil {
				callback(none, err)
			} else {
				callback(replies[index].GetResult())
			}
		}
	}
}

func (b *Batcher[Reply]) callNode(node cluster.Endpoint, requests []protocol.RegisterRequest) ([]protocol.RegisterReply[Reply], error) {
	ctx, cancel := context.WithTimeout(context.Background(), CallTimeout)
	defer cancel()
	if len(requests) == 1 {
		reply, err := b.CallOne(ctx, node, requests[0])
		return []protocol.RegisterReply[Reply]{{Reply: reply}}, err
	}
	replies, err := b.CallMany(ctx, node, requests)
	if err == nil && len(replies) != len(requests) {
		err = fmt.Errorf("node %s gave %d replies, expected %d", node.Address, len(replies), len(requests))
	}
	return replies, err
}

func (b *Batcher[Reply]) endCall(queue *nodeQueue[Reply], hasReplied bool) (next requestBatch[Reply]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if queue.callCount--; queue.callCount == 0 {
		next = queue.takeBatch()
	}
	if hasReplied && queue.callCount == 0 {
		delete(b.queues, queue.node)
	} else if hasReplied {
		queue.silentSince = time.Now()
	}
	return next
}

func checkBatchCount(requests []protocol.RegisterRequest) error {
	if len(requests) > maxBatchCount {
		return errcode.Errorf(errcode.Invalid, "call has %d requests, expected at most %d", len(requests), maxBatchCount)
	}
	return nil
}
