package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoverySinceFailsForAnUnregisteredNode(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"problem": "no delete history", "sites": [{"name": "a"}, {"name": "b", "unregistered_nodes": ["b-1"]}]}`)
	}))
	defer server.Close()
	_, _, err := startClientFixture(t).runCommand("", "admin", "recover", "--since", "1h", "--url", server.URL)
	require.ErrorContains(t, err, "deletes through b-1 are not included")
}
