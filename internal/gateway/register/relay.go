package register

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

// relayedCallTimeout bounds how long a relay waits for a quorum. The proposer then calls the silent holders itself.
const relayedCallTimeout = 200 * time.Millisecond

// RelayRequest serves protocol.RelayRegister. It only forwards: the proposer counts the answers.
func (t *Table) RelayRequest(ctx context.Context, call CallHolder, request protocol.RegisterRequest) (relayed protocol.RelayedAnswers, err error) {
	if relayed.Holders, err = t.LocateHolders(ctx, request.Key); err != nil {
		return relayed, err
	}
	isAccept := len(request.Value) > 0
	if request.Epoch == 0 && !isAccept {
		request.Epoch = relayed.Holders.Epoch
	} else if request.Epoch != relayed.Holders.Epoch {
		return relayed, nil
	}
	quorums, called := selectQuorums(relayed.Holders, isAccept)
	replies, timer := startCalls(call, called, request, nil), time.NewTimer(relayedCallTimeout)
	defer timer.Stop()
	var answers []answer
	for range cap(replies) {
		select {
		case reply := <-replies:
			if reply.err != nil {
				continue
			}
			relayed.Answers = append(relayed.Answers, protocol.RelayedAnswer{Holder: reply.holder, State: reply.RegisterState})
			if answers = append(answers, reply); hasQuorums(quorums, answers, func(answer) bool { return true }) {
				timer.Reset(lastHolderTimeout)
			}
		case <-timer.C:
			return relayed, nil
		}
	}
	return relayed, nil
}

// callRelay returns the answers to request that r.Relay has collected. The first call sets r.Holders, or fails.
func (r *Register) callRelay(ctx context.Context, request protocol.RegisterRequest) ([]protocol.RelayedAnswer, error) {
	if r.Relay == nil {
		return nil, nil
	}
	relayed, err := r.Relay(ctx, request)
	if len(r.Holders.Quorums) == 0 {
		if r.Holders = relayed.Holders; err != nil {
			return nil, err
		}
	}
	if len(relayed.Answers) == 0 {
		r.Relay = nil
	}
	return relayed.Answers, nil
}
