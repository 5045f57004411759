package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/fakegateway"
)

func TestTakedownSucceedsOnlyOnceBothSitesHaveIt(t *testing.T) {
	f, id := startClientFixture(t), fakegateway.FormatID(1, nil)
	// Each node answers with the state or the error code that is its name.
	startNodes := func(names string) string {
		var urls []string
		for name := range strings.FieldsSeq(names) {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if name == "deleted" && r.URL.Path == "/healthz" {
					time.Sleep(150 * time.Millisecond) // the next node is probed too, and answers first
				}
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

func TestTakedownSkipsNoRowOfItsList(t *testing.T) {
	f, id := startClientFixture(t), fakegateway.FormatID(1, nil)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `[{"id": %q, "state": "deleted"}]`, id)
	}))
	defer server.Close()
	for _, row := range []string{"2027-01-10 03:00:00          7 42/cat.jpg", "haystore:photos/42/my dog.jpg", "2024/summer trip.jpg", "photos,bird.jpg", "cat"} {
		for _, list := range []string{row + "\n" + id, row + "\nid\n" + id} {
			output, _, err := f.runCommand(list, "admin", "takedown", "-", "--url", server.URL)
			require.ErrorContains(t, err, "line 1: ", list)
			require.ErrorContains(t, err, "s3://BUCKET/KEY", list)
			require.Empty(t, output)

			_, messages, err := f.runCommand(list, "delete", "--dry-run", "-")
			require.NoError(t, err)
			require.Contains(t, messages, fmt.Sprintf("skipped as a title: %q", row))
		}
	}
	for _, start := range []string{"", "# Notice 17\n\n", "Object ID\n", "sep=;\npath;id\ncat.jpg;"} {
		_, _, err := f.runCommand(start+id, "admin", "takedown", "-", "--url", server.URL)
		require.NoError(t, err, start)
	}
}

func TestFallbackURLIsRefusedWithAClusterFile(t *testing.T) {
	t.Setenv("HAYSTORE_URL", "")
	_, _, err := startClientFixture(t).runCommand("", "admin", "tenant", "list", "--cluster", t.TempDir(), "--fallback-url", "http://127.0.0.1:1")
	require.ErrorContains(t, err, "--fallback-url needs --url")
}

func TestEmptyListOfIDsIsRefused(t *testing.T) {
	f := startClientFixture(t)
	require.NoError(t, os.WriteFile("empty.csv", nil, 0o600))
	for _, command := range []string{"admin takedown", "admin erase --wait", "admin erasure-status", "admin recover", "delete", "get"} {
		for _, list := range []string{"", "id\n", "# no rows\n"} {
			_, _, err := f.runCommand(list, append(strings.Fields(command), "-")...)
			require.ErrorContains(t, err, `the list "-" has no IDs`, command)
		}
		_, _, err := f.runCommand(fakegateway.FormatID(1, nil), append(strings.Fields(command), "-", "empty.csv")...)
		require.ErrorContains(t, err, `the list "empty.csv" has no IDs`, command)
	}
}
