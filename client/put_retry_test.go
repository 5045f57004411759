package client_test

import (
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

func TestOnlyASuccessfulPutConsumesAFile(t *testing.T) {
	store, cluster := startClient(t, 1, 0, client.Options{MaxAttempts: 1})
	body := strings.NewReader("content")
	cluster.SetInterceptor(refuseRequest("0"))
	_, err := store.Put(t.Context(), body, "")
	require.ErrorIs(t, err, client.ErrUnavailable)
	_, err = store.PutResumable(t.Context(), body, "")
	require.ErrorIs(t, err, client.ErrUnavailable)
	cluster.SetInterceptor(nil)
	info, err := store.Put(t.Context(), body, "")
	require.NoError(t, err)
	requireContent(t, store, info.ID, []byte("content"))
	require.Zero(t, body.Len())
}

func TestIDThatChangedInTransitIsNotReturned(t *testing.T) {
	store, cluster := startClient(t, 1, 0, client.Options{})
	issuedID, corruptID := fakegateway.FormatID(0, []byte("content")), fakegateway.FormatID(1, []byte("content"))
	var isIntact atomic.Bool
	cluster.SetInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, r.Body)
		if r.URL.Path == "/v1/uploads" {
			w.Header().Set("Location", "/v1/uploads/1")
			w.Header().Set("Upload-Offset", "0")
			return
		}
		id := issuedID
		if !isIntact.Swap(true) {
			id = corruptID
		}
		w.Header().Set("Location", "/v1/objects/"+issuedID)
		w.Header().Set("Upload-Offset", "7")
		w.Header().Set("Haystore-Object-Id", id)
		fmt.Fprintf(w, `{"id": %q}`, id)
	})
	info, err := store.Put(t.Context(), strings.NewReader("content"), "")
	require.NoError(t, err)
	require.EqualValues(t, issuedID, info.ID)
	isIntact.Store(false)
	info, err = store.PutResumable(t.Context(), strings.NewReader("content"), "")
	require.NoError(t, err)
	require.EqualValues(t, issuedID, info.ID)
}

func TestLargeUploadWaitsOnlyForALiveGateway(t *testing.T) {
	store, cluster := startClient(t, 1, 0, client.Options{StallTimeout: time.Second, MaxAttempts: 1})
	probes := make(chan struct{}, 100)
	cluster.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.URL.Path == "/healthz" {
			probes <- struct{}{}
			return
		}
		next.ServeHTTP(w, r)
		for range 2 { // the reply is sent when the handler returns
			select {
			case <-probes:
			case <-r.Context().Done():
			}
		}
	})
	putContent(t, store, makeContent(20<<20))
	cluster.SetInterceptor(stallRequest)
	_, err := store.Put(t.Context(), makeStream(makeContent(20<<20)), "")
	require.ErrorContains(t, err, "StallTimeout")
}
