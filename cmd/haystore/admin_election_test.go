package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
)

func TestLookupOfANameWaitsForAnElectionButNotForADarkSite(t *testing.T) {
	f := startClientFixture(t)
	checkRestart := func(member admin.Member) error {
		var statusCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var response any = admin.RestartCheck{Safe: true}
			if strings.HasSuffix(r.URL.Path, "/status") {
				var status admin.Status
				status.Sites[0].Nodes, status.Sites[1].Directory.Members = []admin.Node{{Name: "node"}}, []admin.Member{member}
				if statusCount.Add(1) == 1 {
					status.Sites[1].Error = "injected failure"
				}
				response = status
			}
			_ = json.NewEncoder(w).Encode(response)
		}))
		defer server.Close()
		_, _, err := f.runCommand("", "admin", "safe-to-restart", "node", "--url", server.URL)
		return err
	}
	require.NoError(t, checkRestart(admin.Member{}))
	require.ErrorContains(t, checkRestart(admin.Member{State: admin.MemberUnreachable}), "--only-site")
}
