package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/testing/fakegateway"
)

func TestGatewayRefusesACorruptUploadByItsDigest(t *testing.T) {
	store, cluster := startClient(t, 1, 0, client.Options{})
	var digest atomic.Value
	cluster.SetInterceptor(interceptFirst(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, r.Body)
		digest.Store(r.Header.Get("Content-Digest"))
		http.Error(w, `{"code": "digest_mismatch"}`, http.StatusBadRequest)
	}))
	content := []byte("123456789") // its CRC32C is e3069283
	requireContent(t, store, putContent(t, store, content), content)
	require.Equal(t, "crc32c=:4waSgw==:", digest.Load())
}

func TestFailedCheckKeepsAnEarlierCallsObject(t *testing.T) {
	store, cluster := startClient(t, 1, 0, client.Options{DisableDirectReads: true, DisableHedging: true})
	id := putContent(t, store, []byte("first"))
	for _, option := range []client.PutOption{client.WithIdempotencyKey("key"), client.WithUploadURL("/v1/uploads?signature=1")} {
		cluster.SetInterceptor(interceptFirst(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { fmt.Fprintf(w, `{"id": %q}`, id) }))
		_, err := store.Put(t.Context(), strings.NewReader("other"), "", option)
		requireContent(t, store, id, []byte("first"))
		require.ErrorIs(t, err, client.ErrChecksum)
	}
}

func TestContextEndsPutOfAStalledBody(t *testing.T) {
	store, _ := startClient(t, 1, 0, client.Options{})
	for _, size := range []int{1 << 20, 9 << 20} {
		ctx, cancel := context.WithCancel(t.Context())
		var hasTimedOut atomic.Bool
		_, err := store.Put(ctx, io.MultiReader(makeStream(makeContent(size)), readerFunc(func([]byte) (int, error) {
			cancel()
			select {
			case <-t.Context().Done():
			case <-time.After(10 * time.Second):
				hasTimedOut.Store(true)
			}
			return 0, io.EOF
		})), "")
		require.ErrorIs(t, err, context.Canceled)
		require.False(t, hasTimedOut.Load(), "Put waited for the body")
	}
}

// revocableBody fails its reads once isRevoked is set.
type revocableBody struct {
	*strings.Reader
	isRevoked atomic.Bool
}

func (b *revocableBody) ReadAt(buffer []byte, offset int64) (int, error) {
	if b.isRevoked.Load() {
		return 0, context.Canceled
	}
	return b.Reader.ReadAt(buffer, offset)
}

func TestCompleteResumableUploadNeedsNoFurtherRead(t *testing.T) {
	store, cluster := startClient(t, 1, 0, client.Options{})
	id, body := putContent(t, store, []byte("content")), &revocableBody{Reader: strings.NewReader("content")}
	cluster.SetInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		size, _ := io.Copy(io.Discard, r.Body)
		w.Header().Set("Location", "/v1/uploads/1")
		w.Header().Set("Upload-Offset", fmt.Sprint(size))
		if r.Method != http.MethodPost {
			body.isRevoked.Store(true)
			w.Header().Set("Haystore-Object-Id", string(id))
		}
		w.WriteHeader(http.StatusNoContent)
	})
	info, err := store.PutResumable(t.Context(), body, "")
	require.NoError(t, err)
	require.Equal(t, id, info.ID)
}

func TestResumableRepeatOfAnUploadURLReturnsTheFirstID(t *testing.T) {
	store, cluster := startClient(t, 1, 0, client.Options{})
	id := putContent(t, store, []byte("content"))
	cluster.SetInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if _, _ = io.Copy(io.Discard, r.Body); r.Header.Get("Tus-Resumable") != "" {
			fakegateway.WriteError(w, http.StatusConflict)
		} else {
			fmt.Fprintf(w, `{"id": %q}`, id)
		}
	})
	info, err := store.PutResumable(t.Context(), strings.NewReader("content"), "", client.WithUploadURL("/v1/uploads?signature=1"))
	require.NoError(t, err)
	require.Equal(t, id, info.ID)
}
