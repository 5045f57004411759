package client_test

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/testing/fakegateway"
)

func TestCustomTransportReturnsTheStoredGzipBytes(t *testing.T) {
	store, cluster := startClient(t, 1, 0, client.Options{Transport: &http.Transport{}, MaxAttempts: 1})
	var stored bytes.Buffer
	require.NoError(t, gzip.NewWriter(&stored).Close())
	id := putContent(t, store, stored.Bytes())
	cluster.SetInterceptor(fakegateway.AlterResponse(func(response *httptest.ResponseRecorder) { response.Header().Set("Content-Encoding", "gzip") }))
	content, err := readAll(store.Get(t.Context(), id))
	require.NoError(t, err)
	require.Equal(t, stored.Bytes(), content)
}
