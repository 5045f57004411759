package register

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// relayedCallTimeout bounds how long a relay waits for a quorum. The proposer then calls the silent holders itself.
const relayedCallTimeout = 200 * time.Millisecond

// Relay calls the holders of its site for the proposers of the other one.
type Relay struct {
	Table *Table
	Calls *HolderBatcher
	// Locate sends protocol.LocateRegister.
	Locate func(context.Context, cluster.Endpoint, protocol.RegisterKey) (protocol.RegisterHolders, error)
}

// relayedRequest has no calls after an error, or if the request has another epoch than holders.
type relayedRequest struct {
	holders protocol.RegisterHolders
	quorums []protocol.RegisterQuorum
	calls   *holderCalls
	err     error
}

// ServeRequest serves protocol.RelayRegister. It only forwards: the proposer counts the answers.
func (r *Relay) ServeRequest(ctx context.Context, request protocol.RegisterRequest) (protocol.RelayedAnswers, error) {
	return r.forwardRequest(ctx, request).collectAnswers(ctx)
}

// ServeRequests serves protocol.RelayRegisters.
func (r *Relay) ServeRequests(ctx context.Context, requests []protocol.RegisterRequest) ([]protocol.RegisterReply[protocol.RelayedAnswers], error) {
	if err := checkBatchCount(requests); err != nil {
		return nil, err
	}
	forwarded, replies := make([]relayedRequest, len(requests)), make([]protocol.RegisterReply[protocol.RelayedAnswers], len(requests))
	for index, request := range requests {
		forwarded[index] = r.forwardRequest(ctx, request)
	}
	for index, request := range forwarded {
		replies[index] = protocol.NewRegisterReply(request.collectAnswers(ctx))
	}
	return replies, nil
}

func (r *Relay) forwardRequest(ctx context.Context, request protocol.RegisterRequest) (forwarded relayedRequest) {
	forwarded.holders, forwarded.err = r.Table.LocateHolders(ctx, request.Key)
	isAccept := len(request.Value) > 0
	if request.Epoch == 0 && !isAccept {
		request.Epoch = forwarded.holders.Epoch
	}
	if forwarded.err == nil && request.Epoch == forwarded.holders.Epoch {
		quorums, called := selectQuorums(forwarded.holders, isAccept)
		forwarded.quorums, forwarded.calls = quorums, startCalls(r.Calls, called, request, nil)
	}
	return forwarded
}

func (r relayedRequest) collectAnswers(ctx context.Context) (protocol.RelayedAnswers, error) {
	relayed := protocol.RelayedAnswers{Holders: r.holders}
	if r.calls == nil {
		return relayed, r.err
	}
	var answers []answer
	for deadline := r.calls.startedAt.Add(relayedCallTimeout); ; {
		reply, isReceived := r.calls.receiveAnswer(ctx, deadline)
		if !isReceived {
			return relayed, nil
		} else if reply.err != nil {
			continue
		}
		relayed.Answers = append(relayed.Answers, protocol.RelayedAnswer{Holder: reply.holder, State: reply.RegisterState})
		if answers = append(answers, reply); hasQuorums(r.quorums, answers, func(answer) bool { return true }) {
			deadline = r.calls.getDeadline(reply, 0)
		}
	}
}

// WriteCopy serves protocol.WriteRegisterCopy.
func (r *Relay) WriteCopy(ctx context.Context, request protocol.RegisterRequest) (isWritten bool, _ error) {
	holders, err := r.Table.LocateHolders(ctx, request.Key)
	if err != nil {
		return false, err
	}
	target := &Register{Key: request.Key, Holders: holders, Lifetime: request.Lifetime, Calls: r.Calls, Locate: r.Locate}
	return target.storeCopy(ctx, decodeRemoteCopy(request.Value), func() bool { return false })
}

// SelectRelay returns the first of peers, of which there is at least one, unless that has been silent for longer than a relay waits.
// It then returns the one with the shortest silence.
func SelectRelay(calls *RelayBatcher, peers []cluster.Node) cluster.Endpoint {
	now := time.Now()
	return slices.MinFunc(peers, func(first, second cluster.Node) int {
		return cmp.Compare(max(calls.MeasureSilence(first.Endpoint, now), relayedCallTimeout), max(calls.MeasureSilence(second.Endpoint, now), relayedCallTimeout))
	}).Endpoint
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
