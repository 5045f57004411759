package register

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

func (s *site) newRelay() *Relay {
	return &Relay{Table: s.nodes["0"].table.Load(), Calls: s.getBatcher(), Locate: bindCall(s, (*Table).LocateHolders)}
}

// openRelayedRegister returns a register without holders whose relay is node "0", and the count of the proposer's calls.
func (s *site) openRelayedRegister() (*Register, *atomic.Int32) {
	r, callCount := s.openRegister(0), new(atomic.Int32)
	relay, callHolder := s.newRelay(), r.Calls.CallOne
	r.Holders = protocol.RegisterHolders{}
	r.Calls.CallOne = func(ctx context.Context, holder cluster.Endpoint, request protocol.RegisterRequest) (protocol.RegisterState, error) {
		callCount.Add(1)
		return callHolder(ctx, holder, request)
	}
	r.Relay = func(ctx context.Context, request protocol.RegisterRequest) (protocol.RelayedAnswers, error) {
		callCount.Add(1)
		return relay.ServeRequest(ctx, request)
	}
	return r, callCount
}

func TestRelayedChangeTakesTwoCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.settleLayout()
		r, callCount := s.openRelayedRegister()
		_, err := setOnce(t.Context(), r, "first")
		require.NoError(t, err)
		require.EqualValues(t, 2, callCount.Load())
		s.requireValues(t, 1, "second", "first")
	})
}

func TestRelayMovesNoAcceptIntoALaterEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.settleLayout()
		r, _ := s.openRelayedRegister()
		r.highestBallot = 1 << 50 // exceeds the ballot of the other proposer
		_, err := r.PrepareUpdate(t.Context())
		require.NoError(t, err)
		s.addNodes(holderCount)
		for name := range holderCount {
			s.nodes[fmt.Sprint(name)].IsDraining = true
		}
		s.settleLayout()
		s.requireValues(t, 1, "first", "first")
		chosen, err := setOnce(t.Context(), r, "second")
		require.NoError(t, err)
		require.Equal(t, "first", chosen)
	})
}

func TestProposersAgreeDespiteLostRepliesOfTheRelay(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t, seed)
			s.settleLayout()
			s.nodes["2"].isSilent.Store(seed%2 == 0)
			chosen, errs := make([]string, 3), make([]error, 3)
			var proposers sync.WaitGroup
			for index := range chosen {
				r, _ := s.openRelayedRegister()
				callRelay := r.Relay
				r.Relay = func(ctx context.Context, request protocol.RegisterRequest) (protocol.RelayedAnswers, error) {
					relayed, err := callRelay(ctx, request)
					if s.drawNumber(3) == 0 {
						return protocol.RelayedAnswers{}, errors.New("injected loss of the reply")
					}
					return relayed, err
				}
				proposers.Go(func() { chosen[index], errs[index] = setOnce(t.Context(), r, fmt.Sprint(index)) })
			}
			proposers.Wait()
			require.NoError(t, errors.Join(errs...), "seed %d", seed)
			require.Len(t, slices.Compact(chosen), 1, "seed %d", seed)
		})
	}
}
