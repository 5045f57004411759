package table

import (
	"context"
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

// Both groups have a write as soon as the peer has committed its push. So the response travels with that push, and reaches
// a caller in the peer's site one round trip before the leader's own. The latter follows anyway, so this state is in memory.

// awaitedWrite is committed, or about to be.
type awaitedWrite struct {
	id      protocol.WriteID
	hasRows bool
}

// awaitedWrites has those that no push has answered yet.
type awaitedWrites struct {
	mutex  sync.Mutex
	writes []awaitedWrite
}

func (a *awaitedWrites) addWrite(write state.Write) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.writes = append(a.writes, awaitedWrite{write.ID, len(write.Rows) > 0})
}

func (a *awaitedWrites) removeWrite(id protocol.WriteID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.writes = slices.DeleteFunc(a.writes, func(write awaitedWrite) bool { return write.id == id })
}

// addResponses takes the awaited writes that view has. It answers them only if push ends the outbox, and if no later epoch
// of the peer can count as caught up without them.
func (l *leader) addResponses(push *protocol.TablePush, view state.View, meta state.Meta) error {
	l.awaited.mutex.Lock()
	defer l.awaited.mutex.Unlock()
	canAnswer := push.Position.Entries.End == meta.OutboxEnd && meta.PeerMark.Epoch == push.ReceiverEpoch && l.checkFence() == nil
	var err error
	l.awaited.writes = slices.DeleteFunc(l.awaited.writes, func(write awaitedWrite) bool {
		outcome, isCommitted, receiptErr := view.GetReceipt(write.id)
		if receiptErr != nil {
			err = receiptErr
		} else if isCommitted && canAnswer {
			response := l.describePosition(meta)
			response.Outcome = outcome
			describeConfirmation(&response, meta, write.hasRows)
			push.Responses = append(push.Responses, protocol.PushedResponse{Nonce: write.id.Nonce, Response: response})
		}
		return isCommitted
	})
	hasKey := func(row protocol.TableRow) bool { return len(row.Key) > 0 }
	push.ResponsesNeedLog = len(push.Responses) > 0 && slices.ContainsFunc(push.Rows, hasKey) && len(l.listLogGateways()) > 0
	return err
}

// responseWaiters has the local callers that wait for a pushed response, by nonce.
type responseWaiters struct{ channels sync.Map }

// addWaiter replaces an earlier waiter with the same nonce.
func (w *responseWaiters) addWaiter(nonce [16]byte) (_ <-chan protocol.TableWriteResponse, remove func()) {
	responses := make(chan protocol.TableWriteResponse, 1)
	w.channels.Store(nonce, responses)
	return responses, func() { w.channels.CompareAndDelete(nonce, responses) }
}

func (w *responseWaiters) deliverResponses(responses []protocol.PushedResponse) {
	for _, pushed := range responses {
		waiter, _ := w.channels.LoadAndDelete(pushed.Nonce)
		if channel, exists := waiter.(chan protocol.TableWriteResponse); exists {
			channel <- pushed.Response
		}
	}
}

// awaitWrite serves protocol.AwaitTableWrite.
func (l *leader) awaitWrite(ctx context.Context, request protocol.AwaitedWrite) (none protocol.TableWriteResponse, _ error) {
	if !l.limits.pendingAwaits.TryAcquire(1) {
		return none, errOverloaded
	}
	defer l.limits.pendingAwaits.Release(1)
	responses, remove := l.waiters.addWaiter(request.Nonce)
	defer remove()
	select {
	case response := <-responses:
		return response, nil
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}
