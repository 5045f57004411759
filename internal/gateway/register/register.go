package register

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// firstBallot was shared by the proposers of cluster version 2. A value is chosen in it only if every holder accepts it.
	firstBallot = 1
	// operationTimeout is how long an operation starts new rounds while no majority answers.
	operationTimeout = 1500 * time.Millisecond
	// CallTimeout covers a new connection across a slow link, and a sync.
	CallTimeout = 4 * time.Second
	// contentionTimeout is how long an operation starts new rounds while other proposers preempt it.
	contentionTimeout = 8 * time.Second
	// maxRelayedPrepareAge exceeds the append of an image.
	maxRelayedPrepareAge = 250 * time.Millisecond
	maxBackoff           = 250 * time.Millisecond
)

// ErrNoQuorum means that a majority of the holders did not answer or agree in time. A change may have happened.
var ErrNoQuorum = errors.New("a majority of the register's holders did not answer")

var errAmbiguousUptime = errors.New("the call's latency hides whether the holder was running at start")

var errLayoutBehind = errors.New("the holder lacks the layout of the current epoch")

// Register is a handle of one register, for one goroutine at a time.
type Register struct {
	// WasUnusedAtSiteLoss makes CheckLoss ignore the loss of the site.
	WasUnusedAtSiteLoss bool

	Key protocol.RegisterKey
	// Holders is replaced when a holder knows a later epoch.
	Holders protocol.RegisterHolders
	// Lifetime is how long the holders keep the register after a change.
	Lifetime time.Duration
	Calls    *HolderBatcher
	// Relay, unless nil, sends protocol.RelayRegister. Holders may then be empty before the first read or change.
	Relay func(context.Context, protocol.RegisterRequest) (protocol.RelayedAnswers, error)
	// WriteCopy, unless nil, sends protocol.WriteRegisterCopy. It is for a register that holds a remote copy.
	WriteCopy func(context.Context, protocol.RegisterRequest) (isWritten bool, _ error)
	// Locate sends protocol.LocateRegister.
	Locate func(context.Context, cluster.Endpoint, protocol.RegisterKey) (protocol.RegisterHolders, error)
	// OpenRemoteCopy, unless nil, returns the register in the other site for changes that a holder has missed.
	OpenRemoteCopy func(_ context.Context, lifetime time.Duration) (*Register, error)
	// MaxAge bounds the time since the register's last change. A holder's earlier restart has lost none.
	MaxAge time.Duration
	// HasUniqueKey is set if Key is never used again after the register's expiry. Otherwise a remote copy may be of an
	// earlier use, whose ballots are unrelated, and replaces no value.
	HasUniqueKey bool

	remoteCopy    remoteCopyRead
	highestBallot uint64
	// preparedAt is when the last read or prepare began, and restart is what its answers leave unverified.
	preparedAt time.Time
	restart    unverifiedRestart
	// prepared is the result of PrepareUpdate, until UpdateValue uses it.
	prepared *phase
}

// ReadValue returns the chosen value, which is empty for an unused register.
func (r *Register) ReadValue(ctx context.Context) ([]byte, error) {
	read, err := r.awaitAnswers(ctx, func() uint64 { return 0 })
	if err != nil || read.isChosen || len(read.value) == 0 {
		return read.value, err
	}
	return r.UpdateValue(ctx, func(current []byte, _ bool) ([]byte, error) { return current, nil })
}

// HasCompleteHistory reports whether the register cannot have lost a change since start, other than by expiry: it has
// had the holders of initial throughout, and none has restarted. It returns an error if that depends on a holder that fails.
func (r *Register) HasCompleteHistory(ctx context.Context, initial protocol.RegisterHolders, start time.Time) (isComplete bool, err error) {
	epoch := initial.Epoch
	if r.Holders.Epoch < epoch {
		return false, errStaleHolders
	} else if !slices.Equal(r.Holders.Quorums[0].Holders, initial.Quorums[0].Holders) {
		return false, nil
	}
	ageAtCall := time.Since(start)
	replies := startCalls(r.Calls, r.Holders.Quorums[:1], protocol.RegisterRequest{Key: r.Key, Epoch: r.Holders.Epoch}, nil).replies
	for range cap(replies) {
		select {
		case reply := <-replies:
			switch hasLaterEpoch := r.Holders.Epoch > epoch; {
			case reply.err != nil:
				err = reply.err
			case reply.Uptime < ageAtCall:
				return false, nil
			case hasLaterEpoch && (reply.LayoutEpoch == 0 || reply.HoldingEpoch > epoch):
				return false, nil
			case hasLaterEpoch && reply.LayoutEpoch < r.Holders.Epoch:
				err = errLayoutBehind
			case reply.Uptime < time.Since(start):
				err = errAmbiguousUptime
			}
		case <-ctx.Done():
			return false, context.Cause(ctx)
		}
	}
	return err == nil, err
}

