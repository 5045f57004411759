package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSearchForALiveNodeEndsWithACancelledContext(t *testing.T) {
	node := httptest.NewServer(http.NotFoundHandler())
	defer node.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := (&Client{http: node.Client()}).findLiveNode(ctx, &nodeGroup{urls: []string{node.URL, node.URL}})
	require.ErrorIs(t, err, context.Canceled)
}
