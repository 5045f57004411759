package register

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// ErrUnused accompanies ErrNoQuorum if a majority of the holders have no entry for the register, and no capacity for one.
var ErrUnused = errors.New("the register has no chosen value")

// phase is the outcome of one request to all holders: a read, a prepare or an accept.
type phase struct {
	ballot uint64
	// usableUntil is well before the holders drop their promises.
	usableUntil time.Time
	// isAnswered and isGranted are set if every quorum has answered, or has granted the request.
	isAnswered, isGranted bool
	// value is the latest among the answers.
	value    []byte
	isChosen bool
	// hasAllAnswers is set if each holder has answered.
	hasAllAnswers bool
	// isRedirected is set if the phase has ended because the holders have changed.
	isRedirected bool
	// err is the failure of some call.
	err error
}

// hasQuorums reports whether each quorum has enough answers that satisfy isCounted.
func hasQuorums(quorums []protocol.RegisterQuorum, answers []answer, isCounted func(answer) bool) bool {
	return !slices.ContainsFunc(quorums, func(quorum protocol.RegisterQuorum) bool {
		return countAnswers(answers, func(a answer) bool { return slices.Contains(quorum.Holders, a.holder) && isCounted(a) }) < quorum.Size
	})
}

func countAnswers(answers []answer, isCounted func(answer) bool) (count int) {
	for _, a := range answers {
		if isCounted(a) {
			count++
		}
	}
	return count
}

// isTableFull compares the message, since other overloads have the same code.
func isTableFull(failure answer) bool {
	coded, isCoded := errors.AsType[*errcode.Error](failure.err)
	return isCoded && *coded == *errTableFull
}

func compareAccepted(first, second protocol.RegisterState) int {
	return cmp.Or(cmp.Compare(first.AcceptedEpoch, second.AcceptedEpoch), cmp.Compare(first.Accepted, second.Accepted))
}

// selectValue returns the answer with the latest value. Only firstBallot can have several, and then the commonest wins.
func selectValue(answers []answer) answer {
	countValue := func(value []byte) int {
		return countAnswers(answers, func(a answer) bool { return bytes.Equal(a.Value, value) })
	}
	return slices.MaxFunc(answers, func(first, second answer) int {
		return cmp.Or(compareAccepted(first.RegisterState, second.RegisterState), cmp.Compare(countValue(first.Value), countValue(second.Value)))
	})
}

// selectQuorums returns the quorums that a phase needs, and those whose holders it calls.
func selectQuorums(holders protocol.RegisterHolders, isAccept bool) (required, called []protocol.RegisterQuorum) {
	if isAccept {
		return holders.Quorums[:1], holders.Quorums[:1]
	}
	return holders.Quorums, append(slices.Clip(holders.Quorums), protocol.RegisterQuorum{Holders: holders.RefillSources})
}

// callHolders runs one phase. If a holder knows a later epoch, it updates r.Holders and the phase fails.
func (r *Register) callHolders(ctx context.Context, ballot uint64, value []byte) phase {
	result, isAccept := phase{ballot: ballot, usableUntil: time.Now().Add(r.Lifetime / 2)}, len(value) > 0
	if r.highestBallot = max(r.highestBallot, ballot); !isAccept {
		r.preparedAt = time.Now()
	}
	request := protocol.RegisterRequest{Key: r.Key, Ballot: ballot, Value: value, Lifetime: r.Lifetime, Epoch: r.Holders.Epoch}
	relayed, err := r.callRelay(ctx, request)
	if request.Epoch = r.Holders.Epoch; err != nil {
		return phase{err: err}
	}
	quorums, called := selectQuorums(r.Holders, isAccept)
	calls := startCalls(r.Calls, called, request, relayed)
	var answers, failures []answer
	var deadline time.Time
	for !isAccept || !result.isGranted {
		reply, isReceived := calls.receiveAnswer(ctx, deadline)
		if !isReceived {
			break
		}
		if errcode.GetCode(reply.err) == errcode.Conflict && r.refreshHolders(ctx, reply.holder) {
			return phase{isRedirected: true}
		} else if reply.err != nil {
			result.err, failures = reply.err, append(failures, reply)
			continue
		}
		// A new value must outlive the earlier ones, which would otherwise become the latest again.
		answers, r.highestBallot, r.Lifetime = append(answers, reply), max(r.highestBallot, reply.Promised), max(r.Lifetime, reply.Lifetime)
		result.isGranted = hasQuorums(quorums, answers, func(a answer) bool {
			// A holder that has restarted since the prepare may have forgotten a later promise.
			return a.Promised == ballot && (!isAccept || bytes.Equal(a.Value, value) && (!a.IsRejoining || a.Uptime >= time.Since(r.preparedAt)))
		})
		if result.isAnswered = hasQuorums(quorums, answers, func(answer) bool { return true }); isAccept && result.isGranted {
			deadline = calls.getDeadline(reply, 0)
		} else if result.isAnswered {
			deadline = calls.getDeadline(reply, getRefillTimeout(r.Holders, answers))
		}
	}
	if !isAccept && len(answers) > 0 {
		if r.restart = findUnverifiedRestart(r.Holders, answers); r.refreshAfterRestart(ctx, answers, failures) {
			return phase{isRedirected: true}
		}
	}
	if isAccept && result.isGranted {
		r.awaitLastCopy(ctx, protocol.RegisterState{AcceptedEpoch: request.Epoch, Accepted: ballot, Value: value}, answers, calls, deadline)
	} else if !isAccept && result.isAnswered {
		if lost, isLost := r.findLostChange(ctx, answers); isLost {
			// It counts in no quorum, so the proposer writes it again, with a higher ballot.
			answers, r.highestBallot = append(answers, answer{RegisterState: lost}), max(r.highestBallot, lost.Accepted)
			result.isGranted = result.isGranted && ballot > lost.Accepted
		}
	}
	if len(failures) > 0 && hasQuorums(quorums, failures, isTableFull) {
		result.err = errors.Join(errTableFull, ErrUnused)
	}
	if len(answers) > 0 {
		latest := selectValue(answers)
		result.hasAllAnswers = !slices.ContainsFunc(quorums, func(quorum protocol.RegisterQuorum) bool { return !haveAllAnswered(quorum.Holders, answers) })
		result.value, result.isChosen = latest.Value, latest.Accepted > firstBallot && latest.AcceptedEpoch == r.Holders.Epoch &&
			hasQuorums(quorums[:1], answers, func(a answer) bool {
				return !a.IsTransferred && compareAccepted(a.RegisterState, latest.RegisterState) == 0
			})
	}
	return result
}

// refreshHolders reports whether source has given the holders of a later epoch, or fewer refill sources.
func (r *Register) refreshHolders(ctx context.Context, source protocol.RegisterHolder) bool {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	holders, err := r.Locate(ctx, source.Endpoint, r.Key)
	if err != nil || cmp.Or(cmp.Compare(holders.Epoch, r.Holders.Epoch), len(r.Holders.RefillSources)-len(holders.RefillSources)) <= 0 {
		return false
	}
	r.Holders = holders
	return true
}