// PrepareUpdate checks that the holders answer, and saves the next UpdateValue a round trip. It returns the latest
// value, which may be that of a change that then fails.
func (r *Register) PrepareUpdate(ctx context.Context) ([]byte, error) {
	prepared, err := r.awaitAnswers(ctx, r.generateBallot)
	r.prepared = &prepared
	return prepared.value, err
}

func (r *Register) awaitAnswers(ctx context.Context, getBallot func() uint64) (answered phase, err error) {
	err = retryRounds(ctx, func() (phase, bool) {
		answered = r.callHolders(ctx, getBallot(), nil)
		return answered, answered.isAnswered || answered.isChosen
	})
	return answered, err
}

func (r *Register) generateBallot() uint64 { return (r.highestBallot>>40+1)<<40 | rand.Uint64N(1<<40) }

// Change returns the next value of a register, which is empty only if current is. It may be called several times,
// also with its own earlier result. isOnMajority is set if current is known to be chosen.
type Change func(current []byte, isOnMajority bool) ([]byte, error)

// UpdateValue applies change atomically and returns its result. If change fails, the value that it saw is chosen.
func (r *Register) UpdateValue(ctx context.Context, change Change) (next []byte, changeErr error) {
	err := retryRounds(ctx, func() (phase, bool) {
		prepared := r.takePrepared(ctx)
		if !prepared.isGranted && !prepared.isChosen {
			return prepared, false
		}
		if next, changeErr = change(prepared.value, prepared.isChosen); changeErr != nil {
			next = prepared.value
		}
		isSettled := bytes.Equal(next, prepared.value) && (prepared.isChosen || len(next) == 0)
		if isSettled || !prepared.isGranted {
			return prepared, isSettled
		}
		accepted := r.callHolders(ctx, prepared.ballot, next)
		return accepted, accepted.isGranted
	})
	if err != nil {
		return nil, err
	}
	return next, changeErr
}

// takePrepared prepares a ballot, unless PrepareUpdate has promises that are far from their expiry. If a holder
// did not answer, it reads again: HasCompleteHistory would need that holder to settle a value proposed from a stale read.
// Across the link that costs a round trip, so there it keeps a prepare that is younger than maxRelayedPrepareAge.
func (r *Register) takePrepared(ctx context.Context) phase {
	prepared, isRecent := r.prepared, r.Relay != nil && time.Since(r.preparedAt) < maxRelayedPrepareAge
	if r.prepared = nil; prepared != nil && prepared.isGranted && (prepared.hasAllAnswers || isRecent) && time.Now().Before(prepared.usableUntil) {
		return *prepared
	}
	return r.callHolders(ctx, r.generateBallot(), nil)
}

// retryRounds calls runRound until it is done. The random delay grows with the duration of a round, so that
// contending proposers take turns on any link and disk.
func retryRounds(ctx context.Context, runRound func() (last phase, isDone bool)) error {
	startedAt := time.Now()
	for answeredAt, roundCount := startedAt, 0; ; roundCount++ {
		roundStart := time.Now()
		last, isDone := runRound()
		backoff := min(time.Millisecond<<min(roundCount, 10), maxBackoff)
		switch {
		case isDone:
			return nil
		case last.isAnswered || last.isRedirected:
			answeredAt, backoff = time.Now(), min(backoff+time.Since(roundStart)<<min(roundCount, 6), operationTimeout)
		case errcode.GetCode(last.err) == errcode.LinkDown:
			return last.err
		case errcode.GetCode(last.err) == errcode.Overloaded || time.Since(answeredAt) >= operationTimeout:
			return errors.Join(ErrNoQuorum, last.err)
		}
		if wakeup.Sleep(ctx, rand.N(backoff)); ctx.Err() != nil || time.Since(startedAt) >= contentionTimeout {
			return errors.Join(ErrNoQuorum, context.Cause(ctx))
		}
	}
}
