package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/fakegateway"
)

func TestTakedownSucceedsOnlyOnceBothSitesHaveIt(t *testing.T) {
	f, id := startClientFixture(t), fakegateway.FormatID(1, nil)
	// Each node answers with the state or the error code that is its name.
	startNodes := func(names string) string {
		var urls []string
		for name := range strings.FieldsSeq(names) {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if name == "no_gateway" || name == "unavailable" {
					http.Error(w, fmt.Sprintf(`{"code": %q, "message": %[1]q}`, name), http.StatusServiceUnavailable)
				} else {
					fmt.Fprintf(w, `[{"id": %q, "state": %q}]`, id, name)
				}
			}))
			t.Cleanup(server.Close)
			urls = append(urls, server.URL)
		}
		return strings.Join(urls, ",")
	}
	for _, test := range []struct{ nearest, fallback, expected string }{
		{"pending", "pending", ",pending,"},
		{"pending", "no_gateway", "no_gateway"},
		{"deleted", "pending", ",deleted,"},
		{"pending", "never_issued", ",pending,"},
		{"no_gateway no_gateway no_gateway no_gateway deleted", "unavailable", ",deleted,"},
		{"pending", "unavailable deleted", ",deleted,"},
	} {
		t.Run(test.nearest+","+test.fallback, func(t *testing.T) {
			output, _, err := f.runCommand("", "admin", "takedown", id, "--url", startNodes(test.nearest), "--fallback-url", startNodes(test.fallback))
			require.Contains(t, output, test.expected)
			require.Equal(t, test.expected == ",deleted,", err == nil, "error: %v", err)
		})
	}
}
