package native

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

func TestRefusedKeysStopCostingAnAppend(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.fillRegisterTables(idempotencyLifetime)
	for range 3 {
		f.sendWithKey().requireError(t, http.StatusServiceUnavailable, "idempotency_key_unavailable")
	}
	require.EqualValues(t, 1, f.fakeWriter.appendCount.Load())
}

func TestKeyIsReportedUnusedOnlyIfMostOfItsHoldersAreFull(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.fillRegisterTables(idempotencyLifetime)
	f.stores[0].registerFault.Store(new(registerFault(failAllCalls)))
	require.Contains(t, string(f.sendWithKey().body), `"key_unused":true`)
	f.stores[1].registerFault.Store(new(registerFault(func(protocol.RegisterRequest, func() error) error {
		return errcode.Errorf(errcode.Overloaded, "injected overload")
	})))
	refused := f.sendWithKey()
	refused.requireError(t, http.StatusServiceUnavailable, "idempotency_key_unavailable")
	require.NotContains(t, string(refused.body), "key_unused")
}
