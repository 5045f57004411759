package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyListRefusesAnUnknownTenant(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, map[string]string{"tenants": `[{"name": "chat", "id": 7}]`, "keys": "[]"}[path.Base(r.URL.Path)])
	}))
	defer server.Close()
	f := startClientFixture(t)
	require.Equal(t, "[]", f.requireSuccess("", "admin", "key", "list", "chat", "--json", "--url", server.URL))
	_, _, err := f.runCommand("", "admin", "key", "list", "caht", "--url", server.URL)
	require.ErrorContains(t, err, `tenant "caht" does not exist`)
}
