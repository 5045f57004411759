package register

import (
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

// After a majority, the last holder may take lastHolderTimeout plus the majority's time, up to maxLastHolderTimeout. A
// fixed time would add a remote copy to most changes in an overload.
const lastHolderTimeout, maxLastHolderTimeout = 20 * time.Millisecond, 100 * time.Millisecond

// answer is one holder's reply.
type answer struct {
	protocol.RegisterState
	holder protocol.RegisterHolder
	err    error
	// receivedAt is zero for the answer from a relay.
	receivedAt time.Time
}

// holderCalls is one request to the holders of a register.
type holderCalls struct {
	batcher   *HolderBatcher
	startedAt time.Time
	// pending has the holders whose answers receiveAnswer has yet to return from replies.
	pending []protocol.RegisterHolder
	replies chan answer
}

// startCalls sends request once to each holder whose answer is not in relayed. A late holder still gets it after the phase has ended.
func startCalls(batcher *HolderBatcher, quorums []protocol.RegisterQuorum, request protocol.RegisterRequest, relayed []protocol.RelayedAnswer) *holderCalls {
	calls := &holderCalls{batcher: batcher, startedAt: time.Now(), pending: make([]protocol.RegisterHolder, 0, holderCount)}
	for _, quorum := range quorums {
		for _, holder := range quorum.Holders {
			if !slices.Contains(calls.pending, holder) {
				calls.pending = append(calls.pending, holder)
			}
		}
	}
	calls.replies = make(chan answer, len(calls.pending))
	for _, holder := range calls.pending {
		if index := slices.IndexFunc(relayed, func(a protocol.RelayedAnswer) bool { return a.Holder == holder }); index >= 0 {
			calls.replies <- answer{RegisterState: relayed[index].State, holder: holder}
			continue
		}
		request.LogID = holder.LogID
		batcher.StartCall(holder.Endpoint, request, func(state protocol.RegisterState, err error) { calls.replies <- answer{state, holder, err, time.Now()} })
	}
	return calls
}

// receiveAnswer returns false once all holders have answered, ctx has ended, or deadline has passed, unless that is zero.
// It prefers an answer that has arrived.
func (c *holderCalls) receiveAnswer(ctx context.Context, deadline time.Time) (reply answer, isReceived bool) {
	if len(c.pending) == 0 {
		return reply, false
	}
	var expired <-chan time.Time
	if !deadline.IsZero() && len(c.replies) == 0 {
		expired = time.After(time.Until(deadline))
	}
	select {
	case reply = <-c.replies:
		c.pending = slices.DeleteFunc(c.pending, func(holder protocol.RegisterHolder) bool { return holder == reply.holder })
		return reply, true
	case <-expired:
	case <-ctx.Done():
	}
	return reply, false
}

// getDeadline returns until when the pending holders may answer, once each quorum has with last. Their earlier silence
// counts, so that only the first request waits for a failed one. refillTimeout, unless zero, replaces that rule.
func (c *holderCalls) getDeadline(last answer, refillTimeout time.Duration) time.Time {
	if refillTimeout != 0 {
		return time.Now().Add(refillTimeout)
	} else if last.receivedAt.IsZero() { // the relay has waited
		return c.startedAt
	}
	timeout := min(lastHolderTimeout+last.receivedAt.Sub(c.startedAt), maxLastHolderTimeout)
	silence := timeout
	for _, holder := range c.pending {
		silence = min(silence, c.batcher.MeasureSilence(holder.Endpoint, c.startedAt))
	}
	return last.receivedAt.Add(timeout - silence)
}
