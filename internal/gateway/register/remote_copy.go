package register

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

// A change that one holder has missed would be lost if the other two returned with old logs. The proposer therefore
// copies it to a register of the other site, which later proposers read after a holder's restart. Both steps are skipped
// if that register does not answer, so that it adds no cause of refusals.

const (
	// remoteCopyTimeout bounds each read and write of a remote copy.
	remoteCopyTimeout = operationTimeout
	// A remote copy is the epoch and ballot of a chosen value, followed by that value.
	remoteCopyHeaderSize = 16
)

// remoteCopyRead is the last read of a register's remote copy.
type remoteCopyRead struct {
	startedAt time.Time
	state     protocol.RegisterState
}

func encodeRemoteCopy(state protocol.RegisterState) []byte {
	return append(endian.AppendUint64(endian.AppendUint64(nil, state.AcceptedEpoch), state.Accepted), state.Value...)
}

// decodeRemoteCopy returns the zero state for an unused register.
func decodeRemoteCopy(encoded []byte) protocol.RegisterState {
	if len(encoded) < remoteCopyHeaderSize {
		return protocol.RegisterState{}
	}
	return protocol.RegisterState{AcceptedEpoch: endian.Uint64(encoded), Accepted: endian.Uint64(encoded[8:]), Value: encoded[remoteCopyHeaderSize:]}
}

// awaitLastCopy returns once each holder has accepted chosen, or its remote copy has been written or has failed. It takes
// the answers so far, and starts that write at deadline, or as soon as a holder has failed.
func (r *Register) awaitLastCopy(ctx context.Context, chosen protocol.RegisterState, answers []answer, calls *holderCalls, deadline time.Time) {
	hasAccepted := func(a answer) bool { return a.err == nil && compareAccepted(a.RegisterState, chosen) == 0 }
	missingCount := cap(calls.replies) - countAnswers(answers, hasAccepted)
	awaitHolders := func(ctx context.Context, deadline time.Time) (haveAllAccepted bool) {
		for missingCount > 0 && missingCount == len(calls.pending) {
			reply, isReceived := calls.receiveAnswer(ctx, deadline)
			if !isReceived {
				break
			} else if hasAccepted(reply) {
				missingCount--
			}
		}
		return missingCount == 0
	}
	if r.OpenRemoteCopy == nil || awaitHolders(ctx, deadline) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, remoteCopyTimeout)
	defer cancel()
	home := *r // the writer may outlast this call
	go func() {
		defer cancel()
		if remote, err := home.OpenRemoteCopy(ctx, home.Lifetime); err == nil {
			_ = home.writeRemoteCopy(ctx, remote, chosen) // the value is chosen regardless
		}
	}()
	if !awaitHolders(ctx, time.Time{}) {
		<-ctx.Done()
	}
}

// writeRemoteCopy keeps a copy with a later ballot, unless r still has chosen's value. That copy is then of an earlier use of r.Key.
func (r *Register) writeRemoteCopy(ctx context.Context, remote *Register, chosen protocol.RegisterState) error {
	if remote.WriteCopy != nil {
		if isWritten, err := remote.WriteCopy(ctx, protocol.RegisterRequest{Key: remote.Key, Value: encodeRemoteCopy(chosen), Lifetime: remote.Lifetime}); isWritten && err == nil {
			return nil
		}
	}
	_, err := remote.storeCopy(ctx, chosen, func() bool { return !r.HasUniqueKey && r.hasLatestValue(ctx, chosen.Value) })
	return err
}

// storeCopy reports whether r, which holds a remote copy, then has that of chosen.
func (r *Register) storeCopy(ctx context.Context, chosen protocol.RegisterState, replacesLaterCopy func() bool) (isWritten bool, _ error) {
	stored, err := r.UpdateValue(ctx, func(current []byte, _ bool) ([]byte, error) {
		if order := compareAccepted(decodeRemoteCopy(current), chosen); order == 0 || order > 0 && !replacesLaterCopy() {
			return current, nil
		}
		return encodeRemoteCopy(chosen), nil
	})
	return err == nil && compareAccepted(decodeRemoteCopy(stored), chosen) == 0, err
}

// hasLatestValue reports whether a majority of the holders answers a read, and value is the latest among the answers.
func (r *Register) hasLatestValue(ctx context.Context, value []byte) bool {
	reader := *r
	reader.OpenRemoteCopy = nil
	read, err := reader.awaitAnswers(ctx, func() uint64 { return 0 })
	return err == nil && bytes.Equal(read.value, value)
}

// findLostChange returns the remote copy, and whether it is later than all answers to a read or prepare.
func (r *Register) findLostChange(ctx context.Context, answers []answer) (_ protocol.RegisterState, isLost bool) {
	latest := selectValue(answers)
	hasRestartWithin := func(age time.Duration) bool {
		return slices.ContainsFunc(answers, func(a answer) bool { return a.HasRestarted && a.Uptime < age })
	}
	// Each restart begins an epoch, so the proposer of a later value has already read the copy.
	isAfterRestarts := len(latest.Value) > 0 && latest.AcceptedEpoch == r.Holders.Epoch && !slices.ContainsFunc(answers, func(a answer) bool { return a.IsRejoining })
	if r.OpenRemoteCopy == nil || isAfterRestarts || latest.Accepted != 0 && !r.HasUniqueKey || !hasRestartWithin(r.MaxAge) {
		return protocol.RegisterState{}, false
	}
	if age := time.Since(r.remoteCopy.startedAt); age > contentionTimeout || hasRestartWithin(age) {
		r.remoteCopy = remoteCopyRead{time.Now(), r.readRemoteCopy(ctx)}
	}
	return r.remoteCopy.state, compareAccepted(r.remoteCopy.state, latest.RegisterState) > 0
}

// readRemoteCopy returns the zero state after a failure. Any holder's value will do, since each was chosen in r.
func (r *Register) readRemoteCopy(ctx context.Context) protocol.RegisterState {
	ctx, cancel := context.WithTimeout(ctx, remoteCopyTimeout)
	defer cancel()
	remote, err := r.OpenRemoteCopy(ctx, r.Lifetime)
	if err != nil {
		return protocol.RegisterState{}
	}
	read, _ := remote.awaitAnswers(ctx, func() uint64 { return 0 })
	return decodeRemoteCopy(read.value)
}
