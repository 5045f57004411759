package client_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/testing/fakegateway"
)

var acceptedID, refusedID = client.ID(fakegateway.FormatID(0, nil)), client.ID(fakegateway.FormatID(1, nil))

// overloadedGateway refuses the first refusalLimit requests for refusedID.
type overloadedGateway struct {
	refusalLimit             int64
	attemptCount, batchCount atomic.Int64
}

func (g *overloadedGateway) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Header.Get("Priority") == "u=7" {
		g.batchCount.Add(1)
	}
	if strings.HasSuffix(r.URL.Path, string(refusedID)) && g.attemptCount.Add(1) <= g.refusalLimit {
		body := io.NopCloser(strings.NewReader(`{"code":"overloaded"}`))
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Header: http.Header{"Retry-After": {"1"}}, Body: body}, nil
	}
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

func newOverloadedClient(t *testing.T, refusalLimit int64) (*client.Client, *overloadedGateway) {
	gateway := &overloadedGateway{refusalLimit: refusalLimit}
	store, err := client.New(client.Options{URLs: []string{"http://gateway"}, Transport: gateway})
	require.NoError(t, err)
	return store, gateway
}

func TestOnlyAnswersRefillTheRetryBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, gateway := newOverloadedClient(t, 1e6)
		countRetries := func() int64 {
			const callCount = 200
			for range callCount {
				require.ErrorIs(t, store.Delete(t.Context(), refusedID), client.ErrUnavailable)
			}
			return gateway.attemptCount.Swap(0) - callCount
		}
		require.EqualValues(t, 100, countRetries())
		require.Zero(t, countRetries())
		for range 50 {
			require.NoError(t, store.Delete(t.Context(), acceptedID))
		}
		require.EqualValues(t, 10, countRetries())
		require.Zero(t, gateway.batchCount.Load())
	})
}

func TestBatchCallRetriesOnlyWhileOtherCallsAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, gateway := newOverloadedClient(t, 300)
		ctx, deleted := client.WithBatchPriority(t.Context()), make(chan error, 1)
		require.ErrorContains(t, store.Delete(ctx, refusedID), "after 8 attempts")
		go func() { deleted <- store.Delete(ctx, refusedID) }()
		for ; len(deleted) == 0; time.Sleep(time.Second) {
			require.NoError(t, store.Delete(t.Context(), acceptedID))
		}
		require.NoError(t, <-deleted)
		require.EqualValues(t, 301, gateway.batchCount.Load())
	})
}

// overloadedHeadGateway completes tus uploads of "content". It refuses the first PATCH and refusalCount HEAD requests for load.
type overloadedHeadGateway struct{ refusalCount, headCount, patchCount atomic.Int64 }

func (g *overloadedHeadGateway) RoundTrip(r *http.Request) (*http.Response, error) {
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Location": {"/v1/uploads/1"}, "Upload-Offset": {"0"}}, Body: http.NoBody}
	switch {
	case r.Method == http.MethodPost:
		return response, nil
	case r.Method == http.MethodPatch:
		g.patchCount.Add(1)
		_, _ = io.Copy(io.Discard, r.Body)
	case g.headCount.Add(1)%(g.refusalCount.Load()+1) == 0:
		response.Header.Set("Upload-Offset", "7")
		response.Header.Set("Haystore-Object-Id", fakegateway.FormatID(0, []byte("content")))
		return response, nil
	}
	response.StatusCode, response.Header = http.StatusServiceUnavailable, http.Header{"Retry-After": {"1"}, "Haystore-Overloaded": {"1"}}
	return response, nil
}

func TestRetryBudgetCoversHeadButNoUploadThatMayBeStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &overloadedHeadGateway{}
		gateway.refusalCount.Store(1e6)
		store, err := client.New(client.Options{URLs: []string{"http://gateway"}, Transport: gateway})
		require.NoError(t, err)
		for range 100 {
			_, err := store.Head(t.Context(), refusedID)
			require.ErrorIs(t, err, client.ErrUnavailable)
			require.ErrorIs(t, store.CheckExistence(t.Context(), refusedID), client.ErrUnavailable)
		}
		require.EqualValues(t, 300, gateway.headCount.Swap(0))

		gateway.refusalCount.Store(2)
		_, err = store.PutResumable(t.Context(), strings.NewReader("content"), "")
		require.NoError(t, err)
		require.EqualValues(t, 1, gateway.patchCount.Load())
	})
}
