package client_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
)

func TestPutIsNotRepeatedForAnIDOfAnUnknownFormat(t *testing.T) {
	store, cluster := startClient(t, 1, 0, client.Options{})
	var uploadCount atomic.Int64
	cluster.SetInterceptor(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		uploadCount.Add(1)
		w.Header().Set("Location", "/v1/objects/later-format")
		w.WriteHeader(http.StatusCreated)
		_, _ = io.WriteString(w, `{"id":"later-format"}`)
	})
	_, err := store.Put(t.Context(), strings.NewReader("content"), "")
	require.EqualValues(t, 1, uploadCount.Load())
	require.ErrorContains(t, err, "later-format")
	require.NotErrorIs(t, err, client.ErrUnavailable)
}
