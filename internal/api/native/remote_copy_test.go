package native

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/protocol"
)

// The fixture's stores hold the registers of both sites, so the test keeps the remote copy through their rollback.
func TestKeyThatAHolderHasMissedSurvivesTwoOldLogs(t *testing.T) {
	f := newIdempotencyFixture(t)
	key := objects.DeriveRegisterKey("idempotency key", []byte(localKey))
	remote := protocol.RegisterEntry{Key: objects.DeriveRegisterKey("remote copy", key[:])}
	f.stores[0].registerFault.Store(new(registerFault(failAllCalls)))
	first := f.uploadWithKey()
	var err error
	remote.State, err = f.stores[1].serveRegister(t.Context(), protocol.RegisterRequest{Key: remote.Key, Epoch: 1})
	require.NoError(t, err)
	f.resetRegisters()
	for _, store := range f.stores[:3] {
		_, err = store.registers.Load().ServeTransfer(t.Context(), protocol.RegisterTransfer{Epoch: 1, Entries: []protocol.RegisterEntry{remote}})
		require.NoError(t, err)
	}
	f.setRegisterFault(nil)
	f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader("34"), headerIdempotencyKey, localKey).requireError(t, http.StatusUnprocessableEntity, "idempotency_key_reused")
	require.Equal(t, first.id, f.uploadWithKey().id)
}
