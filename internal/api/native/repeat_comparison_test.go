package native

import (
	"net/http"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/gateway/objects"
)

// contentSHA256Key is the CBOR key of the digest in an idempotency record.
const contentSHA256Key = 17

func (f *fixture) editIdempotencyRecord(edit func(fields map[int]cbor.RawMessage)) {
	opened, err := f.Objects.OpenRegister(f.t.Context(), deriveIdempotencyName(objects.DeriveRegisterKey("idempotency key", []byte(localKey))), idempotencyLifetime)
	require.NoError(f.t, err)
	_, err = opened.UpdateValue(f.t.Context(), func(current []byte, _ bool) ([]byte, error) {
		fields, err := objects.DecodeRecord[map[int]cbor.RawMessage](current, nil)
		edit(fields)
		return objects.EncodeRecord(fields), err
	})
	require.NoError(f.t, err)
}

func TestRepeatIsComparedByItsSHA256WithoutARead(t *testing.T) {
	f := newIdempotencyFixture(t)
	first := f.uploadWithKey()
	require.Equal(t, first.id, f.uploadWithKey().id)
	for _, store := range f.stores {
		require.Zero(t, store.diskReadCount.Load())
	}
	// The size, the CRC32C and the XXH64 are still equal, as after a crafted collision.
	require.Equal(t, http.StatusNoContent, f.sendWithToken(http.MethodDelete, first.path, nil).status)
	f.editIdempotencyRecord(func(fields map[int]cbor.RawMessage) { fields[contentSHA256Key] = objects.EncodeRecord([]byte("other")) })
	f.sendWithKey().requireError(t, http.StatusUnprocessableEntity, "idempotency_key_reused")
}

func TestRepeatOfARecordWithoutSHA256IsComparedByItsBytes(t *testing.T) {
	f := newIdempotencyFixture(t)
	first := f.uploadWithKey()
	f.editIdempotencyRecord(func(fields map[int]cbor.RawMessage) { delete(fields, contentSHA256Key) })
	require.Equal(t, first.id, f.uploadWithKey().id)
	require.Equal(t, http.StatusNoContent, f.sendWithToken(http.MethodDelete, first.path, nil).status)
	f.sendWithKey().requireError(t, http.StatusGone, "object_deleted")
}
