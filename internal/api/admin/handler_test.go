package admin

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func fetchStatusCode(t *testing.T, method, url, authorization, body string) int {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Authorization", authorization)
	response, err := (&http.Client{Transport: newTestTransport()}).Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestEveryEndpointNeedsAdminToken(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		nodeURL := startNode(t, serveLargeSite)
		for _, e := range endpoints {
			method, path, _ := strings.Cut(strings.NewReplacer("{site}", "a", "{id}", "1", "{name}", "a-node-0").Replace(e.pattern), " ")
			for authorization, expected := range map[string]int{
				"":                           http.StatusUnauthorized,
				"Bearer":                     http.StatusUnauthorized,
				"Bearer " + adminToken + "x": http.StatusUnauthorized,
				"Basic " + adminToken:        http.StatusUnauthorized,
				"Bearer " + writeToken:       http.StatusForbidden,
			} {
				assert.Equal(t, expected, fetchStatusCode(t, method, nodeURL+path, authorization, "{}"), "%s with %q", e.pattern, authorization)
			}
		}
	})
}

func TestEveryEndpointIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../docs/reference/admin.md")
	require.NoError(t, err)
	for _, e := range endpoints {
		assert.True(t, strings.Contains(string(page), "`"+strings.Replace(e.pattern, apiPath, "", 1)+"`"), "docs/reference/admin.md lacks %s", e.pattern)
	}
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		nodeURL := startNode(t, serveLargeSite)
		for _, request := range []struct{ method, path, body string }{
			{"GET", "/sites/c/audit", ""},
			{"GET", "/sites/a/audit?cursor=12", ""},
			{"GET", "/sites/a/operations/xyz", ""},
			{"PUT", "/sites/a/operations/1", `{"kind": "seal"`},
			{"PUT", "/sites/a/operations/1", `{"kind": "seal", "volume": "12"}`},
			{"PUT", "/sites/a/operations/1", `{"kind": "seal", "volumes": "0000000000000012"}`}, // must not select all volumes
			{"PUT", "/sites/a/members/x", `{"address": "host"}`},
			{"GET", "/objects?limit=0", ""},
			{"GET", "/objects?limit=1001", ""},
			{"GET", "/objects?since=yesterday", ""},
			{"GET", "/objects?after=2027-01-01T00:00:00Z", ""},
			{"GET", "/objects?cursor=0000000000000001.4294967296", ""},
		} {
			assert.Equal(t, http.StatusBadRequest, fetchStatusCode(t, request.method, nodeURL+apiPath+request.path, "Bearer "+adminToken, request.body), request)
		}
	})
}

func FuzzParseQuery(f *testing.F) {
	f.Add("cursor=0000000000000001.5&limit=3&since=2027-01-01T00:00:00Z")
	f.Fuzz(func(t *testing.T, text string) {
		query, _ := url.ParseQuery(text)
		l := &lister{limit: maxPageObjects}
		if _, err := l.parseQuery(query); err == nil {
			require.True(t, l.limit >= 1 && l.limit <= maxPageObjects)
		}
	})
}

func TestOperationStartsAgainAfterChangeOfLeader(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		var startCount atomic.Int32
		client := newTestClient(startNode(t, func(_ cluster.Site, server *rpc.Server) {
			rpc.Handle(server, protocol.StartOperation, func(context.Context, protocol.StartOperationRequest) (protocol.Operation, error) {
				startCount.Add(1)
				return protocol.Operation{}, nil
			})
			rpc.Handle(server, protocol.GetOperation, func(context.Context, protocol.OperationID) (protocol.Operation, error) {
				if startCount.Load() < 2 {
					return protocol.Operation{}, errcode.Errorf(errcode.Conflict, "this leader has no such operation")
				}
				return protocol.Operation{Finished: true}, nil
			})
		}))
		require.NoError(t, client.RunOperation(t.Context(), cluster.SiteB, OperationRequest{Kind: protocol.OperationSeal}, func(o Operation) bool { return o.Finished }))
		require.GreaterOrEqual(t, startCount.Load(), int32(2))
	})
}

func TestCompactionKeepsTheTrashOrIsRefused(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		var committed, keepingCount, purgingCount atomic.Int32
		client := newTestClient(startNode(t, func(_ cluster.Site, server *rpc.Server) {
			rpc.Handle(server, protocol.GetSiteVersions, func(context.Context, protocol.Empty) (protocol.SiteVersions, error) {
				return protocol.SiteVersions{Committed: cluster.Version(committed.Load())}, nil
			})
			rpc.Handle(server, protocol.StartOperation, func(_ context.Context, request protocol.StartOperationRequest) (protocol.Operation, error) {
				map[bool]*atomic.Int32{true: &keepingCount, false: &purgingCount}[request.KeepsTrash].Add(1)
				return protocol.Operation{Finished: true}, nil
			})
		}))
		compactAll := func(purgesTrash *bool) error {
			return client.RunOperation(t.Context(), cluster.SiteA, OperationRequest{Kind: protocol.OperationCompact, PurgesTrash: purgesTrash}, func(Operation) bool { return true })
		}
		committed.Store(int32(cluster.Version5))
		require.ErrorContains(t, compactAll(nil), "needs cluster version 6")
		require.NoError(t, compactAll(new(true)))
		committed.Store(int32(cluster.Version6))
		require.NoError(t, errors.Join(compactAll(nil), compactAll(new(false))))
		require.Equal(t, []int32{2, 1}, []int32{keepingCount.Load(), purgingCount.Load()})
	})
}

func TestClientPassesDeadAndSilentNodes(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		const deadURL = "http://127.0.0.1:0"
		silent := memoryHTTP.NewHTTPServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
		silent.Start()
		defer silent.Close()
		status, err := newTestClient(deadURL, silent.URL, startNode(t, serveLargeSite)).GetStatus(t.Context())
		require.NoError(t, err)
		require.Equal(t, "a-node-0", status.ReportedBy)

		_, err = newTestClient(deadURL, silent.URL).GetStatus(t.Context())
		require.ErrorContains(t, err, "no answer from 2 of 2 nodes")
	})
}
