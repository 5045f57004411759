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
