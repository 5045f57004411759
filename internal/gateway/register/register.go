package register

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// firstBallot needs no prepare. Any proposer may use it, and a value is chosen in it only if every holder accepts it.
	firstBallot = 1
	// operationTimeout covers a new connection and several round trips across the link.
	operationTimeout = 1500 * time.Millisecond
	// lastHolderTimeout is how long the last holder may take after a majority has answered.
	lastHolderTimeout = 20 * time.Millisecond
)

// ErrNoQuorum means that a majority of the holders did not answer or agree in time. A change may have happened.
var ErrNoQuorum = errors.New("a majority of the register's holders did not answer")

// Register is a handle of one register.
type Register struct {
	Key     protocol.RegisterKey
	Holders []cluster.Endpoint
	// Lifetime is how long the holders keep the register after a change.
	Lifetime time.Duration
	// IsDurable makes each holder sync a value before it confirms it.
	IsDurable bool
	// Call sends protocol.AccessRegister.
	Call func(context.Context, cluster.Endpoint, protocol.RegisterRequest) (protocol.RegisterState, error)
}

// ReadValue returns the latest value, which is empty for an unused register. It may be that of a change that then fails.
func (r Register) ReadValue(ctx context.Context) ([]byte, error) {
	states, _ := r.callHolders(ctx, time.Now().Add(operationTimeout), protocol.RegisterRequest{})
	if !r.isMajority(len(states)) {
		return nil, ErrNoQuorum
	}
	value, _ := selectValue(states, nil)
	return value, nil
}

// Change returns the next value of a register, which must not be empty. It may be called several times. isOnMajority
// is false for a value that a lost holder may have seen overruled.
type Change func(current []byte, isOnMajority bool) ([]byte, error)

// UpdateValue applies change atomically and returns its result. initial, if set, is change's result for an unused
// register, which then takes one round trip instead of two.
func (r Register) UpdateValue(ctx context.Context, initial []byte, change Change) ([]byte, error) {
	deadline, highest := time.Now().Add(operationTimeout), uint64(0)
	var states []protocol.RegisterState
	if initial != nil {
		if states, highest = r.callHolders(ctx, deadline, protocol.RegisterRequest{Ballot: firstBallot, Value: initial}); len(states) == max(len(r.Holders), 1) {
			return initial, nil
		}
	}
	for backoff := time.Millisecond; time.Now().Before(deadline) && ctx.Err() == nil; backoff *= 2 {
		start, ballot := time.Now(), (highest>>40+1)<<40|rand.Uint64N(1<<40)
		if states, highest = r.callHolders(ctx, deadline, protocol.RegisterRequest{Ballot: ballot}); r.isMajority(len(states)) {
			current, count := selectValue(states, initial)
			next, err := change(current, r.isMajority(count))
			if err != nil {
				return nil, err
			}
			// Two holders may have logged initial. If they then lost next in a crash, initial would count as chosen.
			r.IsDurable = r.IsDurable || initial != nil && !bytes.Equal(next, initial)
			if states, highest = r.callHolders(ctx, deadline, protocol.RegisterRequest{Ballot: ballot, Value: next}); r.isMajority(len(states)) {
				return next, nil
			}
		}
		wakeup.Sleep(ctx, min(rand.N(backoff+time.Since(start)), time.Until(deadline)))
	}
	return nil, ErrNoQuorum
}

func (r Register) isMajority(count int) bool { return 2*count > len(r.Holders) }

// selectValue returns the value of the highest ballot, and how many states have it. Only firstBallot can have several.
// Then the commonest one wins, and else one other than own, which a holder may have accepted after losing its memory.
func selectValue(states []protocol.RegisterState, own []byte) (value []byte, count int) {
	countValue := func(value []byte) (count int) {
		for _, state := range states {
			if bytes.Equal(state.Value, value) {
				count++
			}
		}
		return count
	}
	best := states[0]
	for _, state := range states[1:] {
		order := cmp.Or(cmp.Compare(state.Accepted, best.Accepted), cmp.Compare(countValue(state.Value), countValue(best.Value)))
		if order > 0 || order == 0 && bytes.Equal(best.Value, own) {
			best = state
		}
	}
	return best.Value, countValue(best.Value)
}

// callHolders returns the states of the holders that granted request, and the highest ballot that any has promised.
// A late holder still gets the request.
func (r Register) callHolders(ctx context.Context, deadline time.Time, request protocol.RegisterRequest) (granted []protocol.RegisterState, highest uint64) {
	request.Key, request.Lifetime, request.IsDurable = r.Key, r.Lifetime, r.IsDurable && request.Value != nil
	answers := make(chan *protocol.RegisterState, len(r.Holders))
	for _, holder := range r.Holders {
		go func() {
			callCtx, cancel := context.WithDeadline(context.Background(), deadline)
			defer cancel()
			if state, err := r.Call(callCtx, holder, request); err == nil {
				answers <- &state
			} else {
				answers <- nil
			}
		}()
	}
	var expired <-chan time.Time
	answerCount := 0
	for range r.Holders {
		select {
		case state := <-answers:
			if state == nil {
				continue
			}
			highest = max(highest, state.Promised)
			if request.Ballot == 0 || state.Promised == request.Ballot && (request.Value == nil || bytes.Equal(state.Value, request.Value)) {
				granted = append(granted, *state)
			}
			if answerCount++; r.isMajority(answerCount) && expired == nil {
				expired = time.After(lastHolderTimeout)
			}
		case <-expired:
			return granted, highest
		case <-ctx.Done():
			return granted, highest
		}
	}
	return granted, highest
}
