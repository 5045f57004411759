package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
)

func (f *fixture) uploadWithKey() (stored object, isRecorded bool) {
	created := f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader("12"), headerIdempotencyKey, "key")
	return f.parseCreated(created, []byte("12")), created.header.Get(headerIdempotency) == ""
}

func TestKeyWithoutAMajorityNeitherFailsTheUploadNorReturnsADiscardedID(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	holders := register.ChooseHolders(objects.DeriveRegisterKey("idempotency key", []byte("key")), f.routes.ListNodes())
	tables := map[*fakeStore]*register.Table{}
	for _, store := range f.stores {
		tables[store] = register.NewTable(1<<20, time.Now(), nil)
	}
	for store, table := range tables {
		_, err := table.ServeRequest(t.Context(), protocol.RegisterRequest{}) // waits until a new table answers
		if require.NoError(t, err); store.node.Endpoint == holders[0] {
			store.registers.Store(table)
		}
	}
	discarded, isRecorded := f.uploadWithKey()
	require.False(t, isRecorded)
	f.requireContent(discarded)

	// To the gateway this looks like a deleted duplicate, whose winner the other two holders have lost.
	f.pushTombstone(discarded.id.Needle)
	for store, table := range tables {
		if store.node.Endpoint == holders[1] {
			store.registers.Store(table)
		}
	}
	stored, isRecorded := f.uploadWithKey()
	require.True(t, isRecorded)
	f.requireContent(stored)
}
