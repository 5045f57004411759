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

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/testing/fakegateway"
)

func TestSelectedTenantIsAppliedOrRefused(t *testing.T) {
	f := startClientFixture(t)
	// Each token is the name of its tenant.
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"url": "/v1/uploads?tenant=%s"}`, strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
	}))
	t.Cleanup(gateway.Close)
	require.NoError(t, os.WriteFile("cluster.json", fmt.Appendf(nil, `{"token": "default", "sites": [{"name": "a", "nodes": [{"url": %q}]}]}`, gateway.URL), 0o600))
	signUpload := func(flags ...string) (string, error) {
		output, _, err := f.runCommand("", append([]string{"sign", "upload", "--max-size", "1MB", "--cluster", "cluster.json"}, flags...)...)
		return output, err
	}
	t.Setenv("HAYSTORE_TOKEN", "chat")
	for _, flags := range [][]string{nil, {"--tenant", "chat"}} {
		path, err := signUpload(flags...)
		require.NoError(t, err)
		require.Contains(t, path, "tenant=chat")
	}
	require.NoError(t, os.Unsetenv("HAYSTORE_TOKEN"))
	for flag, expected := range map[string]string{"--tenant=chat": `belongs to tenant "default"`, "--tenant=": "is empty", "--token=": "is empty"} {
		_, err := signUpload(flag)
		require.ErrorContains(t, err, expected)
	}
	_, _, err := f.runCommand("", "sign", fakegateway.FormatID(1, nil), "--tenant", "chat")
	require.ErrorContains(t, err, "apply only to")
}

func TestRecoveryByTokenNameNeedsATenantIfSeveralUseThatName(t *testing.T) {
	f, now := newRecoveryFixture(t, cluster.Version4), time.Now()
	f.tenantsBySequence = map[int]cluster.TenantID{1: 7}
	for sequence := range 2 {
		f.deleteObject(loggedDelete{sequence, cluster.SiteA, "backend", now.Add(-time.Minute)})
	}
	selected, _, err := f.selectObjects(now.Add(-time.Hour), "--deleted-by", "backend")
	require.ErrorContains(t, err, "set --tenant")
	require.Empty(t, selected)
	for sequence, tenant := range []string{"default", "chat"} {
		selected, _, err = f.selectObjects(now.Add(-time.Hour), "--deleted-by", "backend", "--tenant", tenant)
		require.NoError(t, err)
		require.Equal(t, []int{sequence}, selected)
	}
	_, _, err = f.selectObjects(now.Add(-time.Hour), "--tenant", "absent")
	require.ErrorContains(t, err, "does not exist")
}

func TestRevocationSucceedsOnlyOnceBothSitesHaveIt(t *testing.T) {
	f := startClientFixture(t)
	for _, test := range []struct{ isConfirmed, isSiteBReachable, isFencePending bool }{{false, false, false}, {true, false, false}, {false, true, false}, {false, true, true}} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.Contains(r.URL.Path, "/sites/b/") && !test.isSiteBReachable {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			if r.Method == http.MethodGet {
				fmt.Fprint(w, "[]")
				return
			}
			fmt.Fprintf(w, `{"in_both_sites": %t, "fence_pending": %t, "url_secret": "new-secret"}`, test.isConfirmed, test.isFencePending)
		}))
		t.Cleanup(node.Close)
		isComplete := test.isConfirmed || test.isSiteBReachable && !test.isFencePending
		output, _, err := f.runCommand("", "admin", "key", "revoke", "HS00", "--url", node.URL)
		require.Equal(t, isComplete, err == nil, "error: %v", err)
		require.Equal(t, isComplete, strings.Contains(output, "within 60 s"))
		output, _, err = f.runCommand("", "admin", "tenant", "set", "chat", "--rotate-url-secret", "--url", node.URL)
		require.Equal(t, isComplete, err == nil, "error: %v", err)
		require.Contains(t, output, "new-secret")
	}
}
