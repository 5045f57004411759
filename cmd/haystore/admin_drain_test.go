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

func TestDrainSucceedsOnlyOnceDrainingNodesHaveReportedNoShard(t *testing.T) {
	f := startClientFixture(t)
	// runDrain serves the states in order, and returns how many were requested.
	runDrain := func(states ...[]admin.Node) (int, error) {
		var statusCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var status admin.Status
			if strings.HasSuffix(r.URL.Path, "/status") {
				status.Sites[0].Nodes = states[min(int(statusCount.Add(1)), len(states))-1]
			}
			_ = json.NewEncoder(w).Encode(status)
		}))
		defer server.Close()
		_, _, err := f.runCommand("", "admin", "drain", "--rack", "rack", "--wait", "--only-site", "a", "--url", server.URL)
		return int(statusCount.Load()), err
	}
	newState := func(isDraining, isInventoried bool) []admin.Node {
		return []admin.Node{{Name: "node", Rack: "rack", Draining: isDraining, Disks: []admin.Disk{{Inventoried: isInventoried}}}}
	}
	for _, rebuilt := range [][]admin.Node{nil, newState(false, false)} {
		_, err := runDrain(rebuilt)
		require.ErrorContains(t, err, "was cancelled")
	}
	statusCount, err := runDrain(newState(true, false), newState(true, false), newState(true, true))
	require.NoError(t, err)
	require.GreaterOrEqual(t, statusCount, 3)
}

func TestDrainOfARackWaitsForNodesThatARebuiltDirectoryLacks(t *testing.T) {
	f := startClientFixture(t)
	var statusCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/audit") {
			_ = json.NewEncoder(w).Encode(admin.AuditPage{Volumes: []admin.UnderReplicatedVolume{{}}})
			return
		}
		var status admin.Status
		site := &status.Sites[0]
		site.Nodes = []admin.Node{{Name: "drained", Rack: "rack", Draining: true}}
		if strings.HasSuffix(r.URL.Path, "/status") && statusCount.Add(1) > 2 {
			site.Nodes = append(site.Nodes, admin.Node{Name: "late", Rack: "rack"})
		} else {
			site.UnregisteredNodes = []string{"late"}
		}
		_ = json.NewEncoder(w).Encode(status)
	}))
	defer server.Close()
	_, _, err := f.runCommand("", "admin", "drain", "--rack", "rack", "--wait", "--only-site", "a", "--url", server.URL)
	require.ErrorContains(t, err, "its directory was rebuilt")
}

func TestDrainOfARackIgnoresUnregisteredNodesOnceTheAuditPasses(t *testing.T) {
	f := startClientFixture(t)
	var auditCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/audit") {
			site := admin.Site{Nodes: []admin.Node{{Name: "drained", Rack: "rack", Draining: true}}, UnregisteredNodes: []string{"removed"}}
			_ = json.NewEncoder(w).Encode(admin.Status{Sites: [2]admin.Site{site}})
			return
		}
		var page admin.AuditPage
		switch auditCount.Add(1) {
		case 1:
			page.Volumes = []admin.UnderReplicatedVolume{{}}
		case 2:
			w.WriteHeader(http.StatusConflict)
		}
		_ = json.NewEncoder(w).Encode(page)
	}))
	defer server.Close()
	_, _, err := f.runCommand("", "admin", "drain", "--rack", "rack", "--wait", "--only-site", "a", "--url", server.URL)
	require.NoError(t, err)
	require.EqualValues(t, 3, auditCount.Load(), "an audit that fails or lists a volume must not end the wait")
}

func TestDrainOfARackFailsIfItsNodeRegistersDuringTheAudit(t *testing.T) {
	f := startClientFixture(t)
	var isRegistered atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/audit") {
			isRegistered.Store(true)
			_ = json.NewEncoder(w).Encode(admin.AuditPage{})
			return
		}
		site := admin.Site{Nodes: []admin.Node{{Name: "drained", Rack: "rack", Draining: true}}, UnregisteredNodes: []string{"late"}}
		if isRegistered.Load() {
			site.Nodes, site.UnregisteredNodes = append(site.Nodes, admin.Node{Name: "late", Rack: "rack"}), nil
		}
		_ = json.NewEncoder(w).Encode(admin.Status{Sites: [2]admin.Site{site}})
	}))
	defer server.Close()
	_, _, err := f.runCommand("", "admin", "drain", "--rack", "rack", "--wait", "--only-site", "a", "--url", server.URL)
	require.ErrorContains(t, err, "its directory was rebuilt")
}
