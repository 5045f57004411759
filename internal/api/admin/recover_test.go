package admin

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
)

func TestRecoveryIsNotRepeatedAfterALostResponse(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			requestCount.Add(1)
			panic(http.ErrAbortHandler)
		}
	}))
	defer server.Close()
	var description clusterfile.Cluster
	for _, url := range []string{"http://127.0.0.1:0", server.URL, server.URL} {
		description.Sites = append(description.Sites, clusterfile.Site{Nodes: []clusterfile.Process{{URL: url}}})
	}
	_, err := NewClient(&description).RecoverObjects(t.Context(), []string{"id"})
	require.EqualValues(t, 1, requestCount.Load())
	require.ErrorContains(t, err, "outcome is unknown")
}
