package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/objectid"
)

func TestFailedDownloadWrapsNoEOF(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Range") != "" {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Content-Length", "10")
		_, _ = io.WriteString(w, "photo")
	}))
	defer server.Close()
	// The first attempt's body is truncated, and the second gets no response.
	for _, maxAttempts := range []int{1, 2} {
		store, err := New(Options{URLs: []string{server.URL}, MaxAttempts: maxAttempts, DisableDirectReads: true})
		require.NoError(t, err)
		reader, err := store.Get(t.Context(), ID(objectid.ID{Size: 10}.String()))
		require.NoError(t, err)
		_, err = io.ReadAll(reader)
		require.ErrorIs(t, err, ErrUnavailable)
		require.NotErrorIs(t, err, io.EOF)
		require.NotErrorIs(t, err, io.ErrUnexpectedEOF)
		require.NoError(t, reader.Close())
	}
}
