package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusedKeysStopCostingAnAppend(t *testing.T) {
	f := newSlotFixture(t)
	f.fillRegisterTables(idempotencyLifetime)
	for range 3 {
		f.sendWithKey().requireError(t, http.StatusServiceUnavailable, "idempotency_key_unavailable")
	}
	require.EqualValues(t, 1, f.fakeWriter.appendCount.Load())
}
