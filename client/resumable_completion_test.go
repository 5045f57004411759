package client_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/testing/fakegateway"
)

func TestPutResumableWaitsOnlyForACompletionThatAdvances(t *testing.T) {
	for renewalStep, expectedPatchCount := range map[int32]int32{1: 1, 0: 2} {
		t.Run(fmt.Sprint("renewalStep=", renewalStep), func(t *testing.T) {
			store, cluster := startClient(t, 1, 0, client.Options{MaxAttempts: 2})
			id := putContent(t, store, []byte("content"))
			var patchCount, renewalCount atomic.Int32
			cluster.SetInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
				_, _ = io.Copy(io.Discard, r.Body)
				w.Header().Set("Location", "/v1/uploads/1")
				w.Header().Set("Upload-Offset", "0")
				switch {
				case r.Method == http.MethodPost:
				case r.Method == http.MethodPatch && patchCount.Add(1) == 1:
					fakegateway.WriteError(w, http.StatusServiceUnavailable) // a balancer's timeout
				case r.Method == http.MethodHead && renewalCount.Load() < 3 && patchCount.Load() == 1:
					w.Header().Set("Haystore-Completion", fmt.Sprint(renewalCount.Add(renewalStep)))
				default:
					w.Header().Set("Upload-Offset", "7")
					w.Header().Set("Haystore-Object-Id", string(id))
				}
			})
			info, err := store.PutResumable(t.Context(), strings.NewReader("content"), "")
			require.NoError(t, err)
			require.Equal(t, id, info.ID)
			require.Equal(t, expectedPatchCount, patchCount.Load())
		})
	}
}

// A gateway completes an empty tus upload at its creation, so a repeated creation would store a second object.
func TestPutResumableRepeatsAnEmptyFileUnderOneKey(t *testing.T) {
	store, cluster := startClient(t, 1, 0, client.Options{MaxAttempts: 2})
	keys := make(chan string, 2)
	cluster.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if keys <- r.Header.Get("Idempotency-Key"); len(keys) == 1 {
			panic(http.ErrAbortHandler)
		}
		next.ServeHTTP(w, r)
	})
	_, err := store.PutResumable(t.Context(), strings.NewReader(""), "", client.WithIdempotencyKey("ignored"))
	firstKey := <-keys
	require.NotContains(t, []string{"", "ignored"}, firstKey)
	require.NoError(t, err)
	require.Equal(t, firstKey, <-keys)
}
