package native

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// stopMonotonicClock restarts the gateway, so that only advanceClock adds to the duration of a proposal.
func (f *fixture) stopMonotonicClock() (advanceClock func(time.Duration)) {
	var now atomic.Int64
	now.Store(int64(f.Clock.Now()))
	f.restartWithOptions(func(options *gateway.Options) {
		options.Clock.ReadInstant = func() clock.Instant { return clock.Instant(now.Load()) }
	})
	return func(duration time.Duration) { now.Add(int64(duration)) }
}

// loseProposal has an upload with other content overtake the first accept of append 0. It calls afterWinner before that accept arrives.
func (f *fixture) loseProposal(holders []*fakeStore, afterWinner func()) {
	var firstAccept atomic.Pointer[protocol.RegisterRequest]
	overtake := sync.OnceFunc(func() {
		prepare := *firstAccept.Load()
		prepare.Value = nil
		for _, store := range holders { // so that the winner uses a higher ballot
			_, _ = store.registers.Load().ServeRequest(f.t.Context(), prepare)
		}
		f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader("34"), headerIdempotencyKey, localKey)
		afterWinner()
	})
	for _, store := range holders {
		store.registerFault.Store(new(registerFault(func(request protocol.RegisterRequest, serve func() error) error {
			if len(request.Value) > 0 && (firstAccept.CompareAndSwap(nil, &request) || firstAccept.Load().Ballot == request.Ballot) {
				overtake()
			}
			return serve()
		})))
	}
	f.sendWithKey().requireError(f.t, http.StatusUnprocessableEntity, "idempotency_key_reused")
}

func TestRefusedProposalIsDiscardedWhileAHolderIsDown(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.stopMonotonicClock()
	f.stores[0].registerFault.Store(new(registerFault(failAllCalls)))
	f.loseProposal(f.stores[1:3], func() {})
	waittest.WaitUntil(t, "the refused object is discarded", func() bool { return f.isAppendDeleted(0) })
	require.False(t, f.isAppendDeleted(1))
}

func TestRefusedProposalIsDiscardedAfterItsHoldersRestart(t *testing.T) {
	f := newIdempotencyFixture(t)
	advanceClock := f.stopMonotonicClock()
	f.loseProposal(f.stores[:3], func() {
		for _, store := range f.stores[:3] {
			entry, restarted := protocol.RegisterEntry{Key: objects.DeriveRegisterKey("idempotency key", []byte(localKey))}, f.newReadyTable()
			entry.State, _ = store.registers.Load().ServeRequest(t.Context(), protocol.RegisterRequest{Key: entry.Key, Epoch: 1})
			_, _ = restarted.ServeTransfer(t.Context(), protocol.RegisterTransfer{Epoch: 1, Entries: []protocol.RegisterEntry{entry}})
			store.registers.Store(restarted)
		}
		advanceClock(register.RestartVoteDelay)
	})
	f.waitUntilSettled()
	knownbug.ExpectFailure(t, "refused-upload-keeps-object", func(t require.TestingT) { require.True(t, f.isAppendDeleted(0)) })
}
