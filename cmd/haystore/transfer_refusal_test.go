package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/testing/fakegateway"
)

const refusalTestObjectCount = 40

// uploadSortedList returns the IDs of new objects, in the order in which delete sends them.
func (f clientFixture) uploadSortedList() (ids []string) {
	for index := range refusalTestObjectCount {
		f.writeTree("tree", map[string]string{fmt.Sprint(index): "content"})
	}
	ids = objectid.Pattern.FindAllString(f.requireSuccess("", "put", "tree"), -1)
	slices.Sort(ids)
	return ids
}

// refuseIDs answers status for each of refusedIDs, also in the results of a batch delete.
func refuseIDs(status int, refusedIDs ...string) fakegateway.Interceptor {
	return func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if slices.Contains(refusedIDs, strings.TrimPrefix(r.URL.Path, "/v1/objects/")) {
			fakegateway.WriteError(w, status)
			return
		}
		if r.URL.Path != "/v1/deletes" {
			next.ServeHTTP(w, r)
			return
		}
		var batch struct{ IDs []string }
		_ = json.NewDecoder(r.Body).Decode(&batch)
		var results []map[string]int
		for _, id := range batch.IDs {
			single, response := httptest.NewRequest(http.MethodDelete, "/v1/objects/"+id, nil), httptest.NewRecorder()
			single.Header = r.Header
			refuseIDs(status, refusedIDs...)(response, single, next)
			results = append(results, map[string]int{"status": response.Code})
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"results": results})
	}
}

func TestForeignIDFailsOnlyItsOwnRow(t *testing.T) {
	for _, arguments := range [][]string{{"get", "-p1"}, {"delete", "-p1"}, {"delete", "-p4"}} {
		f := startClientFixture(t)
		ids := f.uploadSortedList()
		f.SetInterceptor(refuseIDs(http.StatusForbidden, ids[0]))
		_, messages, err := f.runCommand(strings.Join(ids, "\n"), append(arguments, "-")...)
		require.ErrorContains(t, err, "1 of 40 objects were not", arguments)
		require.Contains(t, messages, ids[0])
		require.Contains(t, messages, "39 of 40 objects")
	}
}

func TestPrivateIDEndsGetOnlyIfATokenIsRejected(t *testing.T) {
	f := startClientFixture(t)
	ids := f.uploadSortedList()
	f.SetInterceptor(refuseIDs(http.StatusUnauthorized, ids[0]))
	_, messages, err := f.runCommand(strings.Join(ids, "\n"), "get", "-p1", "-")
	require.ErrorContains(t, err, "401")
	require.Contains(t, messages, "downloaded 0 of 40")
	t.Setenv("HAYSTORE_TOKEN", "")
	_, _, err = f.runCommand(strings.Join(ids, "\n"), "get", "-p1", "-")
	require.ErrorContains(t, err, "1 of 40 objects were not")
}

func TestTokenWithoutTheDeleteScopeEndsDelete(t *testing.T) {
	f := startClientFixture(t)
	ids := f.uploadSortedList()
	var requestCount atomic.Int64
	f.SetInterceptor(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		requestCount.Add(1)
		fakegateway.WriteError(w, http.StatusForbidden)
	})
	_, _, err := f.runCommand(strings.Join(ids, "\n"), "delete", "-p2", "-")
	require.ErrorContains(t, err, "403")
	require.LessOrEqual(t, requestCount.Load(), int64(2))
}

func TestDeleteThatEndsEarlyCountsEveryDeletedObject(t *testing.T) {
	f := startClientFixture(t)
	ids := f.uploadSortedList()
	// The first request deletes all of its IDs but one, and the retry of that one finds the token revoked.
	f.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		body, _ := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); !bytes.Contains(body, []byte(",")) {
			fakegateway.WriteError(w, http.StatusUnauthorized)
			return
		}
		refuseIDs(http.StatusServiceUnavailable, ids[19])(w, r, next)
	})
	_, messages, err := f.runCommand(strings.Join(ids, "\n"), "delete", "-p10", "-")
	require.ErrorContains(t, err, "401")
	_, liveCount := f.CountObjects()
	require.Contains(t, messages, fmt.Sprintf("deleted %d of 40", refusalTestObjectCount-liveCount))
}

func TestPutContinuesAfterARecordedObjectThatItMayNotRead(t *testing.T) {
	f := startClientFixture(t)
	f.writeTree("tree", map[string]string{"a": "recorded"})
	f.requireSuccess("", "put", "tree", "--manifest", "tree.csv")
	f.writeTree("tree", map[string]string{"b": "new", "c": "new too"})
	f.SetInterceptor(refuseIDs(http.StatusForbidden, fakegateway.FormatID(0, []byte("recorded"))))
	_, messages, err := f.runCommand("", "put", "tree", "--manifest", "tree.csv", "-p1")
	require.ErrorContains(t, err, "1 of 3 objects were not")
	require.Contains(t, messages, `the scope "read"`)
	f.requireCounts(3, 3)
}
