package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/objectid"
)

func TestDeleteBatchWaitsASecondAfterARetryableResult(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"results": [{"status": 503}]}`)
	}))
	defer server.Close()
	store, err := New(Options{URLs: []string{server.URL}, MaxAttempts: 2})
	require.NoError(t, err)
	startedAt := time.Now()
	require.ErrorIs(t, store.DeleteBatch(t.Context(), []ID{ID(objectid.ID{}.String())})[0], ErrUnavailable)
	require.GreaterOrEqual(t, time.Since(startedAt), time.Second)
}
